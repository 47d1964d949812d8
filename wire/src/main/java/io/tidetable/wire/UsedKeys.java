package io.tidetable.wire;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import java.util.List;

/**
 * Idempotency keys that one partition remembers (R7), on their way into a backup or out of it. Backups store this form.
 *
 * @param keys those within their lifetime
 * @param fingerprints a {@code FingerprintPage}, or nothing
 */
public record UsedKeys(
        int partition, List<Key> keys, @Since(Format.V6) byte[] fingerprints) {
    public static final StoredCodec<UsedKeys> CODEC = StoredCodec.of(UsedKeys.class);

    /** In one request to restore them. */
    public static final int MOST = 10_000;

    public UsedKeys(int partition, List<Key> keys) {
        this(partition, keys, new byte[0]);
    }

    /**
     * A request id and its answer.
     *
     * @param millisLeft for how much longer it must be remembered
     * @param rowTag the hash of its row's key, or a small constant if the partition does not know that hash
     */
    public record Key(
            long high,
            long low,
            long bodyHash,
            boolean applied,
            long millisLeft,
            @Since(Format.V6) long rowTag) {
        public Key(long high, long low, long bodyHash, boolean applied, long millisLeft) {
            this(high, low, bodyHash, applied, millisLeft, 0);
        }
    }
}
