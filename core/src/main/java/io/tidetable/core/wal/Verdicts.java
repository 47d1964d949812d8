package io.tidetable.core.wal;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.Host;
import io.tidetable.wire.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Answers logged updates. Most are sure to apply, and are answered once they are on three disks. Whether a conditional update applies,
 * or one whose sum may not fit, is known only once its epoch has committed. That verdict is then in its partition's idempotency
 * table, where a retry finds it too.
 */
final class Verdicts {
    /** An epoch may judge thousands of updates, and other updates must not wait for all those answers. */
    private static final int PER_TASK = 128;

    private record Waiter(IncomingUpdate update, long stamp, long expires) {}

    private final Replicas replicas;
    private final KnownKeys keys;
    private final SumRisks sums;
    private final Acknowledgements acknowledgements;
    private final Host host;
    private final List<Waiter> waiters = new ArrayList<>();

    /** Their epochs have committed, or their partitions have moved. */
    private final Deque<Waiter> due = new ArrayDeque<>();

    // As of the last pass over the waiters.
    private long passedAt;
    private List<Replica> servingAtPass = List.of();
    private int leftByPass;

    Verdicts(Host host, Replicas replicas, KnownKeys keys, SumRisks sums, Acknowledgements acknowledgements) {
        this.host = host;
        this.keys = keys;
        this.replicas = replicas;
        this.sums = sums;
        this.acknowledgements = acknowledgements;
    }

    /** For an update that has been logged under that number, by this request or an earlier try, and has not committed. */
    void answerWhenSure(IncomingUpdate update, EpochUpdates stamped, int number, Replica replica) {
        FlatEntry entry = stamped.entry(number);
        if (update.conditional || sums.mayOverflow(update, replica.rows())) {
            await(update, stamped.stamp, entry.expires());
            return;
        }
        var saved = new Reply.Saved(
                update.request.id(),
                stamped.stamp,
                entry.position(),
                entry.expires() - stamped.stamp,
                keys.sinceMillis(update, replica, stamped.stamp));
        stamped.await(number, update.caller, saved);
    }

    /** Answers once the epoch of that stamp has committed. */
    void await(IncomingUpdate update, long stamp, long expires) {
        waiters.add(new Waiter(update.copy(), stamp, expires));
    }

    /** Call after the idempotency tables have taken in that epoch. */
    @SuppressWarnings("ReferenceEquality") // The list stays the same for as long as it holds.
    void reconcile(long committed) {
        // While epochs stand still, the callers that have gone are dropped whenever the list has doubled.
        if (committed == passedAt && replicas.serving() == servingAtPass && waiters.size() <= 2 * leftByPass) return;
        boolean idle = due.isEmpty();
        waiters.removeIf(waiter -> {
            if (waiter.update.caller.gone()) return true;
            return (waiter.stamp <= committed || replicas.serving(waiter.update.partition) == null) && due.add(waiter);
        });
        passedAt = committed;
        servingAtPass = replicas.serving();
        leftByPass = waiters.size();
        if (idle) answerDue();
    }

    private void answerDue() {
        for (int i = 0; i < PER_TASK && !due.isEmpty(); i++) answer(due.removeFirst());
        // A timer, unlike a task, lets the thread look at its sockets first.
        if (!due.isEmpty()) host.after(1, this::answerDue);
    }

    private void answer(Waiter waiter) {
        IncomingUpdate update = waiter.update;
        Replica replica = replicas.serving(update.partition);
        IdempotencyTable.Answer answer = replica == null || waiter.stamp > passedAt
                ? null
                : replica.idempotency().find(update.idHigh(), update.idLow, waiter.expires);
        // R7: once logged, it is never refused. If this node's log lost it, the id may since stand for another update.
        if (replica != null && answer != null && answer.bodyHash() == update.body.changeHash())
            tell(update, answer, replica.idempotency(), passedAt);
        else
            update.caller.reply(
                    new Reply.Unknown(update.request.id(), "the partition moved before the update was judged"));
    }

    /** Answers an update whose epoch has committed. */
    void tell(IncomingUpdate update, IdempotencyTable.Answer answer, IdempotencyTable idempotency, long committed) {
        long since = keys.sinceMillis(update, idempotency);
        long id = update.request.id();
        long remembered = answer.expires() - answer.stamp();
        acknowledgements.send(
                update.partition,
                update.caller,
                update.conditional || !answer.applied()
                        ? new Reply.Judged(
                                id, answer.applied(), committed, answer.stamp(), answer.position(), remembered, since)
                        : new Reply.Saved(id, answer.stamp(), answer.position(), remembered, since));
    }
}
