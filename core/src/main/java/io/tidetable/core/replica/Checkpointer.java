package io.tidetable.core.replica;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.Backpressure;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Checkpoints this node's partitions in the background, at a bounded pace. A repair takes its turn among them, as a
 * copy of the history or else as a base: once that is on the replica set, all three hold the whole history. Taking the deepest debt first staggers the partitions by itself.
 */
public final class Checkpointer {
    private static final int MAX_WRITING = 4;

    /** The most while checkpoints are behind, if the full pace would write all their rows in a second. */
    private static final int MAX_WRITING_SMALL = 16;

    /** Enough for the sweeper to end its pass, make another, and pack the rows that are left. */
    private static final int SWEEP_EPOCHS = 320;

    private static final class Job {
        final Replica replica;
        final Decision.Checkpoint checkpoint;
        final CheckpointWriter writer;
        final ReplayDebt.Amount covered;
        final long rowBytes;

        /** A delta picks request ids by their stamps, so one that followed a partial epoch would lack the rest of them. */
        final boolean partial;

        long bytes;
        boolean written;

        Job(Replica replica, Decision.Checkpoint checkpoint, long since, boolean partial, long rowBytes) {
            this.replica = replica;
            this.partial = partial;
            this.checkpoint = checkpoint;
            writer = new CheckpointWriter(replica, checkpoint, since);
            covered = replica.debt.clear();
            replica.coveredNanos = covered.nanos();
            this.rowBytes = rowBytes;
        }
    }

    private final TableSizes tableSizes = new TableSizes();
    private final ReplayDebt.UsualDelta usualDelta = new ReplayDebt.UsualDelta();
    private final Context context;
    private final ClusterState state;
    private final Replicas replicas;
    private final HistoryReplicator replicator;
    private final Map<Integer, Job> jobs = new LinkedHashMap<>();
    private final CheckpointPace pace;
    private final Pacer pacer;
    private final RepairCopies copies;
    private final Survey<CheckpointQueue> queue;
    private long toldTakeover;
    private long sweptByEpoch;
    private boolean awaitsHeads;
    private long written;
    private long writtenBytes;

    public Checkpointer(Context context, Lease lease, Replicas replicas, HistoryReplicator replicator) {
        this.context = context;
        this.state = context.state();
        this.replicas = replicas;
        this.replicator = replicator;
        toldTakeover = state.takeovers();
        pacer = new Pacer(context);
        pace = new CheckpointPace(context, lease, replicas);
        copies = new RepairCopies(
                context,
                replicator,
                (bytes, send) -> pacer.add(bytes, pace.ofCopies(), () -> false, send),
                this::startDue);
        queue = new Survey<>(context, this::survey);
    }

    /** Call before the replicas look at a new state, since an accepted replay moves a head. */
    public void reconcile() {
        jobs.values().removeIf(this::ended);
        copies.reconcile();
        pacer.advance();
        if (toldTakeover == state.takeovers()) return;
        toldTakeover = state.takeovers();
        jobs.values().stream().filter(job -> job.written).forEach(this::tell);
        copies.tellAgain();
    }

    private boolean ended(Job job) {
        Replica replica = job.replica;
        Checkpoints recorded = state.checkpoints(replica.partition());
        boolean done = job.written
                && recorded.newest() == job.checkpoint.epoch()
                && recorded.newestTerm() == job.checkpoint.term()
                // A purge may want a base of the very epoch that a recorded delta reaches.
                && (!job.checkpoint.base() || recorded.base() == job.checkpoint.epoch());
        if (!done && state.placement(replica.partition()).assigned().term() == job.checkpoint.term()) return false;
        job.writer.close();
        replica.pinned = 0;
        replica.coveredNanos = 0;
        replica.deltaFrom = done && !replica.diverged && !job.partial ? job.checkpoint.epoch() : 0;
        if (!done) {
            replica.debt.owe(job.covered);
            return true;
        }
        written++;
        if (job.checkpoint.base()) replica.peak.baseRecorded();
        replica.debt.wrote(job.checkpoint.base(), job.bytes, job.rowBytes, usualDelta);
        if (replica.diverged) {
            replica.diverged = false;
            replica.problem = "";
            replica.head = job.checkpoint.epoch();
        }
        return true;
    }

