package io.tidetable.node.jobs;

import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.core.spi.input.NextVersion;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.engine.jar.LoadGuard;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.view.Problem;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What differs between a node's own process and the process of a named job. */
public sealed interface ProcessRole extends AutoCloseable permits ParentRole, ChildRole, ScratchRole {
    LoadGuard loadGuard();

    /** @throws IllegalArgumentException with the cause, if that version may not run in this kind of process */
    void check(NextVersion next);

    NameRegistry names();

    OtherJobs otherJobs();

    /** The refusal of a retirement, if another job than this process's stands in its way. It may block. */
    default Optional<Reply> objection(AdminRequest.Retire retire) {
        return Optional.empty();
    }

    /** As {@link Sources#posted}, for this process's job. */
    List<Sources.Posted> posted();

    List<Problem> problems();

    /** The names of the gateway's ports that take no more connections. */
    List<String> fullPorts();

    /** Answers a request about named jobs. It may block. */
    Reply answer(Request.ForProcess request);

    /** An incarnation has ended, and the job's code still runs on one of its workers until that future completes. */
    void leftRunning(CompletableFuture<?> idle);

    /** This process has been told to stop, perhaps for a restart. The result completes when no other job keeps it waiting, which may be never. */
    CompletableFuture<?> beginStop(boolean returning);

    @Override
    void close();
}
