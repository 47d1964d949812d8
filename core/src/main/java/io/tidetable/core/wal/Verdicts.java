package io.tidetable.core.wal;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.replica.Replicas;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers conditional updates, and those whose sums may not fit. Whether one applies is known only once its epoch has committed, and is then in its
 * partition's idempotency table, where a retry finds it too.
 */
final class Verdicts {
    private record Waiter(Updates.Checked update, long stamp) {}

    private final Replicas replicas;
    private final KnownKeys keys;
    private final List<Waiter> waiters = new ArrayList<>();

    Verdicts(Replicas replicas, KnownKeys keys) {
        this.keys = keys;
        this.replicas = replicas;
    }

    /** For an update that has been logged with that stamp, by this request or an earlier try. */
    void await(Updates.Checked update, long stamp) {
        waiters.add(new Waiter(update, stamp));
    }

    /** Call after the ledgers have taken in that epoch. */
    void reconcile(long committed) {
        waiters.removeIf(waiter -> {
            if (waiter.update.caller().gone()) return true;
            Replica replica = replicas.serving(waiter.update.partition());
            if (replica != null && waiter.stamp > committed) return false;
            RequestId id = waiter.update.id();
            IdempotencyTable.Answer answer =
                    replica == null ? null : replica.idempotency().find(id.high(), id.low(), 0);
            Request.Update request = waiter.update.request();
            // R7: once logged, it is never refused. If this node's log lost it, the id may since stand for another
            // update.
            if (replica != null && answer != null && answer.bodyHash() == IdempotencyTable.bodyHash(request.body()))
                tell(waiter.update, answer, replica.idempotency(), committed);
            else
                waiter.update
                        .caller()
                        .reply(new Reply.Unknown(request.id(), "the partition moved before the update was judged"));
            return true;
        });
    }

    /** Answers an update whose epoch has committed. */
    void tell(Updates.Checked update, IdempotencyTable.Answer answer, IdempotencyTable idempotency, long committed) {
        long since = keys.sinceMillis(update, idempotency);
        long id = update.request().id();
        long remembered = answer.expires() - answer.stamp();
        if (update.conditional() || !answer.applied())
            update.caller()
                    .reply(new Reply.Judged(
                            id, answer.applied(), committed, answer.stamp(), answer.position(), remembered, since));
        else update.caller().reply(new Reply.Saved(id, answer.stamp(), answer.position(), remembered, since));
    }
}
