package io.tidetable.core.wal;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.metadata.Arrears;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes point updates: refuses them, recognises retries (R7), or stamps (R6) and logs them. */
public final class Updates {
    /** How long an update waits for its partition's new segment. A change of follower takes a few milliseconds. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private static final int MAX_PARKED = 20_000;

    /** An update that has been checked against the schema. */
    public record Checked(
            Request.Update request,
            RequestId id,
            int partition,
            RowUpdate change,
            boolean conditional,
            Caller caller,
            long rowKey) {
        /** @param change the request's body */
        public Checked(Request.Update request, RowUpdate change, int partitions, Caller caller) {
            this(
                    request,
                    RequestId.of(request, caller.account()),
                    Partitioning.of(change.table(), change.key(), partitions),
                    change,
                    change.isConditional(),
                    caller,
                    PendingRows.key(caller.account(), RowUpdate.rowHash(request.body())));
        }
    }

    private record Parked(Checked update, long deadlineNanos) {}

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
    private final KnownKeys keys;
    private final ChangeBudget changes;
    private List<Parked> parked = new ArrayList<>();
    private long parkedBytes;
    private long lastCut;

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
        this.context = context;
        this.state = context.state();
        this.lease = lease;
        this.replicas = replicas;
        this.logs = logs;
        this.groupCommit = groupCommit;
        context.every(MEMORY_PERIOD, this::followMemory);
        keys = new KnownKeys(context);
        verdicts = new Verdicts(replicas, keys);
        inbox = new UpdateInbox(context, groupCommit, this::takeCommitGroup);
    }

    /** Any thread. */
    public void submit(Checked update) {
        inbox.add(update);
    }

    private void takeCommitGroup(List<Checked> round) {
        prefetch(round);
        round.forEach(this::take);
    }

    /** An update follows a dozen references that miss the cache. In short loops, those of different updates overlap. */
    private void prefetch(List<Checked> round) {
        long sum = 0;
        for (Checked update : round)
            sum += update.request.body().length + logs.pending().load(update.id);
        for (Checked update : round) {
            OwnedLog log = logs.log(update.partition);
            if (log != null) sum += log.term;
        }
        for (Checked update : round) {
            Replica replica = replicas.serving(update.partition);
            if (replica == null) continue;
            IdempotencyTable idempotency = replica.idempotency();
            sum += idempotency.load(update.id.high(), update.id.low());
            if (update.request.born() == Request.Update.CALLER_KEY)
                sum += idempotency.fingerprints().load(update.id.fingerprint());
        }
        sink += sum;
    }

    private void take(Checked update) {
        if (tryNow(update)) return;
        if (parked.size() >= MAX_PARKED || parkedBytes >= context.tuning().pendingUpdateBytes()) {
            refuse(update, Refusal.UNAVAILABLE, recovering(update));
            return;
        }
        parked.add(new Parked(update, context.now() + PATIENCE.toNanos()));
        parkedBytes += update.request.body().length;
    }

    /** Answers what a commit has judged, tries the parked updates again, and refuses those that have waited too long. */
    public void reconcile() {
        verdicts.reconcile(state.wholeEpoch());
        if (parked.isEmpty()) return;
        List<Parked> waiting = parked;
        parked = new ArrayList<>();
        for (Parked one : waiting) {
            boolean answered = tryNow(one.update);
            if (!answered && context.now() < one.deadlineNanos) {
                parked.add(one);
                continue;
            }
            if (!answered) refuse(one.update, Refusal.UNAVAILABLE, recovering(one.update));
            parkedBytes -= one.update.request.body().length;
        }
        groupCommit.flush(0);
    }

    private static String recovering(Checked update) {
        return "partition " + update.partition + " is recovering";
    }

    /** Returns false if the update has to wait for its partition. */
    private boolean tryNow(Checked update) {
        OwnedLog log = logs.log(update.partition);
        Replica replica = replicas.serving(update.partition);
        if (!lease.held()) refuse(update, Refusal.UNAVAILABLE, "this node is cut off from the control majority");
        else if (log == null) refuse(update, Refusal.NOT_OWNER, "another node owns partition " + update.partition);
        else if (!log.takesUpdates() || replica == null) return false;
        else if (!answerRetry(update, replica)) append(update, log, replica);
        return true;
    }

    private boolean answerRetry(Checked update, Replica replica) {
        Request.Update request = update.request;
        if (request.born() == Request.Update.CALLER_KEY)
            return answerAsBefore(update, update.id, 0, replica)
                    || answerAsBefore(update, RequestId.asSent(request), 0, replica)
                    || refuseLateRetry(update, replica);
        long leastExpiry = request.birth() + lifetime(request);
        if (answerAsBefore(update, update.id, leastExpiry, replica)) return true;
        if (!lapsed(request.birth(), leastExpiry)) return false;
        String age = "is more than " + lifetime(request) + " epochs old";
        if (request.born() >= 0) update.caller.reply(new Reply.Unknown(request.id(), "the request id " + age));
        else
            refuse(
                    update,
                    Refusal.KEY_EXPIRED,
                    "this key " + age + "; read the row to see whether an earlier try was applied");
        return true;
    }

    private boolean refuseLateRetry(Checked update, Replica replica) {
        Optional<String> why = keys.whyExpired(update, replica.idempotency());
        why.ifPresent(message -> refuse(update, Refusal.KEY_EXPIRED, message));
        return why.isPresent();
    }

    private boolean answerAsBefore(Checked update, RequestId id, long leastExpiry, Replica replica) {
        Request.Update request = update.request;
        PendingUpdate pending = logs.pending().find(update.partition, id);
        if (pending != null) {
            if (Arrays.equals(pending.entry.body(), request.body())) await(update, pending, replica);
            else refuseReuse(update);
            return true;
        }
        IdempotencyTable.Answer first = replica.idempotency().find(id.high(), id.low(), leastExpiry);
        if (first == null) return false;
        // A made-up key ends with its epochs, however long the idempotency table keeps it.
        if (request.born() < Request.Update.CALLER_KEY && lapsed(first.stamp(), first.expires())) return false;
        if (!first.isFor(request.body(), state.job().catalog().tables().size())) refuseReuse(update);
        // Only a partial epoch's lineage has it, so no read would know to wait for it.
        else if (first.stamp() > state.wholeEpoch()) verdicts.await(update, first.stamp());
        else verdicts.tell(update, first, replica.idempotency(), state.wholeEpoch());
        return true;
    }

    private boolean lapsed(long from, long expires) {
        return state.uncounted().lapsed(from, expires, state.wholeEpoch());
    }

    private void await(Checked update, PendingUpdate pending, Replica replica) {
        if (update.conditional || logs.sums().mayOverflow(update.change, replica.rows()))
            verdicts.await(update, pending.entry.stamp());
        else pending.await(update.caller, update.request.id(), keys.sinceMillis(update, replica.idempotency()));
    }

    /** For how many epochs the request id is remembered. */
    private long lifetime(Request.Update request) {
        if (request.born() >= 0) return Limits.REQUEST_ID_EPOCHS;
        if (request.born() != Request.Update.CALLER_KEY) return Limits.DATED_KEY_EPOCHS;
        return context.tuning().keyEpochs(state.intervalNanos());
    }

    private void followMemory() {
        double pressure = context.host().memoryPressure();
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

    private void append(Checked update, OwnedLog log, Replica replica) {
        Rows rows = replica.rows();
        Request.Update request = update.request;
        long stamp = Math.max(lastCut + 1, state.nextEpoch());
        if (request.timed() && context.now() >= request.beforeNanos()) {
            update.caller.reply(new Reply.Clock(request.id(), context.now()));
        } else if (request.birth() > stamp + Limits.REQUEST_ID_EPOCHS) {
            refuse(
                    update,
                    Refusal.UNAVAILABLE,
                    "the request id names epoch " + request.birth() + ", which this node has not reached");
        } else if (logs.pending().weight() >= context.tuning().pendingUpdateBytes()) {
            refuse(update, Refusal.BUSY, "too many updates are waiting for an epoch");
        } else if (context.host().heapExhausted()) {
            // A delete frees no heap, and its request id takes some.
            refuse(
                    update,
                    Refusal.BUSY,
                    "this node's heap is full, so no update is taken until request ids have expired");
        } else if (!update.change.delete() && !room.takesUpdates()) {
            refuse(
                    update,
                    Refusal.BUSY,
                    "memory is at its limit, and the room for updates is used up, so only deletes are taken");
        } else if (!update.conditional && logs.sums().cannotCheck(update.change)) {
            refuse(
                    update,
                    Refusal.BUSY,
                    "large work is being applied in pieces, and until it ends nobody can tell whether this add's sum fits");
        } else if (!changes.take(update.change, rows)) {
            refuse(update, Refusal.BUSY, "the changes of earlier updates fill the next epoch");
        } else {
            long expires = Math.max(stamp, request.birth()) + lifetime(request);
            var entry = new LogEntry(
                    log.partition,
                    log.nextPosition++,
                    stamp,
                    update.id.high(),
                    update.id.low(),
                    expires,
                    update.caller.account(),
                    request.body(),
                    request.born() == Request.Update.CALLER_KEY
                            ? LogEntry.IdKind.CALLERS_KEY
                            : request.erases() ? LogEntry.IdKind.ERASURE : LogEntry.IdKind.MADE_UP);
            var pending = new PendingUpdate(entry);
            if (log.phase != OwnedLog.Phase.ACTIVE) pending.appendEarly(log.term);
            logs.add(pending, update.change, update.rowKey);
            await(update, pending, replica);
            groupCommit.add(log, pending);
        }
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

    /** Whether any update that has reached this node waits for an epoch. */
    public boolean anyPending() {
        return inbox.takeNow() || logs.pending().weight() > 0;
    }

    /** R6: the uncommitted updates that the epoch applies. From now on updates are stamped above it. */
    public Cut cut(long epoch, ShuffleBudget.Work work) {
        lastCut = epoch;
        changes.cut(work);
        logs.sums().cut(epoch, work);
        Arrears arrears = state.arrears();
        if (!arrears.any()) return logs.pending().upTo(epoch);
        return logs.pending().upTo(epoch, update -> !arrears.hasApplied(update.partition, update.entry.position()));
    }

    /**
     * Call when all rounds of an epoch have run here. Says whether it must give way: it has moved a field so far that an add
     * which was answered meanwhile may not fit. The epoch's retry applies that update before its events.
     */
    public boolean mustGoBefore(CommittedEpoch epoch) {
        SumRisks sums = logs.sums();
        sums.ran(epoch);
        if (!sums.anyFieldIsLarge()) return false;
        for (PendingUpdate update : logs.pending().promisedAfter(epoch.epoch())) {
            Replica replica = replicas.serving(update.partition);
            if (replica != null && sums.mayOverflow(RowUpdate.CODEC.decode(update.entry.body()), replica.rows())) {
                sums.gaveWay();
                return true;
            }
        }
        return false;
    }

    private static void refuseReuse(Checked update) {
        refuse(update, Refusal.ID_REUSED, "this request id was used for another update");
    }

    private static void refuse(Checked update, Refusal reason, String message) {
        update.caller.reply(new Reply.Refused(update.request.id(), reason, message));
    }
}
