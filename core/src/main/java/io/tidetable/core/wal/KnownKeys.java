package io.tidetable.core.wal;

import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.FingerprintPage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** R7: decides whether a caller's key that has no answer in the idempotency table is new, or must be refused as a late retry. */
final class KnownKeys {
    private static final String ADVICE = "; read the row to see whether an earlier try was applied";
    private static final String IF_NEW = " If this is a new update and no retry, send it under a new UUID of version 7";

    private final Context context;

    /** For each partition, a stamp and how far back its keys were known when that stamp was first given there. */
    private final long[] noted;

    KnownKeys(Context context) {
        this.context = context;
        noted = new long[2 * context.state().partitions()];
    }

    /** For a new update. One without a key of its own is told what held at the start of its epoch, which spares it the idempotency table. */
    long sinceMillis(IncomingUpdate update, Replica replica, long stamp) {
        if (update.request.born() < 0) return sinceMillis(update, replica.idempotency());
        int at = 2 * update.partition;
        if (noted[at] != stamp) noted[at + 1] = sinceMillis(update, replica.idempotency());
        noted[at] = stamp;
        return noted[at + 1];
    }

    /** How far back the keys of the update's row are known, or 0 if none has been forgotten. */
    long sinceMillis(IncomingUpdate update, IdempotencyTable idempotency) {
        return update.request.hasCallersKey()
                ? idempotency.knownSinceMillis(update.body, context)
                : idempotency.knownSinceMillis(context);
    }

    /** Empty if the update may be logged. */
    Optional<String> whyExpired(IncomingUpdate update, Replica replica) {
        IdempotencyTable idempotency = replica.idempotency();
        Fingerprints fingerprints = idempotency.fingerprints();
        if (fingerprints.contains(fingerprint(update)))
            return Optional.of("this key was used for this row before, and its answer has expired" + ADVICE);
        long madeMillis = update.request.keyMillis();
        // A key's time tells whether an erasure may have dropped it, unless 0.7.0 took the key, which kept no such
        // time.
        boolean timeTells = carriesTime(update) && !idempotency.hasLostUndatedKey(update.body, context);
        if (!timeTells && idempotency.mayHaveErased(fingerprint(update), update.body, context))
            return Optional.of("this key seems to have been used for this row before an erasure." + IF_NEW);
        if (!carriesTime(update)
                && idempotency.mayHaveForgottenErasedKey(update.body, context)
                && wouldMakeRow(update, replica))
            return Optional.of(
                    "this row seems to have been erased, and the keys of its updates have been forgotten, so this may be a retry."
                            + IF_NEW);
        if (madeMillis > Request.Update.LATEST_KEY_MILLIS
                && idempotency.fingerprints().knownSinceMillis() > 0)
            return Optional.of(
                    "this key reads as a ULID that is dated after 2100, so it cannot be told from a key that has been forgotten."
                            + IF_NEW);
        if (isFromFastClock(update) && idempotency.hasLostUndatedKey(update.body, context))
            return Optional.of(
                    ("this key is dated %s, ahead of the node's clock, and an erasure may have dropped such keys"
                                    + " from before the upgrade%s, and set the sender's clock right")
                            .formatted(time(madeMillis), ADVICE));
        if (madeMillis == 0 || madeMillis > idempotency.answersSinceMillis(context)) return Optional.empty();
        long since = idempotency.fingerprintsSinceMillis(update.body, context);
        if (madeMillis > since) return Optional.empty();
        return Optional.of("this key was made at %s, and keys are known only since %s%s"
                .formatted(time(madeMillis), time(Math.min(since, idempotency.answersSinceMillis(context))), ADVICE));
    }

    /** Rows share the mark of an erasure. One that exists has not been erased, or has been made anew. */
    private boolean wouldMakeRow(IncomingUpdate update, Replica replica) {
        if (update.body.delete()) return false;
        ClusterState state = context.state();
        try {
            return replica.rows()
                            .read(update.body.table(), update.body.key(), state.committed(), state.committedMillis())
                    == null;
        } catch (Rows.ColdException _) {
            return false;
        } catch (Rows.GoneException _) {
            return true;
        }
    }

    /** The date that the key's fingerprint must have if it is an early key, which would outlast its answer as a new key. Otherwise 0. */
    long earlySeconds(IncomingUpdate update) {
        if (!update.request.hasCallersKey() || !carriesTime(update)) return 0;
        long dateMillis = update.request.keyMillis() - IdempotencyTable.clockLeadMillis(context);
        return dateMillis > context.state().committedMillis() ? FingerprintPage.seconds(dateMillis) : 0;
    }

    private static boolean carriesTime(IncomingUpdate update) {
        long madeMillis = update.request.keyMillis();
        return madeMillis > 0 && madeMillis <= Request.Update.LATEST_KEY_MILLIS;
    }

    private boolean isFromFastClock(IncomingUpdate update) {
        long dateMillis = 1000 * earlySeconds(update);
        return dateMillis > 0 && dateMillis > context.host().wallMillis();
    }

    /**
     * For a node without room for more early keys. Returns whether it has refused the update.
     *
     * @param idle whether no update waits for an epoch here. Batch time then stands still, until this update brings an epoch about.
     */
    boolean refuseIfEarly(IncomingUpdate update, boolean idle) {
        boolean clockIsRight = !isFromFastClock(update);
        if (earlySeconds(update) == 0 || (clockIsRight && idle)) return false;
        update.refuse(
                clockIsRight ? Refusal.BUSY : Refusal.INVALID,
                "this key is dated %s, far ahead of the cluster's time, %s, and the memory for such keys is full; %s"
                        .formatted(
                                time(update.request.keyMillis()),
                                time(context.state().committedMillis()),
                                clockIsRight
                                        ? "run accept-clock"
                                        : "set the sender's clock right, and make a new key"));
        return true;
    }

    static long fingerprint(IncomingUpdate update) {
        return Fingerprints.of(update.idHigh(), update.idLow);
    }

    private static Instant time(long millis) {
        return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS);
    }
}