    public void startDue() {
        pace.watch(
                writingAgeNanos(),
                jobs.values().stream().mapToLong(job -> job.covered.bytes()).sum());
        pacer.keepAtLeast(pace.least());
        pacer.advance();
        while (mayStartAnother()) {
            Optional<Replica> due = mostDue();
            if (due.isEmpty()) return;
            if (!copies.tryStart(due.get(), rowBytes(due.get()))) start(due.get());
        }
    }

    /** A few checkpoints of small partitions mostly wait for their round trips, and cannot reach the full pace that an import needs. */
    private boolean mayStartAnother() {
        List<Job> writing = jobs.values().stream().filter(job -> !job.written).toList();
        long running = writing.size() + copies.running();
        if (pace.shortOfMemory()) return running == 0;
        return running < MAX_WRITING
                || (pace.isBehind()
                        && running < MAX_WRITING_SMALL
                        && writing.stream().mapToLong(job -> job.rowBytes).sum()
                                < context.tuning().bulkBytesPerSecond());
    }

    private Optional<Replica> mostDue() {
        if (state.acceptedEpoch() > state.committed()) {
            Optional<Replica> accepted = replicas.all().filter(this::accepted).findFirst();
            if (accepted.isPresent()) return accepted;
        }
        return pace.givesWay() || replicas.cannotPurge()
                ? Optional.empty()
                : queue.of(replicas.serving()).take();
    }

    private CheckpointQueue survey(List<Replica> serving) {
        awaitsHeads = false;
        for (Replica replica : serving) {
            replica.needsNewHead = sparesLoad(replica) && !isWriting(replica) && !hasHeadPastBase(replica);
            awaitsHeads |= replica.needsNewHead;
        }
        return new CheckpointQueue(
                context,
                serving,
                ReplayDebt.total(serving, context.now()),
                pace.mostAge(),
                this::isWriting,
                this::hasShrunk);
    }

    private boolean isWriting(Replica replica) {
        return jobs.containsKey(replica.partition()) || copies.holds(replica.partition());
    }

    /** Whether a new base is worth writing for the memory that it would free, or spare a load. A head has only one base in a term. */
    private boolean hasShrunk(Replica replica) {
        if (!replica.inEpoch) replica.peak.countRows();
        return (sparesLoad(replica) || hasLostRows(replica)) && hasHeadPastBase(replica);
    }

    private boolean sparesLoad(Replica replica) {
        return replica.peak.excessBytes() > context.tuning().chunkBytes()
                && (replica.peak.hasHalved() || pace.shortOfMemory());
    }

    private boolean hasHeadPastBase(Replica replica) {
        return replica.head > state.checkpoints(replica.partition()).base();
    }

    private boolean hasLostRows(Replica replica) {
        return replica.peak.hasLostOneIn(4) || (replica.peak.hasLostOneIn(32) && pace.shortOfMemory());
    }

    /** Whether epochs must run even without input: to sweep many deleted rows out of memory, to move a head so that a base can follow, or to let keys expire. */
    public boolean awaitsEpochs() {
        return state.committed() < sweptByEpoch
                || awaitsHeads
                || !replicas.keyBudget().takesKeys();
    }

    /** How much of its budget for lineage this node has used. */
    public int lineagePercent() {
        return pace.lineagePercent();
    }

    /** Call at each tick. Another node's disk holds this node's lineage too. */
    public void follow(Backpressure backpressure) {
        pace.follow(backpressure);
    }

    /** Whether bulk input must wait for this node's checkpoints. */
    public boolean isBehind() {
        return pace.isBehind();
    }

    /** A former standby whose replay differed is spoiled. Its rows are about to be freed, and are then loaded anew. */
    private boolean accepted(Replica replica) {
        int partition = replica.partition();
        return replica.diverged
                && !replica.spoiled
                && !replica.loading
                && replica.head == state.head(partition)
                && !jobs.containsKey(partition)
                && state.placement(partition).assigned().ownedBy(context.self());
    }

