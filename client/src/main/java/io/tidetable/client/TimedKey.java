package io.tidetable.client;

import io.tidetable.wire.Request;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Idempotency keys that carry their time: a UUID of version 7, or a ULID. Both start with 48 bits of milliseconds. The cluster
 * refuses such a key if it is older than the keys that it knows, and remembers one that is dated ahead, so the key is never applied twice.
 */
public final class TimedKey {
    private static final int UUID_CHARS = 36;
    private static final int ULID_CHARS = 26;
    private static final int ULID_TIME_CHARS = 10;
    private static final String ULID_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final Pattern UUID_V7 =
            Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

    /** A key of hexadecimal digits alone is a hash or a number. No ULID from 2023 to 2038 looks like that. */
    private static final Pattern ULID = Pattern.compile("(?i)(?![0-9a-f]+$)[0-7][" + ULID_DIGITS + "]{25}");

    private TimedKey() {}

    /** A new UUID of version 7, for {@link Update#withKey(String)}. */
    public static String next() {
        UUID random = UUID.randomUUID();
        long high = System.currentTimeMillis() << 16 | 0x7000 | (random.getMostSignificantBits() & 0xfff);
        return new UUID(high, random.getLeastSignificantBits()).toString();
    }

    /** When the key was made, if it says so. */
    static Optional<Long> millisOf(byte[] key) {
        if (key.length != UUID_CHARS && key.length != ULID_CHARS) return Optional.empty();
        String text = new String(key, StandardCharsets.ISO_8859_1);
        long millis = 0;
        if (UUID_V7.matcher(text).matches()) {
            millis = HexFormat.fromHexDigitsToLong(text, 0, 8) << 16 | HexFormat.fromHexDigitsToLong(text, 9, 13);
            // Its version proves that this is a time, however wrong.
            millis = Math.min(millis, Request.Update.LATEST_KEY_MILLIS);
        } else if (ULID.matcher(text).matches()) {
            for (int at = 0; at < ULID_TIME_CHARS; at++)
                millis = millis << 5 | ULID_DIGITS.indexOf(Character.toUpperCase(text.charAt(at)));
        } else return Optional.empty();
        // A clock that was never set still dates its keys, and 0 stands for no time.
        return Optional.of(Math.max(1, millis));
    }
}
