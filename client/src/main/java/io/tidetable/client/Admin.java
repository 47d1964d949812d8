package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.backup.BackupPlace;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.backup.TaskState;
import io.tidetable.wire.jobs.JobNames;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The calls that need the admin right. They block, unless they return a future. */
public interface Admin {
    /**
     * Switches to another job, or to other parameters, at an epoch boundary. It is refused if the new job lacks a {@link
     * io.tidetable.wire.Duty} of the running one that the deployment does not name.
     */
    void deploy(Deployment deployment);

    /**
     * Waits, for 15 seconds at most, until the offsets at which the job's Kafka sources start have committed. Each deploy and rollback
     * does so too.
     *
     * @return a sentence for each start that is still open
     */
    List<String> awaitStarts();

    /** Switches to this job at an epoch boundary. The running job's parameters carry over, unless it gives them anew. */
    default void deploy(JobSpec job) {
        deploy(Deployment.of(job));
    }

    /**
     * The same, without the running parameters of these names. One that ends in {@code *} is a prefix, so {@code "*"} leaves
     * just those that the job gives.
     */
    default void deploy(JobSpec job, Set<String> dropped) {
        deploy(Deployment.of(job).withoutParameters(dropped));
    }

    /** Sets and drops parameters, and keeps the jar that is running by then, which another deploy may just have changed. */
    default void changeParameters(List<JobSpec.Parameter> parameters, Set<String> dropped) {
        deploy(Deployment.ofParameters(parameters).withoutParameters(dropped));
    }

    /** Sets parameters that were worked out from that job. It is refused if another job has been deployed since. */
    default void changeParameters(List<JobSpec.Parameter> parameters, Reply.CurrentJob basis) {
        deploy(Deployment.ofParameters(parameters).basedOn(basis.version()));
    }

    /** The first step of a restore: switches to this job, with that catalog's tables in place of an empty cluster's own. */
    void restoreJob(JobSpec job, Catalog catalog);

    Reply.CurrentJob job();

    /** Starts moving everything off a node, or lets it take partitions again. */
    void drain(String node, boolean draining);

    /** Starts a stream where a backup has it, with its checksums. */
    CompletableFuture<Reply.Committed> restoreStream(Reply.StreamChecksums stream);

    /** For a backup: some of the idempotency keys that a partition took after one epoch and up to another, and its fingerprints from that position on. */
    CompletableFuture<Reply.Keys> usedKeys(int partition, long after, long epoch, long position);

    /** Has a partition remember a backup's keys, and completes once that is committed. */
    CompletableFuture<?> restoreKeys(UsedKeys used);

    /** The epoch of the last purge that an erasure has started, or 0. A copy of an earlier epoch may hold erased rows. */
    long lastErasureEpoch();

    /** See {@link io.tidetable.wire.Request.RunBackupTask}. */
    TaskState runBackupTask(String node, long number, BackupPlace place, BackupTask task);

    /**
     * For a backup: hands over the rows of those partitions with their deadlines, in the form of {@link Reply.Part}.
     *
     * @param scan the {@link Snapshot#lease} of a snapshot that any client holds open
     */
    void scanLeased(long scan, int table, List<Integer> partitions, Consumer<byte[]> pages);

    /** Declares a machine gone for good. */
    void retire(String node);

    /** Accepts the state of partitions whose replay gave another digest (R15). */
    void acceptReplay();

    /** Lets batch time jump ahead to the nodes' clocks, which expires the rows that are due by then (R11). */
    void acceptClock();

    /**
     * Ends a rolling upgrade: the nodes begin to use the new release's format, and none can go back. It does nothing if they already do.
     *
     * @throws RefusedException while a node is down or runs an earlier release
     */
    default void finalizeUpgrade() {
        throw new UnsupportedOperationException();
    }

    /** Takes each pending erasure as far as it can go now. The controller's node calls this by itself. */
    void advanceErasures();

    /**
     * Switches back to the jar and the parameters that ran before the last deploy, as a new version. Rows stay as they are.
     * A second rollback is refused, so the call is safe to repeat.
     *
     * @param dropped the duties that the earlier job may lack. As with a deploy, dropping any other is refused.
     */
    void rollBack(Collection<Duty> dropped);

    /** Returns to the version that the last {@link #rollBack} left. It is refused if a deploy has come since. */
    default void undoRollBack(Collection<Duty> dropped) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks undoRollBack");
    }

    /** A paused job refuses events as busy, reads no Kafka topic and fires no timer. Reads and updates go on. */
    void setPaused(boolean paused);

    /** Pauses the job, and has it refuse updates as busy too. A backup that starts afterwards holds every acknowledged update. */
    default void pauseWithUpdates() {
        throw new UnsupportedOperationException(getClass().getName() + " lacks pauseWithUpdates");
    }

    /** Lists those names as a named job's. That job's processes call this by themselves. */
    void claimNames(long job, JobNames names);

    /**
     * Deletes the table's rows that pass all the tests, and returns how many, once that has committed. Each row is tested again when
     * its delete is applied. It needs only the read and update rights, and is safe to call again after any failure.
     *
     * @param progress gets each further number of rows that have been deleted
     */
    long deleteRows(String table, List<Where> where, LongConsumer progress);

    /**
     * Drops a table that the job no longer declares, and then frees its rows. Returns how many rows it had. It needs the
     * read and update rights too, and is safe to call again after any failure.
     */
    long dropTable(String table, LongConsumer progress);
}
