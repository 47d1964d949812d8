package io.tidetable.core.metadata.decision;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.OutputClock;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.NewJob;
import java.util.List;

/** One change to the {@code ClusterState}. */
public sealed interface Decision {
    /** R2, R3: a decision that raises the routing version, which voids any open epoch, and input until it is sent to the new owners. */
    sealed interface Disruptive extends Decision {}

    @Tag(0xa762)
    record Found(long cluster, int partitions, int intervalMillis) implements Decision {}

    /** A new controller. It comes after an {@link Abort} of whatever its predecessor may have opened. */
    @Tag(0x39fb)
    record Takeover(Peer controller) implements Disruptive {}

    /** Raises the active format. No epoch mixes formats, and a node hears of this before any message that follows from it. */
    @Tag(0x5e02)
    @Since(Format.V8)
    record Finalize(int format) implements Disruptive {}

    /** Uses up the next epoch's number. */
    @Tag(0x3310)
    record Abort() implements Disruptive {}

    @Tag(0x1335)
    record Admit(Member member) implements Decision {}

    @Tag(0x9364)
    record Remove(Peer peer) implements Disruptive {}

    /** Goes with a {@link Remove}: the node is expected back with its disk, so repairs wait for it. Or it ends that wait. */
    @Tag(0x7a17)
    record Await(Peer peer, boolean awaited) implements Decision {}

    /**
     * Drains an incarnation that is about to stop and come back with its disk. Temporary replicas take its places, and its old
     * history is not copied. Or it ends that patience, and repairs begin.
     */
    @Tag(0x5e03)
    @Since(Format.V8)
    record Restart(Peer peer, boolean expected) implements Decision {}

    /** Drains the node's present incarnation, which is about to stop and may never come back. Its history is copied to others. */
    @Tag(0x89d8)
    record Drain(String node, boolean draining) implements Decision {}

    /** An operator's drain, which outlasts restarts, or its end. */
    @Tag(0x289a)
    record Decommission(String node, boolean draining) implements Decision {}

    /** Fences a node, which still counts as a copy of its history. Each of its places in replica sets gets a {@code TemporaryReplica}. */
    @Tag(0x08a5)
    record FenceKeepingHistory(String node, boolean silent) implements Disruptive {}

    /** Keeps partitions and input off a node that is slow or whose disk is unwell, or lets them back. Either ends a {@link FenceKeepingHistory}. */
    @Tag(0x6deb)
    record Fence(String node, boolean fenced) implements Decision {}

    @Tag(0xfc3b)
    record Retire(String node) implements Decision {}

    /** A new term, for the members of these names. The owner comes first. */
    @Tag(0x6d0f)
    record Assign(int partition, List<String> replicaSet) implements Disruptive {}

    /** The same for several partitions; see {@link Grouping}. */
    @Tag(0x4612)
    record AssignAll(List<String> replicaSet, byte[] partitions) implements Disruptive {}

    /** Names the follower that is to warm up, or none. */
    @Tag(0x05a2)
    record PrepareTransfer(int partition, String transferTarget) implements Decision {}

    /** R8: the log's tail is on the term's replica set, so its segment takes over. Void if the owner has been deposed. */
    @Tag(0x3913)
    record Activate(int partition, long term, List<String> inSync) implements Decision {}

    /** The same for several partitions; see {@link Grouping}. */
    @Tag(0xcb8e)
    record ActivateAll(List<String> inSync, byte[] partitionsAndTerms) implements Decision {}

    /** R14: a checkpoint is on the term's replica set. Void if the term has ended. */
    @Tag(0x31a8)
    record Checkpoint(int partition, long term, long epoch, boolean base) implements Decision {}

    /** R14: the owner has copied the partition's history to the members of the term's replica set that lacked it. Void if the term has ended. */
    @Tag(0x31a9)
    @Since(Format.V8)
    record Copied(int partition, long term) implements Decision {}

    /** @param touched a bit for each partition that has lineage for this epoch */
    @Tag(0x1557)
    record Commit(CommittedEpoch epoch, byte[] touched, List<Consumed> input) implements Decision {}