    private void start(Replica replica) {
        int partition = replica.partition();
        Placement placement = state.placement(partition);
        // A base would outdate the disk of a node that is restarting, which would then need a whole copy.
        boolean base = replica.deltaFrom == 0
                || replica.diverged
                || state.needsRepair(partition)
                || state.purgeAwaits(partition)
                || replica.idempotency().needsBase(replica.deltaFrom)
                || hasShrunk(replica)
                || (replica.debt.wantsBase(usualDelta) && !state.awaitsRestart(partition));
        long epoch = replica.diverged ? state.acceptedEpoch() : replica.head;
        boolean partial = replica.head > state.wholeEpoch();
        // Read at a partial epoch, it would lack rows that readers of the last whole one still see.
        replica.pinned = partial || replica.diverged ? state.committed() : state.wholeEpoch();
        if (hasLostRows(replica)) sweptByEpoch = state.committed() + SWEEP_EPOCHS;
        if (base) {
            replicas.leaveExpiredOutOfBase(replica);
            replica.peak.baseBegun();
        }
        Job job = new Job(
                replica,
                new Decision.Checkpoint(partition, placement.assigned().term(), epoch, base),
                base ? 0 : replica.deltaFrom,
                partial,
                rowBytes(replica));
        jobs.put(partition, job);
        if (base) replica.deltaFrom = replica.head;
        writeNext(job);
    }

    private long rowBytes(Replica replica) {
        return IntStream.range(0, state.job().catalog().tables().size())
                .mapToLong(replica.rows::rowBytes)
                .sum();
    }

    private void writeNext(Job job) {
        if (!current(job)) return;
        CheckpointPace.Pace speed = job.replica.diverged ? pace.full() : pace.next();
        context.workers().run(Workers.Urgency.BACKGROUND, job.writer.next(speed.chunkBytes()), next -> {
            if (!current(job)) return;
            HistoryChunk chunk = next.orElseThrow(() -> new IllegalStateException("a pinned epoch was freed"));
            job.bytes += chunk.bytes();
            writtenBytes += chunk.bytes();
            pacer.add(chunk.bytes(), speed.bytesPerSecond(), () -> waitsForEpoch(job), () -> {
                if (current(job))
                    replicator.replicate(
                            List.of(ChunkBatch.of(List.of(chunk))),
                            () -> stored(job, chunk.id().last()));
            });
        });
    }

    private boolean waitsForEpoch(Job job) {
        return job.replica.inEpoch && pace.patient();
    }

    private void stored(Job job, boolean last) {
        if (!last) {
            writeNext(job);
        } else if (current(job)) {
            job.written = true;
            job.replica.pinned = 0;
            tell(job);
            startDue();
        }
    }

    private boolean current(Job job) {
        return job.equals(jobs.get(job.replica.partition()));
    }

    private void tell(Job job) {
        context.tellController(new ToController.Checkpointed(job.checkpoint));
    }

    private long writingAgeNanos() {
        long oldest = 0;
        for (Job job : jobs.values())
            if (job.covered.bytes() > 0) oldest = Math.max(oldest, context.now() - job.covered.sinceNanos());
        return oldest;
    }

    public Status.NodeLoad load(long backlogBytes) {
        ServingTotals totals = replicas.totals();
        ReplayDebt.Total debt = totals.debt();
        long oldestNanos = Math.max(debt.oldestNanos(), writingAgeNanos());
        return new Status.NodeLoad(
                totals.rows(),
                context.ports().engine().memoryBytes(),
                context.ports().chunks().diskBytes(),
                backlogBytes,
                TimeUnit.NANOSECONDS.toMillis(totals.unrecordedNanos()),
                written,
                writtenBytes,
                TimeUnit.NANOSECONDS.toMillis(oldestNanos),
                totals.keysKnownSinceMillis(),
                tableSizes.of(replicas.serving(), context.state().job().catalog(), context.now()),
                context.ports().engine().coldRows().usage());
    }
}
