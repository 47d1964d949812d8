package io.tidetable.core.spi.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Lineage and checkpoints on this node's disk. A failed write or sync restarts the incarnation. */
public interface ChunkStore {
    record Held(ChunkId id, int bytes) {}

    /** Lineage never waits behind checkpoints. All chunks of one call are of one kind. A chunk already held is replaced. */
    void put(List<ChunkBatch> batches, Runnable synced);

    /** The synced chunks of a partition, less those dropped or found damaged. See {@link Scrubber#hasVerifiedAll}. */
    List<Held> inventory(int partition);

    /** Gives those of the chunks that are held and intact, in the order asked. */
    void read(List<ChunkId> ids, Consumer<List<HistoryChunk>> then);

    /** Forgets synced chunks, and frees their space in time. Some may be back after a restart. */
    void drop(int partition, Predicate<ChunkId> unwanted);

    /** Runs the next step of some long work, after a time that suits the bytes of the last. */
    interface Pause {
        void after(long bytes, Runnable next);
    }

    /**
     * Removes from the disk, for good, the bytes of the dropped chunks that tell of this epoch or an earlier one. It waits
     * for the puts under way, whose callbacks may drop more. One purge at a time.
     */
    void purge(long epoch, Pause pause, Runnable done);

    long diskBytes();

    /** As of the last {@link #trySync} or {@link #tryRoom}, since asking a disk that hangs could block. */
    DiskSpace space();

    /** Overwrites and syncs one block of a scratch file. A failure ends nothing. It calls back on any thread. */
    void trySync(Consumer<Boolean> worked);

    /** The same with a new file of a few megabytes, which it then deletes. One try at a time. */
    void tryRoom(Consumer<Boolean> worked);
}
