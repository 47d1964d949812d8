package io.tidetable.core.spi.engine;

import io.tidetable.wire.Partitioning;
import io.tidetable.wire.frame.AskedReads;
import io.tidetable.wire.frame.RowSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A batch of point reads on its way from a network thread to the rows and back. The thread adds requests, the protocol
 * says which partition's rows may answer each, and the engine adds the replies, in order. Any step may leave a read
 * unanswered, which is then handled as a request of its own. For one thread, which uses it again and again.
 */
public final class Lookups {
    public final AskedReads requests;
    public final RowSink replies;

    private final @Nullable Rows[] rows = new Rows[AskedReads.CAPACITY];
    private final long[] hashes = new long[AskedReads.CAPACITY];
    private final int[] replyEnds = new int[AskedReads.CAPACITY];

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
        return rows[read];
    }

    public long hash(int read) {
        return hashes[read];
    }

    /** As {@link RowSink#add}. */
    public boolean answer(int read, boolean found, int rowBytes) {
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
    }

    /** Forgets what was found. Call it before the requests change. */
    public void clear() {
        Arrays.fill(rows, 0, size(), null);
        forgetReplies();
    }
}
