package io.tidetable.core.wal;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers logged updates. Most are sure to apply, and are answered once they are on three disks. Whether a conditional update applies,
 * or one whose sum may not fit, is known only once its epoch has committed. That verdict is then in its partition's idempotency
 * table, where a retry finds it too.
 */
final class Verdicts {
    private record Waiter(IncomingUpdate update, long stamp, long expires) {}

    private final Replicas replicas;
    private final KnownKeys keys;
    private final SumRisks sums;
    private final Acknowledgements acknowledgements;
    private final List<Waiter> waiters = new ArrayList<>();

    Verdicts(Replicas replicas, KnownKeys keys, SumRisks sums, Acknowledgements acknowledgements) {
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
                acknowledgements.intervalsOf(entry.expires() - stamped.stamp),
                keys.sinceMillis(update, replica, stamped.stamp));
        stamped.await(number, update.caller, saved);
    }

    /** Answers once the epoch of that stamp has committed. */
    void await(IncomingUpdate update, long stamp, long expires) {
        waiters.add(new Waiter(update.copy(), stamp, expires));
    }

    /** Call after the idempotency tables have taken in that epoch. */
    void reconcile(long committed) {
        waiters.removeIf(waiter -> {
            IncomingUpdate update = waiter.update;
            if (update.caller.gone()) return true;
            Replica replica = replicas.serving(update.partition);
            if (replica != null && waiter.stamp > committed) return false;
            IdempotencyTable.Answer answer =
                    replica == null ? null : replica.idempotency().find(update.idHigh(), update.idLow, waiter.expires);
            // R7: once logged, it is never refused. If this node's log lost it, the id may since stand for another
            // update.
            if (replica != null && answer != null && answer.bodyHash() == update.body.changeHash())
                tell(update, answer, replica.idempotency(), committed);
            else
                update.caller.reply(
                        new Reply.Unknown(update.request.id(), "the partition moved before the update was judged"));
            return true;
        });
    }

    /** Answers an update whose epoch has committed. */
    void tell(IncomingUpdate update, IdempotencyTable.Answer answer, IdempotencyTable idempotency, long committed) {
        long since = keys.sinceMillis(update, idempotency);
        long id = update.request.id();
        long remembered = acknowledgements.intervalsOf(answer.expires() - answer.stamp());
        acknowledgements.send(
                update.partition,
                update.caller,
                update.conditional || !answer.applied()
                        ? new Reply.Judged(
                                id, answer.applied(), committed, answer.stamp(), answer.position(), remembered, since)
                        : new Reply.Saved(id, answer.stamp(), answer.position(), remembered, since));
    }
}
