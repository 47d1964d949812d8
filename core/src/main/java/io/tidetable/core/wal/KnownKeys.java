package io.tidetable.core.wal;

import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.member.Context;
import io.tidetable.core.replica.Replica;
import io.tidetable.wire.Request;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** R7: decides whether a caller's key that has no answer in the idempotency table is new, or must be refused as a late retry. */
final class KnownKeys {
    private static final String ADVICE = "; read the row to see whether an earlier try was applied";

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
    Optional<String> whyExpired(IncomingUpdate update, IdempotencyTable idempotency) {
        Fingerprints fingerprints = idempotency.fingerprints();
        if (fingerprints.contains(fingerprint(update)))
            return Optional.of("this key was used for this row before, and its answer has expired" + ADVICE);
        long madeMillis = update.request.keyMillis();
        if (madeMillis == 0 || madeMillis > IdempotencyTable.answersSinceMillis(context)) return Optional.empty();
        long since = idempotency.fingerprintsSinceMillis(update.body, context);
        if (madeMillis > since) return Optional.empty();
        return Optional.of("this key was made at %s, and keys are known only since %s%s"
                .formatted(
                        time(madeMillis), time(Math.min(since, IdempotencyTable.answersSinceMillis(context))), ADVICE));
    }

    /**
     * Empty unless the key is dated so far ahead that it would still seem new after its fingerprint had gone. Batch time stands
     * still in an idle cluster and may lag after an outage, so this node's clock counts too.
     */
    Optional<String> whyTooEarly(IncomingUpdate update) {
        long madeMillis = update.request.keyMillis();
        if (madeMillis == 0 || madeMillis > Request.Update.LATEST_KEY_MILLIS) return Optional.empty();
        long nowMillis =
                Math.max(context.state().committedMillis(), context.host().wallMillis());
        long leadMillis = IdempotencyTable.clockLeadMillis(context);
        if (madeMillis <= nowMillis + leadMillis) return Optional.empty();
        return Optional.of(
                "this key is dated over %d ms ahead of the cluster's time, %s, so a late retry could not be recognised; set the sender's clock right, and make a new key"
                        .formatted(leadMillis, time(nowMillis)));
    }

    static long fingerprint(IncomingUpdate update) {
        return Fingerprints.of(update.idHigh(), update.idLow);
    }

    private static Instant time(long millis) {
        return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS);
    }
}
