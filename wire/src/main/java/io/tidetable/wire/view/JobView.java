package io.tidetable.wire.view;

import java.util.List;

/**
 * What a job is doing, over all of its nodes.
 *
 * @param stages those that have had a record since this controller took over, with their totals since then
 */
public record JobView(List<Stage> stages, List<TopicProgress> topics, Reads reads) {
    public static final JobView UNKNOWN = new JobView(List.of(), List.of(), new Reads(0, 0, 0));

    /**
     * @param records what the stage was given. Records that were combined on their way count as one, and work that is done again after
     *     a fault counts again.
     * @param busyMillis the time that workers spent in the stage, without standbys and replays
     * @param failing whether all of its latest records have failed, which makes the cluster unhealthy
     */
    public record Stage(String name, long records, long busyMillis, long deadLetters, boolean failing) {}

    /** The point reads of the last seconds, from arrival to reply at the node that answered. Each time is a bucket's upper bound. */
    public record Reads(double perSecond, long p50Micros, long p99Micros) {}
}
