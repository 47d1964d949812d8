package io.tidetable.core.idempotency;

import static io.tidetable.core.idempotency.IdEntries.HIGH;
import static io.tidetable.core.idempotency.IdEntries.LOW;
import static io.tidetable.core.idempotency.IdEntries.STAMP;
import static io.tidetable.core.idempotency.IdEntries.TAG;
import static io.tidetable.core.idempotency.IdEntries.WIDTH;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.function.Consumer;

/**
 * The request ids that one page had when the slice was taken, for a checkpoint or a backup to read beside the table's writer. They never
 * change, except that an erasure may change a tag. The page's memory stays until the slice is closed. Any thread.
 */
public final class IdSlice implements AutoCloseable {
    public record Entry(long high, long low, IdempotencyTable.Answer answer, long rowTag) {}

    private final IdPage page;
    private final int count;
    private final long firstStamp;
    private final long lastStamp;

    /** The batch time until which the ids stay at least. */
    private final long untilMillis;

    private boolean closed;

    IdSlice(IdPage page) {
        this.page = page;
        count = page.count;
        firstStamp = page.firstStamp;
        lastStamp = page.lastStamp;
        untilMillis = page.untilMillis;
        page.retain();
    }

    int count() {
        return count;
    }

    public long firstStamp() {
        return firstStamp;
    }

    public long lastStamp() {
        return lastStamp;
    }

    /** The real time for which the ids must stay, from that batch time on. */
    public long millisLeft(long timeMillis) {
        return (long) ((untilMillis - timeMillis) / IdempotencyTable.BATCH_TIME_PACE);
    }

    public void forEach(Consumer<Entry> visitor) {
        long[] entries = entries();
        for (int at = 0; at < count * WIDTH; at += WIDTH)
            visitor.accept(new Entry(
                    entries[at + HIGH], entries[at + LOW], IdEntries.answerAt(entries, at), entries[at + TAG]));
    }

    /** The entries that were applied after that committed epoch, behind a {@link IdEntries#DATE} if there are any. */
    public byte[] encode(long since) {
        long[] entries = entries();
        int later = 0;
        for (int at = 0; at < count * WIDTH; at += WIDTH) if (entries[at + STAMP] > since) later++;
        if (later == 0) return new byte[0];
        ByteBuffer encoded = ByteBuffer.allocate((later + 1) * WIDTH * Long.BYTES);
        LongBuffer out = encoded.put(IdEntries.dateEntry(untilMillis, 0)).asLongBuffer();
        for (int at = 0; at < count * WIDTH; at += WIDTH) if (entries[at + STAMP] > since) out.put(entries, at, WIDTH);
        return encoded.array();
    }

    synchronized long[] entries() {
        if (closed) throw new ClosedException();
        return page.read(count);
    }

    @Override
    public synchronized void close() {
        if (!closed) page.release();
        closed = true;
    }

    /** The slice was closed before it was read. */
    public static final class ClosedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
