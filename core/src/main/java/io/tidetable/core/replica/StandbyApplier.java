package io.tidetable.core.replica;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.history.Batches;
import io.tidetable.core.lineage.Arrivals;
import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Programs;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.core.spi.spill.Block;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps standbys level, by folding lineage from the messages that bring it to this disk. That is mostly before the
 * epoch commits, so a standby runs one epoch ahead of its head, in versions that nobody reads yet.
 *
 * <pre>
 * at its head -> folding -> ahead -> at the next head, if the epoch commits and the digests matched
 *                           ahead -> undoing -> at its head, if the epoch is aborted
 * </pre>
 *
 * A node that is short of processor time waits for the commit instead, and folds in place. Its standbys then hold only their newest
 * epoch, and cost a quarter less. See journal/standbys-in-place.md.
 */
final class StandbyApplier {

    /** A task is not interrupted, so it takes only this part of a chunk: an epoch waits a few milliseconds for it at most. */
    private static final int TASK_DIVISOR = 8;

    private enum Fate {
        OPEN,
        COMMITTED,
        ABORTED,
        /** It is older than the commits that the state remembers. */
        FORGOTTEN
    }

    /** @param lineage what to fold; if there is none, the epoch that the replica is ahead by is taken back */
    private record Step(Replica replica, List<Arrivals.Part> lineage, long bytes, Replay.OldVersions versions) {}

    /** @param halfDone whether the fold stopped for lack of memory */
    private record Taken(Replay.@Nullable Folded folded, boolean halfDone) {}

    private final Context context;
    private final ClusterState state;
    private final Programs programs;
    private final Consumer<List<Replica>> stepped;
    private final List<Step> forOwners = new ArrayList<>();
    private final List<Step> forStandbys = new ArrayList<>();

    /** The epochs that the steps for standbys fold or take back. */
    private final Set<Long> plannedEpochs = new HashSet<>();

    private Predicate<Rows> pinned = _ -> false;
    private long heldBytes;
    private int runningTasks;
    private long jobEpoch = Replica.NO_EPOCH;
    private int jobVersion;
    private long ownEpoch = Replica.NO_EPOCH;

    /** The last one. Workers skip its folds, which would only have to be taken back. */
    private volatile long abortedEpoch = Replica.NO_EPOCH;

    /** @param stepped gets replicas that a worker has finished with */
    StandbyApplier(Context context, Programs programs, Consumer<List<Replica>> stepped) {
        this.context = context;
        this.state = context.state();
        this.programs = programs;
        this.stepped = stepped;
    }

    void keepVersionsOf(Predicate<Rows> pinned) {
        this.pinned = pinned;
    }

    /** What does not fit is on the disk all the same, and a load finds it there. */
    void arrived(Replica replica, Arrivals.Part part) {
        if (heldBytes >= context.tuning().backlogBytes()) return;
        heldBytes += part.bytes();
        replica.arrivals.add(part);
    }

    void forget(Replica replica) {
        heldBytes -= replica.arrivals.dropWhile(_ -> true);
    }

    /**
     * Moves a replica's head as far as commits allow, and plans its next step for {@link #start}.
     *
     * @return false if it lacks committed lineage, which only a load can bring
     */
    boolean advance(Replica replica, boolean owned) {
        heldBytes -= replica.arrivals.dropWhile(epoch -> switch (fate(epoch)) {
            case OPEN -> false;
            // The job that an older epoch ran may no longer be loaded.
            case COMMITTED ->
                epoch <= replica.head || epoch < state.jobs().getFirst().firstEpoch();
            case ABORTED, FORGOTTEN -> true;
        });
        if (replica.busy()) return true;
        Replay.Folded ahead = replica.ahead;
        if (ahead != null) {
            switch (fate(ahead.epoch())) {
                case OPEN -> {}
                case COMMITTED -> commit(replica, ahead);
                case ABORTED -> plan(new Step(replica, List.of(), ahead.bytes(), Replay.OldVersions.KEPT), owned);
                case FORGOTTEN -> replica.spoiled = true;
            }
        }
        if (replica.ahead != null || replica.spoiled) return true;
        List<Arrivals.Part> next = replica.arrivals.after(replica.head);
        if (!next.isEmpty()) {
            // Lineage can come before this node has loaded its job, or has even heard of the deploy.
            if (programs.has(jobVersion(next.getLast()))) fold(replica, next, owned);
            return true;
        }
        if (replica.head == state.head(replica.partition())) return true;
        // The load will end at the head, and the open epoch's lineage is then needed from memory.
        heldBytes -= replica.arrivals.dropWhile(epoch -> fate(epoch) != Fate.OPEN);
        return false;
    }

    /** All partitions run an epoch with the same job, so only one chunk of each epoch is read. */
    private int jobVersion(Arrivals.Part last) {
        if (jobEpoch != last.epoch()) jobVersion = Lineage.jobVersion(last.chunk());
        jobEpoch = last.epoch();
        return jobVersion;
    }

    private Fate fate(long epoch) {
        if (epoch >= state.nextEpoch()) return Fate.OPEN;
        if (epoch == state.committed() || state.recentlyCommitted(epoch)) return Fate.COMMITTED;
        return epoch > state.oldestRecent() ? Fate.ABORTED : Fate.FORGOTTEN;
    }

    private void commit(Replica replica, Replay.Folded folded) {
        replica.ahead = null;
        if (!folded.divergence().isEmpty()) {
            replica.spoiled = true;
            replica.differedAt = folded.epoch();
            replica.problem = folded.divergence();
            return;
        }
        replica.head = folded.epoch();
        replica.unsettledEpoch = Replica.NO_EPOCH;
        replica.unfiled = folded.requestIds();
        replica.debt.follow(state.checkpoints(replica.partition()).newest());
        replica.debt.add(folded.nanos(), folded.bytes(), context.now());
    }

