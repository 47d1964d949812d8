package io.tidetable.core.idempotency;

import io.tidetable.core.idempotency.IdempotencyTable.Applied;
import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.IdLife;
import io.tidetable.core.message.LogEntry;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.RowUpdateReader;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Request ids with their answers, as an {@link IdempotencyTable} and its checkpoints keep them: seven words each. */
final class IdEntries {
    static final int HIGH = 0;
    static final int LOW = 1;
    static final int BODY = 2;
    static final int STAMP = 3;
    static final int POSITION = 4;

    /** Its {@link IdLife}. */
    static final int LIFE = 5;
    /** Its {@link RowTag}. Checkpoints of 0.6.0 and earlier releases lack this word. */
    static final int TAG = 6;

    static final int WIDTH = 7;
    static final int PAGE_ENTRIES = 1 << 15;
    /** No id that a client made lives longer. */
    static final int SHORT_LIFE_EPOCHS = 2 * Limits.REQUEST_ID_EPOCHS;

    /**
     * In a checkpoint, an entry with this stamp is no id. Its first word is the batch time until which the ids behind it
     * stay. Checkpoints of earlier releases have none. The second word is 0, except in a checkpoint's
     * {@linkplain IdempotencyTable#opening first entry}.
     */
    static final long DATE = -1;

    private IdEntries() {}

    static Applied of(FlatEntries flat, long timeMillis, Catalog catalog) {
        var entry = new FlatEntry();
        var body = new RowUpdateReader();
        long[] out = new long[flat.size() * WIDTH];
        List<byte[]> restored = new ArrayList<>(0);
        List<Long> erased = new ArrayList<>(0);
        List<Long> erasedUndated = new ArrayList<>(0);
        boolean isRun = flat.size() <= PAGE_ENTRIES;
        long expires = 0;
        for (int i = 0, at = 0; i < flat.size(); i++) {
            out[at + BODY] = flat.open(i, entry).body(body).changeHash();
            out[at + HIGH] = entry.requestHigh();
            out[at + LOW] = entry.requestLow();
            out[at + STAMP] = entry.stamp();
            out[at + POSITION] = entry.position();
            // Batch time stands still in an idle cluster, so a key may only have seemed early.
            out[at + LIFE] = IdLife.earlySeconds(entry.life()) * 1000 > timeMillis ? entry.life() : entry.expires();
            out[at + TAG] = isCallersKey(entry) ? RowTag.of(body, catalog) : RowTag.NONE;
            if (entry.idKind() == LogEntry.IdKind.UNDATED_KEY) out[at + TAG] = RowTag.undated(out[at + TAG]);
            at += WIDTH;
            expires = Math.max(expires, entry.expires());
            isRun &= entry.idKind() == LogEntry.IdKind.MADE_UP && expires - out[STAMP] <= SHORT_LIFE_EPOCHS;
            if (entry.idKind() == LogEntry.IdKind.ERASURE) {
                RowTag.erasedWith(body, catalog).forEach(erased::add);
                RowTag.undatedErasedWith(body, catalog).forEach(erasedUndated::add);
            }
            if (entry.requestHigh() != RestoredKeys.CARRIER) continue;
            isRun = false;
            LongBuffer keys = keysOf(entry.decode(), restored);
            out = Arrays.copyOf(out, out.length + keys.limit());
            at += keys.get(out, at, keys.limit()).limit();
        }
        return new Applied(out, timeMillis, restored, erased, erasedUndated, isRun ? expires : 0);
    }

    static long expiresAt(long[] entries, int at) {
        return IdLife.expires(entries[at + LIFE], entries[at + STAMP]);
    }

    static IdempotencyTable.Answer answerAt(long[] entries, int at) {
        return new IdempotencyTable.Answer(
                entries[at + BODY], entries[at + STAMP], entries[at + POSITION], expiresAt(entries, at));
    }

    static byte[] dateEntry(long untilMillis, long unansweredMillis) {
        return ByteBuffer.allocate(WIDTH * Long.BYTES)
                .putLong(untilMillis)
                .putLong(unansweredMillis)
                .putLong(STAMP * Long.BYTES, DATE)
                .array();
    }

    private static LongBuffer keysOf(LogEntry carrier, List<byte[]> fingerprints) {
        LongBuffer keys = LongBuffer.allocate(RestoredKeys.most(carrier) * WIDTH);
        RestoredKeys.unpack(carrier, keys, fingerprints::add);
        return keys.flip();
    }

    private static boolean isCallersKey(FlatEntry entry) {
        return switch (entry.idKind()) {
            case CALLERS_KEY, UNDATED_KEY -> true;
            case MADE_UP, ERASURE -> false;
            case UNRECORDED -> mayBeCallersKey(entry.stamp(), entry.expires());
        };
    }

    /** For an id that 0.6.0 or an earlier release logged. Only its life tells it from one that a client made. */
    static boolean mayBeCallersKey(long stamp, long expires) {
        return expires - stamp != Limits.REQUEST_ID_EPOCHS;
    }
}
