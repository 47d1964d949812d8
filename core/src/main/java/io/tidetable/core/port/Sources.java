package io.tidetable.core.port;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import java.util.List;
import java.util.function.LongConsumer;

/** Input that this node fetches from outside and sends in as a producer. No call may block. The defaults fetch nothing. */
public interface Sources {
    Sources NONE = new Sources() {};

    /** @param nodes the ids of those that share the work, sorted */
    record Plan(List<JobSpec.Parameter> parameters, Catalog catalog, List<String> nodes, int intervalMillis) {}

    /** Committed offsets as this node knows them, without the wait for a tick that makes a client's answer exact. */
    interface Positions {
        /** Any thread. */
        void ask(int source, String stream, LongConsumer nextOffset);
    }

    /**
     * Any thread.
     *
     * @throws IllegalArgumentException with the cause, if a job's parameters name input wrongly
     */
    default void check(List<JobSpec.Parameter> parameters, Catalog catalog) {}

    /** Called after each change of the job or the members. */
    default void follow(Plan plan, Positions positions) {}

    /** R11: all input of this node's share that is older than this has reached the cluster. */
    default long backlogNanos() {
        return 0;
    }

    default List<String> problems() {
        return List.of();
    }
}
