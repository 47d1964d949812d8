package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Gate;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.frame.AskedReads;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of many partitions. A point read follows six references, and each misses the cache. Here a loop takes one of
 * those steps for all the reads, so that their misses overlap, and the last loop finds everything in the cache.
 */
public final class BatchRead {
    private final Scratch scratch;

    // By turn: only those of a batch's reads that were directed to a partition have one.
    private final int[] reads = new int[AskedReads.CAPACITY];
    private final Partition[] partitions = new Partition[AskedReads.CAPACITY];
    private final @Nullable KeyIndex[] indexes = new KeyIndex[AskedReads.CAPACITY];
    private final long[] tickets = new long[AskedReads.CAPACITY];
    private final int[] heads = new int[AskedReads.CAPACITY];
    private final long[] places = new long[AskedReads.CAPACITY];
    private int count;

    BatchRead(Scratch scratch) {
        this.scratch = scratch;
    }

    public static void answer(Lookups batch, long epoch, long timeMillis) {
        Scratch.emptied().batchRead.run(batch, epoch, timeMillis);
    }

    private void run(Lookups batch, long epoch, long timeMillis) {
        findIndexes(batch);
        int entered = 0;
        try {
            for (; entered < count; entered++) {
                tickets[entered] = partitions[entered].gate.enterToRead();
                // A closed partition's memory may be gone.
                if (tickets[entered] == Gate.REFUSED) indexes[entered] = null;
            }
            loadSlots(batch);
            loadRows(batch);
            loadEarlierVersions(epoch);
            for (int i = 0; i < count; i++) if (tickets[i] != Gate.REFUSED) answer(batch, i, epoch, timeMillis);
        } finally {
            for (int i = 0; i < entered; i++) if (tickets[i] != Gate.REFUSED) partitions[i].gate.leave(tickets[i]);
        }
    }

    private void findIndexes(Lookups batch) {
        count = 0;
        for (int read = 0; read < batch.size(); read++) {
            if (!(batch.rows(read) instanceof Partition partition)) continue;
            reads[count] = read;
            partitions[count++] = partition;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            indexes[i] = partitions[i].index(batch.requests.table(reads[i]));
            sum += partitions[i].gate.earlierReadersLeft() ? 1 : 0;
        }
        scratch.sink += sum;
    }

    private void loadSlots(Lookups batch) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            KeyIndex index = indexes[i];
            if (index != null) sum += index.heap.places().length;
        }
        scratch.sink += sum;
        for (int i = 0; i < count; i++) {
            KeyIndex index = indexes[i];
            if (index != null)
                scratch.warmer.add(index.homeSlot((int) batch.hash(reads[i])), KeyIndex.USUAL_PROBE_BYTES);
        }
        scratch.warmer.load();
    }

    private void loadRows(Lookups batch) {
        for (int i = 0; i < count; i++) {
            KeyIndex index = indexes[i];
            heads[i] = index == null ? 0 : index.guess((int) batch.hash(reads[i]));
        }
        for (int i = 0; i < count; i++) {
            KeyIndex index = indexes[i];
            if (index != null) places[i] = index.heap.place(heads[i]);
        }
        for (int i = 0; i < count; i++)
            if (heads[i] != 0) scratch.warmer.add(RowHeap.address(places[i], heads[i]), RowHeap.capacityIn(places[i]));
        scratch.warmer.load();
    }

    /** A busy row has mostly been changed by an epoch that has yet to commit. */
    private void loadEarlierVersions(long epoch) {
        for (int i = 0; i < count; i++) {
            KeyIndex index = indexes[i];
            if (index == null || heads[i] == 0) continue;
            long row = RowHeap.address(places[i], heads[i]);
            int earlier = Version.epoch(row) > epoch ? Chains.before(row) : 0;
            if (earlier != 0) scratch.warmer.add(index.heap.address(earlier), Memory.SLACK);
        }
        scratch.warmer.load();
    }

    /** As in {@link Partition#readAt}, the epoch must be held both before and after. */
    private void answer(Lookups batch, int turn, long epoch, long timeMillis) {
        Partition partition = partitions[turn];
        if (!partition.holds(epoch)) return;
        int read = reads[turn];
        AskedReads asked = batch.requests;
        scratch.out.fill(asked.bytes(), asked.keyStart(read), asked.keyLength(read));
        Buffer row;
        try {
            row = PointReads.find(
                    partition,
                    asked.table(read),
                    (int) batch.hash(read),
                    asked.fields(read),
                    scratch,
                    epoch,
                    timeMillis);
        } catch (Rows.ColdException _) {
            return;
        }
        int size = row == null ? 0 : row.size();
        if (partition.holds(epoch) && batch.answer(read, row != null, size) && row != null)
            Memory.read(row.start(), batch.replies.bytes(), batch.replies.end() - size, size);
    }
}
