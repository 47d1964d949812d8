package io.tidetable.engine.store;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.ThreadBuffers;
import io.tidetable.engine.memory.Warmer;

/** The off-heap buffers of a thread that reads or restores rows. Nothing in them outlives the call that filled them. */
final class Scratch {
    final Buffer out = new Buffer();
    final Buffer row = new Buffer();
    final Warmer warmer = new Warmer(ProbeBatch.SIZE);
    final Buffer packed = new Buffer();
    final Buffer changes = new Buffer();

    /** A query's key prefix, and the values of its conditions. */
    final Buffer filter = new Buffer();

    final BatchRead batchRead = new BatchRead(this);

    /** Keeps loads that only warm the cache from being optimised away. */
    long sink;

    private final Longs entries = new Longs();

    private Scratch() {}

    /** An empty list for a {@link TableWalk}'s index entries. */
    Longs noEntries() {
        entries.truncate(0);
        return entries;
    }

    static Scratch emptied() {
        Scratch scratch = ThreadBuffers.ofThisThread(Scratch.class, Scratch::new);
        scratch.out.truncate(0);
        return scratch;
    }
}
