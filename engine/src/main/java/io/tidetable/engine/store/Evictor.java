package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.spill.Stub;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the versions that go to the spill file, like the hand of a clock: it goes round the tables, and takes the rows that are among the
 * oldest. A second hand compacts the file, by writing the cold rows of wasteful extents anew. See journal/cold-rows.md.
 */
final class Evictor implements ColdRows {
    /** A round takes this share of the rows at least, or walking the keys would cost more than spilling them. */
    private static final double LEAST_SHARE = 1.0 / 16;

    /** What one call compacts beyond as much as it has spilled, and how many keys it may look at for each extent. */
    private static final int COMPACTED_EXTENTS = 2;

    private static final int KEYS_PER_EXTENT = 1 << 15;

    private final Store store;
    /** It only spreads the samples, and has a fixed seed so that a simulated run repeats. */
    private final SplittableRandom random = new SplittableRandom(0);

    private TableTour evicting = new TableTour(List.of());
    private TableTour compacting = new TableTour(List.of());
    private LongPredicate isWasteful = _ -> false;
    /** Made on first use, since most engines never spill. */
    private @Nullable SpillBatch batch;

    private long freedBytes;
    private volatile long spillableBytes;

    Evictor(Store store) {
        this.store = store;
    }

    @Override
    public Outcome spill(Order order) {
        if (order.bytes() > 0) store.partitions().forEach(Partition::freeAborted);
        long memoryBytes = store.memoryBytes();
        var ages = new RowAges(store, order);
        long lastingBytes = Math.max(0, Math.min(memoryBytes, store.memoryBytes()) - ages.spillableBytes());
        String failure = "";
        freedBytes = 0;
        try {
            if (order.bytes() > 0 && ages.unsparedBytes() > 0) evict(order, ages);
            if (order.bytes() == 0 && compacting.done() && usage().rows() > 0) tidy(order);
            compact(COMPACTED_EXTENTS + freedBytes / store.records.sizes.extentBytes());
            store.records.shorten();
        } catch (IOException e) {
            failure = String.valueOf(e.getMessage());
        }
        spillableBytes = Math.max(0, ages.spillableBytes() - freedBytes);
        return new Outcome(freedBytes, lastingBytes, !compacting.done(), failure);
    }

    @Override
    public void follow(Gauge gauge) {
        store.gauge = gauge;
    }

    /** As of the last call. Any thread. */
    long spillableBytes() {
        return spillableBytes;
    }

    @Override
    public Status.Spill usage() {
        return store.records.usage();
    }

    private SpillBatch batch() {
        if (batch == null) batch = new SpillBatch(store);
        return batch;
    }

    /** Ends the round that is under way, and makes one more at most. */
    private void evict(Order order, RowAges ages) throws IOException {
        SpillBatch batch = batch();
        long wanted = Math.max(order.bytes(), store.records.sizes.extentBytes());
        long oldUpTo = ages.epochCovering(Math.max(LEAST_SHARE, 1.5 * wanted / ages.unsparedBytes()), random);
        for (int rounds = 0; freedBytes < order.bytes(); ) {
            if (evicting.done() && rounds++ == 0) evicting = new TableTour(store.partitions());
            if (evicting.done()) break;
            if (order.spared().contains(evicting.partition())) evicting.skipPartition();
            else
                evicting.step(table -> table.stubs.spillableBytes() > 0, (partition, table, entries, first) -> {
                    if (first) partition.tidy(order.committed());
                    if (first && !addPinned(partition, table)) return 0;
                    long old = ages.lastAsOldAs(oldUpTo, partition);
                    long upTo = order.takesRecent() ? old : Math.min(old, partition.oldestHeld());
                    return addOld(partition, table, entries, upTo);
                });
            // The next round would meet the same rows again.
            if (batch.isFull() || evicting.done()) freedBytes += batch.write();
        }
    }

    /** Adds the versions that only a scan or a checkpoint still needs, and returns whether all fitted. Each is read once at most. */
    private boolean addPinned(Partition partition, int number) {
        VersionedTable table = partition.table(number);
        int timers = store.timerFields(number).length;
        for (Longs pinned : table.pinnedVersions()) {
            for (int place = 0; place < pinned.size(); place++) {
                int slot = (int) pinned.get(place);
                if (!table.stubs.isWorthSpilling(slot, timers)) continue;
                if (!batch().takes(partition.bytesToSpill(number, slot))) return false;
                batch().addPinned(partition, number, pinned, place);
            }
        }
        return true;
    }

    private long addOld(Partition partition, int number, Longs entries, long upToEpoch) {
        VersionedTable table = partition.table(number);
        int timers = store.timerFields(number).length;
        keepInOrder(
                entries,
                head -> table.stubs.isWorthSpilling(head, timers)
                        && Version.epoch(table.heap.address(head)) <= upToEpoch);
        for (int i = 0; i < entries.size(); i++) {
            int head = (int) entries.get(i);
            if (!batch().takes(partition.bytesToSpill(number, head))) return entries.get(i) >>> Integer.SIZE;
            batch().addNewest(partition, number, head);
        }
        return TableTour.DONE;
    }

    /** A standby without input runs no epoch, and would keep the records of its deleted rows. */
    private void tidy(Order order) {
        for (Partition partition : store.partitions())
            if (!order.spared().contains(partition)) partition.tidy(order.committed());
    }

    private void compact(long extents) throws IOException {
        if (compacting.done())
            store.records.toCompact().ifPresent(test -> {
                isWasteful = test;
                compacting = new TableTour(store.partitions());
            });
        for (; extents > 0 && !compacting.done(); extents--) {
            for (int keys = 0; keys < KEYS_PER_EXTENT && !compacting.done() && !batch().isFull(); ) {
                keys += compacting.step(table -> table.stubs.coldBytes() > 0, this::addWasteful);
                batch().readCold();
            }
            batch().write();
        }
    }

    private long addWasteful(Partition partition, int number, Longs entries, boolean unusedFirst) {
        VersionedTable table = partition.table(number);
        keepInOrder(entries, head -> {
            long row = table.heap.address(head);
            return Version.isStub(Version.form(row)) && isWasteful.test(row);
        });
        for (int i = 0; i < entries.size(); i++) {
            long stub = table.heap.address((int) entries.get(i));
            if (batch().mustRead() || !batch().takes(Stub.length(stub))) return entries.get(i) >>> Integer.SIZE;
            batch().addCold(partition, number, stub);
        }
        return TableTour.DONE;
    }

    /** Keeps the entries whose references pass, sorted by hash. Scans and checkpoints go in that order, and so find neighbours together. */
    private static void keepInOrder(Longs entries, IntPredicate test) {
        int kept = 0;
        for (int i = 0; i < entries.size(); i++)
            if (test.test((int) entries.get(i))) entries.set(kept++, entries.get(i) ^ Long.MIN_VALUE);
        entries.truncate(kept);
        entries.sort();
        for (int i = 0; i < kept; i++) entries.set(i, entries.get(i) ^ Long.MIN_VALUE);
    }
}
