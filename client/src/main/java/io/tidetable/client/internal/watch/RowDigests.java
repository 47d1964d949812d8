package io.tidetable.client.internal.watch;

import io.tidetable.client.RowSet;
import io.tidetable.wire.Catalog;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which of a watch's rows have changed. It keeps digests, since rows may be large, and users choose their bytes. */
final class RowDigests {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(RowDigests::sha256);

    /** A missing row has no digest. A deploy may change a row's fields and not its bytes. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Seen(List<Catalog.Field> fields, byte @Nullable [] digest) {
        boolean isSameAs(@Nullable Seen other) {
            return other != null
                    && Arrays.equals(digest, other.digest)
                    && (digest == null || fields.equals(other.fields));
        }
    }

    private final @Nullable Seen[] last;

    RowDigests(int rows) {
        last = new Seen[rows];
    }

    /** The places that differ from the last call's, which are all at first. */
    List<Integer> takeChanges(RowSet rows) {
        List<Integer> changed = new ArrayList<>();
        for (int place = 0; place < last.length; place++) {
            var now = new Seen(rows.schema(place).fields(), rows.found(place) ? digest(rows, place) : null);
            if (!now.isSameAs(last[place])) changed.add(place);
            last[place] = now;
        }
        return changed;
    }

    /** That place then counts as changed at the next call. */
    void forget(int place) {
        last[place] = null;
    }

    /** A default is packed as a zero byte, and some reads leave out the defaults at a row's end. So zeros at the end do not count. */
    private static byte[] digest(RowSet rows, int place) {
        int end = rows.end(place);
        while (end > rows.start(place) && rows.bytes()[end - 1] == 0) end--;
        MessageDigest sha = SHA_256.get();
        sha.update(rows.bytes(), rows.start(place), end - rows.start(place));
        return sha.digest();
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
