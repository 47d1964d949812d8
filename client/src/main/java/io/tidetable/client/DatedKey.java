package io.tidetable.client;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An idempotency key that was made up for a caller who gave none. It names its cluster and the epoch of its birth, so once
 * the cluster has forgotten it, a repeat is refused instead of applied again. Its text is
 * {@code tt1.CLUSTER.BIRTH.RANDOM}.
 *
 * @param cluster the id of the job that made it. Each job of a cluster has its own.
 * @param random a UUID of version 7, whose time dates the key in the cluster's other jobs
 */
public record DatedKey(long cluster, long birth, UUID random) {
    private static final String PREFIX = "tt1.";
    private static final Pattern TEXT =
            Pattern.compile("tt1\\.([0-9a-f]{16})\\.([0-9]{1,15})\\.([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})");

    /** Empty for a key of the caller's own. */
    static Optional<DatedKey> parse(byte[] key) {
        String text = new String(key, StandardCharsets.ISO_8859_1);
        if (!text.startsWith(PREFIX)) return Optional.empty();
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) return Optional.empty();
        return Optional.of(new DatedKey(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                UUID.fromString(parts.group(3))));
    }

    /** Empty for a key that 0.7.0 or an earlier release made. */
    Optional<Long> millis() {
        return TimedKey.millisOf(random.toString().getBytes(StandardCharsets.ISO_8859_1));
    }

    /** The text for {@link Update#withKey(String)}. */
    @Override
    public String toString() {
        return PREFIX + HexFormat.of().toHexDigits(cluster) + "." + birth + "." + random;
    }
}
