package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.function.Supplier;

/** One promise, checked as the run goes and again over its whole history. */
public interface Invariant extends Watcher {
    /** A node is about to take a request. */
    default void arrived(Server server, Request request) {}

    /** A node has answered, whether or not the client will hear it. */
    default void answered(Server server, Request request, Reply reply) {}

    default void atEnd(History history, Model model) {}

    default void require(boolean holds, Supplier<String> otherwise) {
        if (!holds) throw new Violation(getClass().getSimpleName(), otherwise.get());
    }
}
