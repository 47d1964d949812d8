package io.tidetable.client;

import io.tidetable.wire.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row's name. Keys are bytes, which are copied; text keys are their UTF-8. */
public record RowKey(String table, byte[] key) {
    /** @throws RefusedException if the key is empty or too long */
    public RowKey {
        Objects.requireNonNull(table, "table");
        checkLength(key.length);
        key = key.clone();
    }

    /** @throws RefusedException if a key of that many bytes is empty or too long */
    public static void checkLength(int length) {
        if (length == 0 || length > Limits.KEY_BYTES)
            throw RefusedException.invalid("a key takes 1 to " + Limits.KEY_BYTES + " bytes, not " + length);
    }

    @Override
    public byte[] key() {
        return key.clone();
    }

    public static RowKey of(String table, String key) {
        return new RowKey(table, PackedWriter.utf8("a key", key));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey that && table.equals(that.table) && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
        return 31 * table.hashCode() + Arrays.hashCode(key);
    }

    @Override
    public String toString() {
        return table + ":" + new String(key, StandardCharsets.UTF_8);
    }
}
