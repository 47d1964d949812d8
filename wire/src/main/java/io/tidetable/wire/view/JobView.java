package io.tidetable.wire.view;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;

/**
 * What a job is doing, over all of its nodes.
 *
 * @param stages those that have had a record since this controller took over, with their totals since then
 */
public record JobView(
        List<Stage> stages,
        List<TopicProgress> topics,
        Reads reads,
        @Since(Format.V8) List<Watermark> watermarks) {
    public static final JobView UNKNOWN = new JobView(List.of(), List.of(), new Reads(0, 0, 0));

    public JobView(List<Stage> stages, List<TopicProgress> topics, Reads reads) {
        this(stages, topics, reads, List.of());
    }

    public JobView with(List<Watermark> others) {
        return new JobView(stages, topics, reads, others);
    }

    /**
     * @param millis 0 until the source has one
     * @param heldMillis for how long it has held records back that should not have to wait, or 0
     */
    public record Watermark(String source, long millis, long heldMillis) {}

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
