package io.tidetable.core.message;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.OutputDeadline;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.core.spi.storage.DiskSpace;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import io.tidetable.wire.view.Problem;
import java.util.List;

/** Messages for the controller. A node that is not the controller drops them. */
public sealed interface ToController extends Message {
    /**
     * A discovery message from a node that has no lease.
     *
     * @param cluster the cluster that its disk belongs to, or 0
     * @param retiring machines that an operator retired through this node
     */
    @Tag(0x514a)
    record Join(Member member, long cluster, boolean diskFull, List<String> retiring) implements ToController {}

    /**
     * The sender has acted on all decisions up to that version of the state.
     *
     * @param awaitedVersion it wants a lease as soon as this version has spread fully; 0 if nobody waits
     * @param nearlyAwaitedVersion the same, for a version that need only spread nearly
     * @param removalsSpread whether it has been told that all removals before this controller's takeover have spread fully
     * @param vouched its vouches that still run, which may rest on earlier versions
     */
    @Tag(0xd2c2)
    record Follows(
            long version, long awaitedVersion, long nearlyAwaitedVersion, boolean removalsSpread, List<Vouched> vouched)
            implements ToController {}

    record Vouched(Peer node, long leftNanos) {}

    /** That neighbour has echoed no pulse for about 200 ms. */
    @Tag(0x7c46)
    record Silent(Peer node) implements ToController {}

    /** R16: the sender has answered pooled reads while the open epoch ran, so more are likely to come while that epoch spreads. */
    @Tag(0x5e3c)
    record PoolsRead() implements ToController {}

    /** The sender cannot follow the last decision, since its state has only that version. */
    @Tag(0x2c41)
    record WantState(long cluster, long version) implements ToController {}

    /**
     * @param sentNanos the sender's clock
     * @param warm partitions that it is ready to take over
     * @param joining the nodes that have lately asked it how to join
     */
    @Tag(0x90dc)
    record Heartbeat(
            long sentNanos,
            Vitals vitals,
            List<Integer> warm,
            List<String> joining,
            List<String> retiring,
            Status.NodeLoad load,
            JobActivity job,
            List<Problem> problems)
            implements ToController {}

    /**
     * P6: who sends through this member. If the member is lost, reads are stale until they have turned up at others.
     *
     * @param whole whether the member has no senders but those that have arrived
     * @param directoryVersion the newest of which its leases have told
     */
    @Tag(0x5e7d)
    record Senders(boolean whole, List<Sender> arrived, List<Sender> gone, long directoryVersion)
            implements ToController {}

    /** A heartbeat that goes with an epoch's message. Its lease can wait for the epoch coordinator's answer to that message. */
    @Tag(0x3514)
    record Alongside(Heartbeat heartbeat) implements ToController {}

    /**
     * How much a node keeps others waiting, and how much they keep it waiting.
     *
     * @param pausedNanos for how much of the last check period its process was kept from running
     * @param delayedNanos the same, with the time that it waited for a core or was busy
     * @param diskWaitNanos for how long its disk has had writes to do, and has finished none
     * @param diskFull whether a new file could not be written
     * @param lacksJob whether it has failed to load a job version that it needs
     * @param unbuiltStandbys how many partitions it would have to load before it could take them over
     */
    record Vitals(
            long pausedNanos,
            long delayedNanos,
            Cores cores,
            Waited waited,
            long diskWaitNanos,
            boolean diskFull,
            boolean lacksJob,
            List<Stall> stalls,
            RowBudget room,
            int unbuiltStandbys,
            @Since(Format.V9) Strain strain) {}

    /**
     * How near a node is to the point at which it cannot go on.
     *
     * @param lineagePercent how much of its budget for lineage it has used
     * @param stuckNanos for how long one of its workers has been at one record
     */
    record Strain(DiskSpace disk, int lineagePercent, long stuckNanos) {
        public static final Strain NONE = new Strain(DiskSpace.UNKNOWN, 0, 0);
    }

    /**
     * A node's processor time in about the last half of a check period, scaled to a whole one.
     *
     * @param withheldNanos for how long a worker waited for a core, or its process stood still in short pauses
     * @param count how many cores it may use, or 0 if that is not known
     */
    record Cores(
            long usedNanos,
            long withheldNanos,
            @Since(Format.V9) int count) {
        public static final Cores NONE = new Cores(0, 0, 0);
    }

    /**
     * What a node has waited for in the last check period.
     *
     * @param late by how much each member's answers were late, on average. The node itself stands for its disk.
     * @param heldUpNanos how much of that, and of others' waits for it, its own protocol thread may have caused
     * @param writtenBytes how much its disk was given to write
     */
    record Waited(List<Stall> late, long heldUpNanos, long writtenBytes) {
        public static final Waited NONE = new Waited(List.of(), 0, 0);
    }

    /** Messages to that member, or its answers, have been held up for so long. */
    record Stall(Peer peer, long nanos) {}

    /** @param deal tells apart the ways in which outside input has been dealt out to the nodes */
    record Outside(long deal, Sources.Lag lag) {
        /** The deal of a job that has no such input. */
        public static final long NO_DEAL = 0;

        public static final Outside NONE = new Outside(NO_DEAL, Sources.Lag.NONE);
    }

    /**
     * The answer to a tick.
     *
     * @param hasUpdates whether logged updates wait for an epoch
     */
    @Tag(0x4154)
    record Report(long tick, Input input, InputAge age, boolean hasUpdates, Memory memory, Clocks clocks)
            implements ToController {}

