package io.tidetable.engine.tuple;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.memory.Memory;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Runs one stage's merge on the entries of a {@link RecordStore}. */
public final class Merger {
    /** The slot of the key. */
    public final int key;

    /** Shows the record that is merged next. */
    public final Slots from;

    private final Slots into;
    private final RecordStore store;
    private final KeyedFlow.Merge merge;
    private final @Nullable BoundedMerge bounded;
    private final HeapBudget heap;
    private final int slotBytes;
    private final MemorySegment backup;
    private final long backupAddress;

    public Merger(RecordStore store, Shape shape, int key, KeyedFlow.Merge merge, HeapBudget heap) {
        this.heap = heap;
        this.store = store;
        this.key = key;
        this.merge = merge;
        bounded = merge instanceof BoundedMerge growing ? growing : null;
        from = new Slots(shape);
        into = new Slots(shape);
        slotBytes = shape.slotBytes();
        backup = Memory.allocate(slotBytes);
        backupAddress = backup.address();
    }

    /** Whether the record that is shown may be merged into that entry of its key. */
    public boolean fits(long entry) {
        return bounded == null || bounded.fits(into.point(RecordStore.slots(entry)), from);
    }

    /** The entry stays as it was if the merge throws. */
    public void mergeInto(long entry, long weight) {
        long slots = RecordStore.slots(entry);
        Slots sum = into.point(slots);
        Memory.appendWords(slots, backupAddress, slotBytes);
        try {
            merge.merge(sum, from);
            heap.failIfRefused();
            if (sum.ownsRuns() && !Slots.haveSameRun(from.slots() + key, slots + key))
                throw new IllegalStateException("a merge must not change the key");
        } catch (Throwable e) {
            Memory.copy(backupAddress, slots, slotBytes);
            sum.dropRuns();
            throw e;
        }
        RecordStore.addWeight(entry, weight);
        if (sum.ownsRuns()) store.keepRuns(sum, backupAddress);
    }
}
