package io.tidetable.core.spi.input;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.view.Problem;
import io.tidetable.wire.view.TopicProgress;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Input that this node fetches or is given, and sends in as a producer. No call may block. The defaults have none. */
public interface Sources {
    Sources NONE = new Sources() {};

    /**
     * @param nodes the ids of those that share the work, sorted
     * @param roster the same, with those that are fenced, restarting or down. It changes only when the cluster is resized.
     */
    record Plan(
            List<JobSpec.Parameter> parameters,
            Catalog catalog,
            List<String> nodes,
            List<String> roster,
            int intervalMillis) {}

    /**
     * R11: what an epoch may lack of this node's share. Input that is on its way to the cluster can be much older than its
     * arrival will say, so it counts here until its stream has been committed past it.
     *
     * @param fetches whether the job has such input at all, be this node's share empty or not
     * @param unsentNanos the age of the oldest input that may not have been sent
     */
    record Lag(boolean fetches, long unsentNanos, List<Sent> sent) {
        public static final Lag NONE = new Lag(false, 0, List.of());

        public Lag and(Lag other) {
            return new Lag(
                    fetches || other.fetches,
                    Math.max(unsentNanos, other.unsentNanos),
                    Stream.concat(sent.stream(), other.sent.stream()).toList());
        }
    }

    record Sent(int source, String stream, List<Step> steps) {
        /**
         * The age of the oldest input that may be lacking while the stream stands at that offset. A feed's offsets are random, and
         * a rival's batch may have taken the stream past them. So only a step's own offset shows that it has committed.
         */
        public long ageNanosAt(long next) {
            boolean isRivals = stream.equals(Feed.STREAM) && steps.stream().noneMatch(step -> step.offset == next);
            return steps.stream()
                    .filter(step -> isRivals || step.offset > next)
                    .mapToLong(Step::ageNanos)
                    .reduce(0, Math::max);
        }
    }

    /** While the stream stands before that offset, input of that age may be lacking. */
    record Step(long offset, long ageNanos) {}

    /** A batch that has come in whole at the HTTP port and has no answer yet, whichever node it was passed to. */
    record Posted(int source, String stream, long from, long to, long ageNanos) {}

    /** A stream for which old input waits outside, or may wait. Its source's watermark must not go on without it. */
    record Behind(int source, String stream) {}

    /** @param hadInput whether the job has a stream, or has taken an update */
    record Past(boolean hadInput, List<Reply.StreamOffset> kafkaStreams) {}

    /** Committed offsets and states as this node knows them, without the wait for a tick that makes a client's answer exact. */
    interface Positions {
        /** Any thread. */
        void ask(int source, String stream, Consumer<Reply.StreamOffset> position);

        /** The same by name, for all of a source's streams that start so. The map is the receiver's. Any thread. */
        void list(int source, String prefix, Consumer<Map<String, Reply.StreamOffset>> streams);

        /** The newest committed epoch. Any thread. */
        void committed(Consumer<CommittedEpoch> epoch);

        /** Any thread. */
        void past(Consumer<Past> past);
    }

    /**
     * Any thread.
     *
     * @throws IllegalArgumentException with the cause, if a job's parameters name input wrongly
     */
    default void check(List<JobSpec.Parameter> parameters, Catalog catalog) {}

    /**
     * Asks the outside about a version that has passed {@link #check}. This one call blocks, for seven seconds at most.
     *
     * @throws IllegalArgumentException with the cause, if the answer is that the input cannot be read
     */
    default void probe(NextVersion next) {}

    /** A sentence for each input of that job whose first offsets have yet to commit. */
    default List<String> openStarts(List<JobSpec.Parameter> parameters, Catalog catalog, Past past) {
        return List.of();
    }

    /** Called after each change of the job or the members. */
    default void follow(Plan plan, Positions positions) {}

    /** In place of {@link #follow}, for input that a paused job must not fetch. */
    default void pause(Plan plan, Positions positions) {
        follow(new Plan(plan.parameters(), plan.catalog(), List.of(), plan.roster(), plan.intervalMillis()), positions);
    }

    default Lag lag() {
        return Lag.NONE;
    }

    default List<Behind> behind() {
        return List.of();
    }

    /** This node's share of each Kafka topic. */
    default List<TopicProgress> topics() {
        return List.of();
    }

    default List<Posted> posted() {
        return List.of();
    }

    default List<Problem> problems() {
        return List.of();
    }
}
