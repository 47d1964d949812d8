package io.tidetable.core.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.Backpressure;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.IdLife;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.upgrade.Arrears;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.frame.UpdateFrame;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes point updates: refuses them, recognises retries (R7), or stamps (R6) and logs them. */
public final class Updates {
    /** How long an update waits for its partition's new segment. A change of follower takes a few milliseconds. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private static final int MAX_PARKED = 20_000;

    /** So many updates have their cache misses overlap. */
    private static final int STRIDE = 32;

    /** Decides, on the protocol thread, whether an update is valid. */
    public interface Check {
        /** For an update that this node has made itself. */
        Check NONE = _ -> true;

        /** It has answered the update if it returns false. */
        boolean passes(IncomingUpdate update);
    }

    private record Parked(IncomingUpdate update, long deadlineNanos) {}

    private static final Duration MEMORY_PERIOD = Duration.ofMillis(100);

    private final SpareMemory room = new SpareMemory();
    private final Context context;
    private final ClusterState state;
    private final Lease lease;
    private final Replicas replicas;
    private final OwnedLogs logs;
    private final GroupCommit groupCommit;
    private final UpdateInbox inbox;
    private final Verdicts verdicts;
    private final Retries retries;
    private final KnownKeys keys;
    private final Turns turns = new Turns();
    private final IncomingUpdate[] stride = new IncomingUpdate[STRIDE];
    private final ChangeBudget changes;
    private final UpdatedRows updatedRows;
    private List<Parked> parked = new ArrayList<>();
    private long parkedBytes;
    private long lastCut;
    private Backpressure backpressure = Backpressure.NONE;
    private String lastAccount = "";
    private byte[] lastAccountBytes = {};

    // As of the start of the updates that are being taken.
    private long now;
    private boolean leaseHeld;
    private boolean paused;

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long sink;

    public Updates(
            Context context,
            Lease lease,
            Programs programs,
            Replicas replicas,
            OwnedLogs logs,
            GroupCommit groupCommit) {
        changes = new ChangeBudget(context, programs);
        updatedRows = new UpdatedRows(context);
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.replicas = replicas;
        this.logs = logs;
        this.groupCommit = groupCommit;
        context.every(MEMORY_PERIOD, this::followMemory);
        keys = new KnownKeys(context);
        verdicts = new Verdicts(context.host(), replicas, keys, logs.sums(), logs.acknowledgements());
        retries = new Retries(context, logs.pending(), keys, verdicts);
        inbox = new UpdateInbox(context, groupCommit, this::takeBatch);
        Arrays.setAll(stride, _ -> new IncomingUpdate());
    }

    /** Takes a request that has passed {@link UpdateFrame#isOne}. Any thread. */
    public void submit(ByteBuf in, int at, int length, Caller caller, Check check) {
        inbox.add(in, at, length, caller, check);
    }

    /** Any thread. */
    public void submit(Request.Update request, Caller caller, Check check) {
        byte[] frame = Request.CODEC.encode(request);
        submit(Unpooled.wrappedBuffer(frame), 0, frame.length, caller, check);
    }

    private void takeBatch(UpdateBatch batch) {
        Catalog catalog = state.job().catalog();
        for (int next = 0; next < batch.size(); ) {
            int count = 0;
            while (next < batch.size() && count < STRIDE)
                if (batch.open(next++, stride[count])) stride[count++].describe(catalog, state.partitions());
            prefetch(count);
            readClock();
            for (int i = 0; i < count; i++) take(stride[i]);
        }
    }

    private void readClock() {
        now = context.now();
        leaseHeld = lease.held();
        paused = state.job().spec().pausesUpdates();
    }

