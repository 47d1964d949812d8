package io.tidetable.engine.store;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.store.row.KeyIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Has a writer spill the rows that it has brought into memory, if memory is nearly full. The {@link Evictor} cannot enter a partition
 * whose writer is at work, and one epoch or load may touch more rows than memory holds. For one thread.
 */
public final class WriterSpill {
    private final Store store;
    private final List<RowDraft> drafts = new ArrayList<>();
    private final Longs heads = new Longs();

    /** The rows that the writer has finished with, each as | hash: 32 | table: 32 |. */
    private final Longs used = new Longs();

    /** The rows of the last fetch, which it may not have opened yet. */
    private final Longs fetched = new Longs();

    private long usedBytes;
    private long fetchedBytes;
    private long waitedNanos;

    public WriterSpill(Store store) {
        this.store = store;
    }

    /** Has the draft told whenever rows have moved. */
    void serve(RowDraft draft) {
        drafts.add(draft);
    }

    /** Notes that a row takes so much more memory, and returns whether {@link #relieve} has work to do. */
    boolean note(int table, int hash, int bytes, boolean loading) {
        used.add(KeyIndex.entry(hash, table));
        usedBytes += bytes;
        if (isDue() && !store.writersSpill(loading)) forgetUsed();
        return isDue();
    }

    /** As {@link Stubs#warm}. */
    int warm(VersionedTable rows, int table, int hash, int head, long epoch, boolean overwrites) {
        long start = System.nanoTime();
        useFetched();
        int whole = rows.stubs.warm(hash, head, epoch, overwrites, entry -> {
            fetched.add(KeyIndex.entry(KeyIndex.hash(entry), table));
            fetchedBytes += rows.heap.capacity((int) entry);
        });
        waitedNanos += System.nanoTime() - start;
        return whole;
    }

    /** Whether {@link #relieve} should come before the next row is opened. */
    boolean isDue() {
        return usedBytes >= store.records.sizes.extentBytes();
    }

    /** Call when the writer's work in a partition ends. Returns for how many nanoseconds it has waited for the disk. */
    public long leave(Partition partition, boolean loading) {
        useFetched();
        if (!used.isEmpty()) relieve(partition, loading);
        long waited = waitedNanos;
        waitedNanos = 0;
        return waited;
    }

    /** Spilling moves rows. So while any row is half written, as when a write needs a second row, it is put off until the next is opened. */
    void relieve(Partition partition, boolean loading) {
        for (RowDraft draft : drafts) if (draft.isHalfWritten()) return;
        if (store.writersSpill(loading)) {
            long start = System.nanoTime();
            spillUsed(partition);
            partition.packRows();
            drafts.forEach(RowDraft::distrustProbes);
            waitedNanos += System.nanoTime() - start;
        }
        forgetUsed();
    }

    private void forgetUsed() {
        used.truncate(0);
        usedBytes = 0;
    }

    private void useFetched() {
        while (!fetched.isEmpty()) used.add(fetched.removeLast());
        usedBytes += fetchedBytes;
        fetchedBytes = 0;
    }

    /** A batch that is not full is left to the next writer, since each write takes a whole extent. */
    private void spillUsed(Partition partition) {
        SpillBatch batch = store.takeSpillBatch();
        used.sort();
        try {
            for (int i = 0; i < used.size(); i++) {
                if ((i > 0 && used.get(i) == used.get(i - 1)) || add(partition, used.get(i), batch)) continue;
                batch.write();
                add(partition, used.get(i), batch);
            }
        } catch (IOException _) {
            // The rows stay in memory. The evictor meets the same failure, and reports it.
        }
        store.giveBack(batch);
    }

    /** Returns false if the batch is full. */
    private boolean add(Partition partition, long row, SpillBatch batch) {
        int number = (int) row;
        VersionedTable table = partition.table(number);
        heads.truncate(0);
        table.index.entriesOf(KeyIndex.hash(row), heads);
        while (!heads.isEmpty()) {
            int head = (int) heads.removeLast();
            if (!table.stubs.isWorthSpilling(head, store.timerFields(number).length)) continue;
            if (!batch.takes(partition.bytesToSpill(number, head))) return false;
            batch.addNewest(partition, number, head);
        }
        return true;
    }
}