    /**
     * What a member has for the next epoch.
     *
     * @param ranges input whose blocks are on their way to the owners
     * @param behind the streams of sources with an event time that are known to have a backlog
     * @param finished the streams of such sources whose senders have lately said that nothing follows
     */
    record Input(List<Range> ranges, List<Demand> demands, List<StreamId> behind, List<StreamId> finished) {}

    /**
     * How old the input is that a member's ranges lack.
     *
     * @param backlogNanos the age of the oldest input that is in no range; 0 if there is none
     * @param lagNanos as in {@link Lag}, or {@link Lag#FOLLOWS} if that is not known yet
     * @param outside what may still wait outside, in Kafka
     */
    record InputAge(long backlogNanos, long lagNanos, Outside outside) {}

    /**
     * What a member has room for.
     *
     * @param full whether its memory is at the limit
     * @param outOfRoom whether it is so far past the limit that it takes no more updates either
     * @param takesSlowStreams whether it has room past the limit for the streams that the watermark waits for
     * @param checkpointsBehind whether its partitions have so much lineage on disk that bulk input must wait
     */
    record Memory(boolean full, boolean outOfRoom, boolean takesSlowStreams, boolean checkpointsBehind) {}

    /**
     * What a member knows of the time.
     *
     * @param wallMillis its calendar clock
     * @param sinceCommitNanos how long before the tick the last commit was at least
     * @param stopwatchEpoch that of its machine's stopwatch, or {@link #UNMEASURED} if it has measured only since the node started
     */
    record Clocks(long wallMillis, long sinceCommitNanos, long stopwatchEpoch) {
        public static final long UNMEASURED = -1;
    }

    /**
     * What one stream has in a report's ranges.
     *
     * @param more whether it had more than it was allowed
     */
    record Demand(long bytes, boolean bulk, boolean more) {}

    /**
     * Follows a {@link Report} that lacks it, once the member's producers have said how far they have sent.
     *
     * @param nanos how long before the tick a producer was given the oldest event that the report's ranges lack
     */
    @Tag(0x2972)
    record Lag(long tick, long nanos) implements ToController {
        public static final long FOLLOWS = -1;
    }

    /**
     * One attempt of a read task.
     *
     * @param parts checksums of some of its batches or events alone, in order
     * @param standaloneBatches the checksum of each of those that it holds
     * @param bytes the size of its packed events
     * @param large whether it is one batch that makes too much to be routed ahead of its epoch
     * @param owner the account that owns the stream after it, or ""
     * @param after what must be folded before it
     */
    record Range(
            StreamId stream,
            Span span,
            List<Span> parts,
            List<Span> standaloneBatches,
            long attempt,
            int events,
            long bytes,
            long ageNanos,
            int batches,
            boolean large,
            BatchKind kind,
            StreamState state,
            StreamTime time,
            String owner,
            @Since(Format.V9) List<Predecessor> after) {}

    /**
     * Goes in the packet of {@link Prepared}, and times the first round, which shows who is slow.
     *
     * @param waitedNanos the time for which that round waited for relays, and the time since its end. Other nodes have a part in both.
     * @param busyNanos for how long all of its rounds ran
     */
    @Tag(0x3fff)
    record Ran(long epoch, long waitedNanos, long busyNanos) implements ToController {}

    /**
     * The epoch has run. Its lineage is on all three of each replica set, unless the epoch is a trial.
     *
     * @param crowded whether the records that wait for the watermark are running out of room on this node
     */
    @Tag(0xf85d)
    record Prepared(
            long epoch,
            List<Touched> touched,
            long updates,
            long deadLetters,
            EpochRun.Timers timers,
            boolean crowded,
            List<Status.HotKey> hotKeys,
            Shuffled shuffled,
            List<OutputDeadline> outputDeadlines)
            implements ToController {}

    /**
     * @param peakBytes the most that the node has sent or got in one round
     * @param dueLeft as in {@link EpochRun.Result}, like {@code origins}
     */
    record Shuffled(long peakBytes, long spilledBytes, boolean dueLeft, List<Long> origins) {}

    /**
     * The sender has stopped running the epoch.
     *
     * @param lack for the status, what the sender has no room in. It is empty if a round has made or brought more than the epoch allows.
     */
    @Tag(0xa441)
    record Overflowed(long epoch, String lack) implements ToController {}

    /** The sender will not prepare the epoch, since an update that it has answered meanwhile must go before its events. */
    @Tag(0x9506)
    record GaveWay(long epoch) implements ToController {}

    record Touched(int partition, long records) {}

    @Tag(0xe9b1)
    record Activated(List<Decision.Activate> segments) implements ToController {}

    @Tag(0x7447)
    record Checkpointed(Decision.Checkpoint checkpoint) implements ToController {}

    @Tag(0x7448)
    record Copied(Decision.Copied copied) implements ToController {}

    /** The sender has removed its files of that epoch and the earlier ones. It repeats this until the control log has it. */
    @Tag(0xd139)
    record Purged(long epoch) implements ToController {}

    /** The sender counts as an in-sync copy of these, and is none. It repeats this until each has a new term. */
    @Tag(0x7062)
    record CopiesDamaged(List<DamagedCopy> copies) implements ToController {}

    record DamagedCopy(int partition, long term) {}

    /**
     * Of the partitions whose places the sender is to get back. It repeats this until it has them.
     *
     * @param whole a bit for each whose whole history is on its disk
     * @param level a bit for each of those whose rows it has in memory too
     */
    @Tag(0x7a18)
    record CaughtUp(byte[] whole, byte[] level) implements ToController {}

    /** A client's request, passed on. */
    @Tag(0x2aa5)
    record Forward(long ticket, String account, Request.ForController request) implements ToController {}
}