    private void fold(Replica replica, List<Arrivals.Part> lineage, boolean owned) {
        long epoch = lineage.getFirst().epoch();
        // A large fold starts at once. It is a hot key's, which has few versions, or it may have to give up for lack of
        // memory.
        boolean saves = bytesOf(lineage) <= taskBytes() && savesTime(replica);
        if (saves && fate(epoch) == Fate.OPEN) return;
        // Readers of the last whole epoch must not see a partial one.
        boolean inPlace = saves && epoch <= state.wholeEpoch();
        if (inPlace) replica.readableFrom = Math.max(replica.readableFrom, epoch);
        long bytes = replica.arrivals.dropWhile(other -> other == epoch);
        heldBytes -= bytes;
        replica.unsettledEpoch = epoch;
        plan(new Step(replica, lineage, bytes, inPlace ? Replay.OldVersions.GIVEN_UP : Replay.OldVersions.KEPT), owned);
    }

    private static long bytesOf(List<Arrivals.Part> lineage) {
        long bytes = 0;
        for (Arrivals.Part part : lineage) bytes += part.bytes();
        return bytes;
    }

    /** Whether the replica does without old versions. Whoever has asked for more readable epochs wants them after a failover too. */
    private boolean savesTime(Replica replica) {
        return context.host().isShortOfTime()
                && replica.readable
                && replica.deltaFrom == 0
                && replica.duty(context) == Duty.STANDBY
                && context.tuning().readableEpochs() <= Tuning.DEFAULTS.readableEpochs()
                && !pinned.test(replica.rows);
    }

    private void plan(Step step, boolean owned) {
        step.replica.folding = true;
        (owned ? forOwners : forStandbys).add(step);
        if (!owned) plannedEpochs.add(step.replica.unsettledEpoch);
    }

    /**
     * Standbys leave an epoch alone until this node has prepared it. Other owners' lineage comes while it is still at work,
     * and its last tasks, which the commit waits for, would queue behind folds that cannot be interrupted.
     *
     * @param epoch the one that this node has yet to prepare, or none
     */
    void giveWayTo(long epoch) {
        ownEpoch = epoch;
        start();
    }

    /** Hands the planned steps to the workers, many partitions to a task. */
    void start() {
        if (state.nextEpoch() - 1 > state.committed()) abortedEpoch = state.nextEpoch() - 1;
        start(forOwners, Workers.Urgency.BARRIER);
        if (state.layout().recovering() && forStandbys.stream().allMatch(this::canWaitForRecovery)) return;
        if (plannedEpochs.stream().allMatch(epoch -> epoch == ownEpoch)) return;
        plannedEpochs.clear();
        start(forStandbys, Workers.Urgency.STANDBY);
    }

    /** Taking an epoch back costs about as much as folding it, and the new terms need the cores first. */
    private boolean canWaitForRecovery(Step step) {
        return step.lineage.isEmpty() && !step.replica.spoiled && step.replica.duty(context) == Duty.STANDBY;
    }

    private void start(List<Step> steps, Workers.Urgency urgency) {
        if (steps.isEmpty()) return;
        var replay = new Replay(
                state.job().catalog(), programs.all(), state.wholeEpoch(), state.uncounted(), context.host());
        List<List<Step>> batches = Batches.of(steps, Step::bytes, taskBytes());
        runningTasks += batches.size();
        for (List<Step> batch : batches)
            context.workers()
                    .run(
                            urgency,
                            () -> take(batch, replay, urgency == Workers.Urgency.BARRIER),
                            results -> ended(batch, results));
        steps.clear();
    }

    private int taskBytes() {
        return context.tuning().chunkBytes() / TASK_DIVISOR;
    }

    /** On a worker. */
    private List<Taken> take(List<Step> batch, Replay replay, boolean owned) {
        var guard = new MemoryGuard(context, owned);
        List<Taken> results = new ArrayList<>(batch.size());
        for (Step step : batch) {
            Replay.Folded ahead = step.replica.ahead;
            if (ahead != null) step.replica.rows.abort(ahead.epoch());
            boolean aborted = ahead != null || step.lineage.getFirst().epoch() == abortedEpoch;
            results.add(aborted ? new Taken(null, false) : fold(step, replay, guard));
        }
        return results;
    }

    private static Taken fold(Step step, Replay replay, MemoryGuard guard) {
        List<Block> sections = new ArrayList<>();
        for (Arrivals.Part part : step.lineage)
            for (byte[] section : Lineage.sectionsOf(part.chunk())) sections.add(guard.around(Block.of(section)));
        try {
            return new Taken(replay.fold(step.replica, step.lineage.getLast().chunk(), sections, step.versions), false);
        } catch (MemoryGuard.FullException _) {
            return new Taken(null, true);
        }
    }

    private void ended(List<Step> batch, List<Taken> results) {
        if (--runningTasks == 0)
            context.host().passed(EpochStep.STANDBYS_FOLDED, batch.getLast().replica.unsettledEpoch, 0);
        List<Replica> replicas = new ArrayList<>(batch.size());
        for (int i = 0; i < batch.size(); i++) {
            Replica replica = batch.get(i).replica;
            replica.folding = false;
            replica.ahead = results.get(i).folded;
            replica.spoiled |= results.get(i).halfDone;
            if (replica.ahead == null) replica.unsettledEpoch = Replica.NO_EPOCH;
            replicas.add(replica);
        }
        stepped.accept(replicas);
    }
}
