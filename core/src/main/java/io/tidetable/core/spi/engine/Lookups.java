package io.tidetable.core.spi.engine;

import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.frame.AskedReads;
import io.tidetable.wire.frame.RowSink;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A batch of point reads on its way from a network thread to the rows and back. The thread adds requests, the protocol
 * says which partition's rows may answer each, and the engine adds the replies, in order. Any step may leave a read
 * unanswered, which is then handled as a request of its own. For one thread, which uses it again and again.
 */
public final class Lookups {
    public final AskedReads requests;
    public final RowSink replies;

    /** Not an array of {@link Rows}: the JVM checks each store into that against the object's class, so the misses would not overlap. */
    private final @Nullable Object[] rows = new Object[AskedReads.CAPACITY];

    private final long[] hashes = new long[AskedReads.CAPACITY];
    private final int[] replyEnds = new int[AskedReads.CAPACITY];

    /** By read, the row that it is {@linkplain #give given}. */
    private final Reply.@Nullable Row[] given = new Reply.Row[AskedReads.CAPACITY];

    /** A bit for each given read whose reply has yet to be added. */
    private long unwritten;

    public Lookups(AskedReads requests, RowSink replies) {
        this.requests = requests;
        this.replies = replies;
    }

    public int size() {
        return requests.size();
    }

    /** Works out the key's hash, which {@link #hash} gives from then on. */
    public long hashKey(int read) {
        hashes[read] = Partitioning.hash(requests.bytes(), requests.keyStart(read), requests.keyLength(read));
        return hashes[read];
    }

    /** Says which rows are to answer a read whose key has been hashed. */
    public void direct(int read, Rows partition) {
        rows[read] = partition;
    }

    /** Null unless the read has been directed to a partition. */
    public @Nullable Rows rows(int read) {
        return (Rows) rows[read];
    }

    public long hash(int read) {
        return hashes[read];
    }

    /** As {@link RowSink#add}. */
    public boolean answer(int read, boolean found, int rowBytes) {
        answerGivenBefore(read);
        return add(read, found, rowBytes);
    }

    /** Has a read answered, in its turn, by a row that is at hand. The row must be of the replies' epoch and catalog. */
    public void give(int read, Reply.Row row) {
        given[read] = row;
        unwritten |= 1L << read;
    }

    /** Call with {@link #size} once the engine has added its replies. */
    public void answerGivenBefore(int limit) {
        for (int read; (read = Long.numberOfTrailingZeros(unwritten)) < limit; unwritten &= unwritten - 1) {
            Reply.Row row = Objects.requireNonNull(given[read]);
            int length = row.row().length;
            if (add(read, row.found(), length))
                System.arraycopy(row.row(), 0, replies.bytes(), replies.end() - length, length);
        }
    }

    private boolean add(int read, boolean found, int rowBytes) {
        if (!replies.add(requests.id(read), found, rowBytes)) return false;
        replyEnds[read] = replies.end();
        return true;
    }

    /** Where the read's reply ends, or 0 if it has none. It starts where the reply before it ends. */
    public int replyEnd(int read) {
        return replyEnds[read];
    }

    public void forgetReplies() {
        Arrays.fill(replyEnds, 0, size(), 0);
        unwritten = 0;
    }

    /** Forgets what was found. Call it before the requests change. */
    public void clear() {
        Arrays.fill(rows, 0, size(), null);
        forgetReplies();
    }
}
