package io.tidetable.engine.table;

import io.tidetable.engine.memory.Buffer;
import java.lang.invoke.VarHandle;

/** How readers follow a key's chain of versions while the writer changes its newest in place, with no lock between them. */
final class Chains {
    private Chains() {}

    /** Hands a key's newest version to an epoch that will change it, and sends readers on to the saved copy. */
    static void takeOver(long row, int saved, long epoch) {
        VarHandle.storeStoreFence();
        Version.setPrevious(row, saved);
        VarHandle.storeStoreFence();
        Version.setEpoch(row, epoch);
        VarHandle.storeStoreFence();
    }

    /** The version that was current at that epoch, or 0. A later epoch may take it over at any moment. */
    static int asOf(RowHeap heap, int head, long epoch) {
        int version = head;
        while (version != 0 && Version.epoch(heap.address(version)) > epoch) {
            VarHandle.acquireFence();
            version = Version.previous(heap.address(version));
        }
        return version;
    }

    /**
     * The address of that version where it cannot change, or 0. One that is still open to the writer is copied, and the
     * copy only counts if the writer had not stamped it by the end.
     */
    static long steadyAsOf(RowHeap heap, int head, long epoch, Buffer scratch) {
        for (int version = asOf(heap, head, epoch); version != 0; version = asOf(heap, version, epoch)) {
            long row = heap.address(version);
            if (Version.isSaved(row)) return row;
            scratch.truncate(0);
            scratch.add(row, heap.capacity(version));
            VarHandle.acquireFence();
            if (Version.epoch(row) <= epoch) return scratch.start();
        }
        return 0;
    }
}