    /** An update follows several references that miss the cache. In short loops, those of different updates overlap. */
    private void prefetch(int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            OwnedLog log = logs.log(stride[i].partition);
            if (log != null) sum += log.term;
        }
        for (int i = 0; i < count; i++) sum += replicas.serving(stride[i].partition) == null ? 0 : 1;
        for (int i = 0; i < count; i++) sum += logs.rows().load(stride[i].rowKey);
        for (int i = 0; i < count; i++) {
            Replica replica = replicas.serving(stride[i].partition);
            if (replica != null) sum += retries.load(stride[i], replica);
        }
        sink += sum;
    }

    private void take(IncomingUpdate update) {
        if (tryNow(update)) return;
        if (parked.size() >= MAX_PARKED || parkedBytes >= context.tuning().pendingUpdateBytes()) {
            update.refuse(Refusal.UNAVAILABLE, recovering(update));
            return;
        }
        parked.add(new Parked(update.copy(), now + PATIENCE.toNanos()));
        parkedBytes += update.request.bodyLength();
    }

    /** Answers what a commit has judged, tries the parked updates again, and refuses those that have waited too long. */
    public void reconcile() {
        verdicts.reconcile(state.wholeEpoch());
        if (parked.isEmpty()) return;
        List<Parked> waiting = parked;
        parked = new ArrayList<>();
        readClock();
        for (Parked one : waiting) {
            boolean answered = tryNow(one.update);
            if (!answered && now < one.deadlineNanos) {
                parked.add(one);
                continue;
            }
            if (!answered) one.update.refuse(Refusal.UNAVAILABLE, recovering(one.update));
            parkedBytes -= one.update.request.bodyLength();
        }
        groupCommit.flush(0);
    }

    private static String recovering(IncomingUpdate update) {
        return "partition " + update.partition + " is recovering";
    }

    /** Returns false if the update has to wait for its partition. */
    private boolean tryNow(IncomingUpdate update) {
        OwnedLog log = logs.log(update.partition);
        Replica replica = replicas.serving(update.partition);
        if (!leaseHeld) update.refuse(Refusal.UNAVAILABLE, "this node is cut off from the control majority");
        else if (log == null) update.refuse(Refusal.NOT_OWNER, "another node owns partition " + update.partition);
        else if (!log.takesUpdates() || replica == null) return false;
        else if (!turns.isDue(update.request, log.term)) update.caller.reply(new Reply.OutOfTurn(update.request.id()));
        else if (!retries.answer(update, log, replica)) append(update, log, replica);
        return true;
    }

    /** Call at each tick. */
    public void follow(Backpressure latest) {
        backpressure = latest;
    }

    private void followMemory() {
        double pressure = context.inputPressure().get();
        Catalog catalog = state.job().catalog();
        boolean hasEventTime =
                pressure >= 1 && IntStream.range(0, catalog.sources().size()).anyMatch(catalog::hasEventTime);
        room.follow(
                pressure,
                hasEventTime,
                state.committed(),
                pressure >= 1 && !state.layout().settled());
    }

    /** Whether memory past the limit is left for the streams that the watermark waits for. */
    public boolean leavesRoomForSlowStreams() {
        return room.takesSlowStreams() && !context.host().heapExhausted();
    }

    private void append(IncomingUpdate update, OwnedLog log, Replica replica) {
        if (!replicas.keyBudget().takesEarlyKeys()
                && keys.refuseIfEarly(update, logs.pending().weight() == 0)) return;
        Rows rows = replica.rows();
        UpdateFrame request = update.request;
        long stamp = Math.max(lastCut + 1, state.nextEpoch());
        if (request.timed() && now >= request.beforeNanos()) {
            update.caller.reply(new Reply.Clock(request.id(), context.now()));
        } else if (request.birth() > stamp + Limits.REQUEST_ID_EPOCHS) {
            update.refuse(
                    Refusal.UNAVAILABLE,
                    "the request id names epoch " + request.birth() + ", which this node has not reached");
        } else if (paused) {
            update.refuse(Refusal.BUSY, "no updates are taken, because the job is paused with --updates");
        } else if (logs.pending().weight() >= context.tuning().pendingUpdateBytes()) {
            update.refuse(Refusal.BUSY, "too many updates are waiting for an epoch");
        } else if (context.host().heapExhausted()) {
            // A delete frees no heap, and its request id takes some.
            update.refuse(
                    Refusal.BUSY, "this node's heap is full, so no update is taken until request ids have expired");
        } else if (!update.body.delete() && !room.takesUpdates()) {
            update.refuse(
                    Refusal.BUSY,
                    "memory is at its limit, and the room for updates is used up, so only deletes are taken");
        } else if (request.born() < 0 && !replicas.keyBudget().takesKeys()) {
            update.refuse(
                    Refusal.BUSY,
                    "idempotency keys fill the memory that is left, so updates with a new key wait until older keys expire;"
                            + " lower key-lifetime, raise memory-limit, or add nodes");
        } else if (backpressure.refuses(update.body.delete())) {
            update.refuse(Refusal.BUSY, "updates must wait, because " + backpressure.reason());
        } else if (!update.conditional && logs.sums().cannotCheck(update)) {
            update.refuse(
                    Refusal.BUSY,
                    "an earlier release left a large batch half applied, and until it is finished nobody can tell whether this add's sum fits");
        } else if (!updatedRows.take(update.body, rows, stamp)) {
            update.refuse(Refusal.BUSY, "the rows of earlier updates fill the memory that is left");
        } else if (!changes.take(update.body, rows)) {
            update.refuse(Refusal.BUSY, "the changes of earlier updates fill the next epoch");
        } else {
            log(update, stamp, log, replica);
        }
    }

    private void log(IncomingUpdate update, long stamp, OwnedLog log, Replica replica) {
        UpdateFrame request = update.request;
        EpochUpdates stamped = logs.pending().stamped(stamp);
        FlatEntry entry = stamped.create(
                bytesOf(update.caller.account()), request.bytes(), request.bodyStart(), request.bodyLength());
        entry.setPlace(log.partition, log.nextPosition++, stamp);
        long epochs = retries.lifetime(request);
        long earlySeconds = keys.earlySeconds(update);
        entry.setId(
                update.idHigh(),
                update.idLow,
                earlySeconds > 0 ? IdLife.ofEarlyKey(epochs, earlySeconds) : Math.max(stamp, request.birth()) + epochs,
                update.idKind());
        int number = stamped.add(update.rowKey);
        if (log.phase != OwnedLog.Phase.ACTIVE) stamped.appendEarly(number, log.term);
        groupCommit.add(log, stamped, number, entry);
        retries.logged(update);
        turns.logged(request, log.term);
        logs.rows().add(update.rowKey, stamp);
        if (update.hasLargeAmount) logs.sums().logged(update.body, stamp);
        verdicts.answerWhenSure(update, stamped, number, replica);
    }

    /** Most updates come from the same account as the one before. */
    private byte[] bytesOf(String account) {
        if (!account.equals(lastAccount)) {
            lastAccount = account;
            lastAccountBytes = account.getBytes(StandardCharsets.UTF_8);
        }
        return lastAccountBytes;
    }

    /** Null unless this node serves the partition. */
    public @Nullable IdempotencyTable idempotency(int partition) {
        Replica replica = replicas.serving(partition);
        return replica == null ? null : replica.idempotency();
    }

    /** Whether memory is full, and what it keeps for updates has been used up too. */
    public boolean outOfRoom() {
        return !room.takesUpdates();
    }

    /** What the uncommitted updates take of their limit. */
    public long pendingBytes() {
        return logs.pending().weight();
    }

    /** Whether any update that has reached this node waits for an epoch. */
    public boolean anyPending() {
        return inbox.takeNow() || logs.pending().weight() > 0;
    }

    /** R6: the uncommitted updates that the epoch applies. From now on updates are stamped above it. */
    public Cut cut(long epoch, ShuffleBudget.Work work) {
        lastCut = epoch;
        changes.cut(work);
        Arrears arrears = state.arrears();
        if (!arrears.any()) return logs.pending().upTo(epoch);
        // An update must not fall between two events of one batch.
        if (arrears.batch().isPresent()) return Cut.none(state.partitions());
        return logs.pending()
                .upTo(
                        epoch,
                        (stamped, number) -> !arrears.hasApplied(
                                stamped.partition(number), stamped.entry(number).position()));
    }

    /**
     * Call when all rounds of an epoch have run here. Says whether it must give way: it has moved a field so far that an add
     * which was answered meanwhile may not fit. The epoch's retry applies that update before its events.
     */
    public boolean mustGoBefore(CommittedEpoch epoch) {
        SumRisks sums = logs.sums();
        sums.ran(epoch);
        boolean endangered = sums.anyFieldIsLarge()
                && logs.pending().anyPromisedAfter(epoch.epoch(), entry -> {
                    Replica replica = replicas.serving(entry.partition());
                    return replica != null && sums.mayOverflow(entry.body(new RowUpdateReader()), replica.rows());
                });
        if (endangered) sums.gaveWay();
        return endangered;
    }
}
