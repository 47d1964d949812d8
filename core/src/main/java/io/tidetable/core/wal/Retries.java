package io.tidetable.core.wal;

import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.idempotency.RestoredKeys;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.replica.Replica;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.UpdateFrame;
import java.util.Arrays;
import java.util.Optional;

/** R7: answers an update whose request id has been logged before, or is too old for anyone to tell. */
final class Retries {
    private final Context context;
    private final ClusterState state;
    private final PendingUpdates pending;
    private final KnownKeys keys;
    private final Verdicts verdicts;
    private final RecentIds recent = new RecentIds();

    Retries(Context context, PendingUpdates pending, KnownKeys keys, Verdicts verdicts) {
        this.context = context;
        this.pending = pending;
        this.keys = keys;
        this.verdicts = verdicts;
        state = context.state();
    }

    /** Returns false if the update is new, and has not been answered. */
    boolean answer(IncomingUpdate update, OwnedLog log, Replica replica) {
        UpdateFrame request = update.request;
        if (request.hasCallersKey())
            return answerAsBefore(update, update.idLow, replica)
                    // Earlier releases logged callers' keys as they were sent, and a retry may cross the upgrade.
                    || answerAsBefore(update, request.requestLow(), replica)
                    || refuse(update, Refusal.KEY_EXPIRED, keys.whyExpired(update, replica));
        if (!isFirstTry(update, log) && answerAsBefore(update, update.idLow, replica)) return true;
        if (!lapsed(request.birth(), request.birth() + lifetime(request))) return false;
        String age = "is more than " + lifetime(request) + " epochs old";
        if (request.born() >= 0) update.caller.reply(new Reply.Unknown(request.id(), "the request id " + age));
        else
            update.refuse(
                    Refusal.KEY_EXPIRED,
                    "this key " + age + "; read the row to see whether an earlier try was applied");
        return true;
    }

    /** Call with each update that this node logs. */
    void logged(IncomingUpdate update) {
        if (!update.request.hasCallersKey()) recent.add(update.request.birth(), update.idHash());
    }

    /** For how many intervals the request id is remembered. At most one epoch of each counts. */
    long lifetime(UpdateFrame request) {
        if (request.born() >= 0) return Limits.REQUEST_ID_EPOCHS;
        if (!request.hasCallersKey()) return Limits.DATED_KEY_EPOCHS;
        return context.tuning().keyEpochs(state.intervalNanos());
    }

    /** Brings what {@link #answer} looks at first into the cache. The caller must make some use of the result. */
    long load(IncomingUpdate update, Replica replica) {
        if (!update.request.hasCallersKey()) return recent.load(update.request.birth(), update.idHash());
        IdempotencyTable idempotency = replica.idempotency();
        return pending.load(update.idHash())
                + idempotency.load(KnownKeys.fingerprint(update))
                + idempotency.loadAnswer(Fingerprints.of(update.idHigh(), update.request.requestLow()));
    }

    /** True only if no node has logged the id. Each try of a restore's carrier has another birth, so those are always looked up. */
    private boolean isFirstTry(IncomingUpdate update, OwnedLog log) {
        long birth = update.request.birth();
        return birth > log.inheritedBirths
                && update.idHigh() != RestoredKeys.CARRIER
                && recent.surelyLacks(birth, update.idHash());
    }

    private static boolean refuse(IncomingUpdate update, Refusal reason, Optional<String> why) {
        why.ifPresent(message -> update.refuse(reason, message));
        return why.isPresent();
    }

    private boolean answerAsBefore(IncomingUpdate update, long idLow, Replica replica) {
        UpdateFrame request = update.request;
        for (EpochUpdates stamped : pending.stamps()) {
            int number = stamped.find(update.partition, update.idHigh(), idLow);
            if (number < 0) continue;
            if (stamped.entry(number).hasBody(request.bytes(), request.bodyStart(), request.bodyEnd()))
                verdicts.answerWhenSure(update, stamped, number, replica);
            else refuseReuse(update);
            return true;
        }
        IdempotencyTable.Answer first = request.hasCallersKey()
                ? replica.idempotency().findKey(update.idHigh(), idLow)
                : replica.idempotency().find(update.idHigh(), idLow, request.birth() + lifetime(request));
        if (first == null) return false;
        // A made-up key ends with its epochs, however long the idempotency table keeps it.
        if (request.born() < Request.Update.CALLER_KEY && lapsed(first.stamp(), first.expires())) return false;
        byte[] body = Arrays.copyOfRange(request.bytes(), request.bodyStart(), request.bodyEnd());
        if (!first.isFor(body, state.job().catalog().tables().size())) refuseReuse(update);
        // Only a partial epoch's lineage has it, so no read would know to wait for it.
        else if (first.stamp() > state.wholeEpoch()) verdicts.await(update, first.stamp(), first.expires());
        else verdicts.tell(update, first, replica.idempotency(), state.wholeEpoch());
        return true;
    }

    private boolean lapsed(long from, long expires) {
        return state.uncounted().lapsed(from, expires, state.wholeEpoch());
    }

    private static void refuseReuse(IncomingUpdate update) {
        update.refuse(Refusal.ID_REUSED, "this request id was used for another update");
    }
}
