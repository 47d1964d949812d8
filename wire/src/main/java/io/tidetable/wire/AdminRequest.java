package io.tidetable.wire;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.jobs.JobChange;
import io.tidetable.wire.jobs.JointErasure;
import io.tidetable.wire.jobs.NewJob;
import java.util.List;

/** The requests that change a cluster or its job, or that show the job. They need the admin right, and most are answered by {@link Reply.Done}. */
public sealed interface AdminRequest extends Request.ForController {
    /** Answered by {@link Reply.KeyFields}, for the running job. */
    @Tag(0x4b62)
    record GetKeyFields(long id) implements AdminRequest {}

    /** Switches to another job, or to other parameters, at an epoch boundary. */
    @Tag(0x0501)
    record Deploy(long id, Deployment deployment) implements AdminRequest {
        public Deploy(long id, JobSpec job) {
            this(id, Deployment.of(job));
        }
    }

    /** Switches to a backup's job, with the backup's tables and sources in place of the cluster's own. */
    @Tag(0x7a6f)
    record RestoreJob(long id, JobSpec job, Catalog catalog) implements AdminRequest {}

    /**
     * Takes its name from a table that the job does not declare, as a new version of the same job. The caller then deletes the rows.
     *
     * @param onlyCheck means nothing. It keeps its place in the bytes that clients send.
     */
    @Tag(0x71e9)
    record DropTable(long id, String table, boolean onlyCheck) implements AdminRequest {}

    /**
     * Drains a node until it next restarts. A node asks for this before it stops.
     *
     * @param returning whether an operator has declared that the node comes back with its disk, so that its copies need not move
     */
    @Tag(0x0603)
    record HandOver(long id, String node, @Since(Format.V8) boolean returning) implements AdminRequest {
        public HandOver(long id, String node) {
            this(id, node, false);
        }
    }

    /** Moves everything off a node and keeps it off, through restarts too, or lets it take partitions again. */
    @Tag(0x89d8)
    record Drain(long id, String node, boolean draining) implements AdminRequest {}

    /** Declares a machine gone for good, so that nothing waits for it. Needs no quorum. */
    @Tag(0xfc3b)
    record Retire(long id, String node) implements AdminRequest {}

    /** Accepts the replayed state of partitions whose replay gave another digest. */
    @Tag(0x572f)
    record AcceptReplay(long id) implements AdminRequest {}

    /** Makes the newest format that all nodes write the active one. It is refused while a node is down or runs an earlier release. */
    @Tag(0x5e02)
    @Since(Format.V8)
    record FinalizeUpgrade(long id) implements AdminRequest {}

    /** Says that the nodes' clocks are right, so that batch time jumps ahead to them. */
    @Tag(0xc3c6)
    record AcceptClock(long id) implements AdminRequest {}

    /** Starts removing from all disks what they hold of that committed epoch and the earlier ones, but for the rows that were live then. */
    @Tag(0x408b)
    record Purge(long id, long epoch) implements AdminRequest {}

    /**
     * As {@link Purge}, for an erasure that has or had to wait. It is refused as {@link Refusal#EPOCH_GONE} unless its revision
     * is the next.
     *
     * @param rows for the controller to keep in memory while records wait
     */
    @Tag(0x408c)
    record RecordErasure(long id, ErasureState erasure, List<ErasureState.Row> rows) implements AdminRequest {}

    /** Answered by {@link Reply.CurrentJob}. Parameters may hold secrets, so it needs the admin right. A node that is cut off refuses it. */
    @Tag(0x38a7)
    record GetJob(long id) implements AdminRequest {}

    /**
     * Switches back to the jar and the parameters that ran before the last deploy. It is refused unless version {@code from} is running.
     *
     * @param undo whether to return to the version that a rollback has left. Without it, a rollback after a rollback is refused.
     */
    @Tag(0x6a10)
    record RollBack(
            long id,
            int from,
            List<Duty> droppedDuties,
            @Since(Format.V8) boolean undo) implements AdminRequest {
        public RollBack(long id, int from, List<Duty> droppedDuties) {
            this(id, from, droppedDuties, false);
        }
    }

    /**
     * A named job is starting, and these nodes are up but its processes there do not answer. The job is listed anew without them.
     *
     * @param nodes their addresses
     */
    @Tag(0x6a9f)
    @Since(Format.V8)
    record StartWithout(long id, long job, List<String> nodes) implements AdminRequest {}

    /**
     * Sets or clears {@link JobSpec#PAUSED}.
     *
     * @param updates whether a pause sets {@link JobSpec#UPDATES_PAUSED} too. Only a resume clears that.
     */
    @Tag(0x6a11)
    record Pause(long id, boolean paused, @Since(Format.V9) boolean updates) implements AdminRequest {
        public Pause(long id, boolean paused) {
            this(id, paused, false);
        }
    }

    /**
     * Lists a named job, which the nodes then start with that first version.
     *
     * @param roomBytes the least {@link Reply.Room#spareBytes} of all nodes
     */
    @Tag(0x6a12)
    record AddJob(long id, NewJob job, JobSpec first, long roomBytes) implements AdminRequest {}

    @Tag(0x6a13)
    record ChangeJob(long id, JobChange change) implements AdminRequest {}

    @Tag(0x6a14)
    record RecordJointErasure(
            long id, JointErasure erasure, @Since(Format.V7) List<ErasureState.Row> rows) implements AdminRequest {}
}
