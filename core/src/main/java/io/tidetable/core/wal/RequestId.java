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
        boolean isKey = update.born() == Request.Update.CALLER_KEY;
        return new RequestId(
                update.requestHigh(), isKey ? lowOfKey(update.requestLow(), account) : update.requestLow());
    }

    public long fingerprint() {
        return Fingerprints.of(high, low);
    }

    static long lowOfKey(long sentLow, String account) {
        byte[] name = account.getBytes(StandardCharsets.UTF_8);
        return sentLow ^ Partitioning.hash(name, 0, name.length);
    }

    static int hash(long high, long low) {
        return (int) (((high * 31 + low) * 0x9e3779b97f4a7c15L) >>> 32);
    }
}