    /**
     * @param state the stream's new state, or none if it keeps its state
     * @param batches the checksums of the standalone batches among that input
     * @param owner the stream's new owner, or "" if that stays the same
     */
    record Consumed(
            StreamId stream,
            List<Span> spans,
            @Since(Format.V6) StreamState state,
            @Since(Format.V6) StreamTime time,
            @Since(Format.V6) List<Span> batches,
            @Since(Format.V7) String owner) {}

    /**
     * @param paused whether the job is. It is false in the decisions of 0.7.0, which must have the same effect when they are replayed.
     * @param switchesBack whether it is a rollback, or undoes one
     */
    @Tag(0x5d07)
    record Deploy(
            JobSpec job,
            Catalog catalog,
            @Since(Format.V7) boolean paused,
            @Since(Format.V8) boolean switchesBack) implements Disruptive {
        public Deploy(JobSpec job, Catalog catalog) {
            this(job, catalog, job.paused(), false);
        }

        /** The same decision, with the job's jar left out or put back. */
        public Deploy withJob(JobSpec other) {
            return new Deploy(other, catalog, paused, switchesBack);
        }

        public Deploy switchingBack(boolean back) {
            return new Deploy(job, catalog, paused, back);
        }
    }

    /** Adds to the jar that a coming decision will use. Offset 0 begins another jar. */
    @Tag(0x6a31)
    record StageJar(int offset, byte[] part) implements Decision {}

    /** Says where to find the jar that the next decision of its proposal leaves out. */
    @Tag(0x6a32)
    record UseJar(Origin origin) implements Decision {
        public enum Origin {
            STAGED,
            RUNNING,
            PREVIOUS
        }
    }

    /** Lists a named job; see {@code NamedJobs.Founding}. */
    @Tag(0x6a12)
    record AddJob(
            NewJob job,
            List<String> seeds,
            JobSpec first,
            @Since(Format.V7) List<Peer> absent) implements Decision {}

    @Tag(0x6a13)
    record ChangeJob(JobChange change) implements Decision {}

    @Tag(0x6a14)
    record RecordJointErasure(JointErasure erasure) implements Decision {}

    /** Goes before the decision by which a job stops following those outputs, if an erasure watches one of them. */
    @Tag(0x6a17)
    @Since(Format.V8)
    record EndFeeds(long job, List<String> outputs) implements Decision {}

    /** R15: gives the next epoch's number to the replayed state of the partitions whose digests differ. */
    @Tag(0x572f)
    record AcceptReplay() implements Disruptive {}

    /** Asks for the history up to the newest readable epoch to be removed from all disks; see {@code Purges}. */
    @Tag(0x408b)
    record Purge() implements Decision {}

    /** Notes what an erasure waits for, and asks for a {@link Purge} unless one covers its epoch. */
    @Tag(0x408c)
    record RecordErasure(ErasureState erasure) implements Decision {}

    /** The node has removed its files of that epoch and the earlier ones. */
    @Tag(0xd139)
    record Purged(String node, long epoch) implements Decision {}

    /** The {@link Commit} that follows is a partial one. Only the {@code Arrears} of an earlier release lead to this. */
    @Tag(0xb352)
    record Defer(List<Applied> applied) implements Decision {}

    /** Goes with a {@link Defer}: that epoch has stored a batch, or has applied a piece of it. */
    @Tag(0x0fc3)
    record Stored(StoredBatch batch) implements Decision {}

    /** Outputs could not be read from the last commit until that batch time, which the {@link Commit} that follows has. */
    @Tag(0xb44d)
    record Resume(long timeMillis) implements Decision {}

    /** Goes before a {@link Commit}, and replaces all earlier holds; see {@code Sinks}. */
    @Tag(0x51c0)
    record HoldOutputs(List<OutputClock.Hold> holds) implements Decision {}

    /** Goes before a {@link Commit}: the numbers from the last commit up to that one are {@code UncountedEpochs}. */
    @Tag(0xd961)
    record Discount(long through) implements Decision {}

    /** Lineage holds the partition's updates up to that position of its log. */
    record Applied(int partition, long position) {}
}
