package io.tidetable.core.wal;

import io.tidetable.core.idempotency.Fingerprints;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Request;
import java.nio.charset.StandardCharsets;

/**
 * The identity under which an update is logged. A key that a caller chose belongs to its account, so the account is mixed
 * in: two services that both count from 1 would otherwise have each other's updates dropped as repeats. The mixing is
 * part of the stored format.
 */
public record RequestId(long high, long low) {
    public static RequestId of(Request.Update update, String account) {
        if (update.born() != Request.Update.CALLER_KEY) return asSent(update);
        byte[] name = account.getBytes(StandardCharsets.UTF_8);
        return new RequestId(update.requestHigh(), update.requestLow() ^ Partitioning.hash(name, 0, name.length));
    }

    public long fingerprint() {
        return Fingerprints.of(high, low);
    }

    /** Earlier releases logged callers' keys in this form too, and a retry may cross the upgrade. */
    static RequestId asSent(Request.Update update) {
        return new RequestId(update.requestHigh(), update.requestLow());
    }
}
