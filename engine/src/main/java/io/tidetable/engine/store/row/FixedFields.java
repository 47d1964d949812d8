package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.wire.Projection;
import java.lang.invoke.VarHandle;

/**
 * Reads some fields of a wide row where it lies, so that the read does not cost the whole row. The writer may be changing the row
 * meanwhile. So only fields of a fixed size qualify, and the result counts only if the writer had not stamped the row by the end.
 */
public final class FixedFields {
    private FixedFields() {}

    /**
     * Packs the chosen fields of a key's newest version. Returns false if the reader must go through {@link Chains#steadyAsOf}
     * instead, as for a row that is narrow, cold, too new or past its deadline.
     */
    public static boolean pack(RowLayout layout, long row, Projection chosen, long epoch, long timeMillis, Buffer out) {
        int form = Version.form(row);
        if (!Version.hasChanges(form) || Version.isStub(form) || Version.epoch(row) > epoch) return false;
        for (int field = chosen.next(0); field < Version.fieldCount(form); field = chosen.next(field + 1))
            if (layout.isInTail(field)) return false;
        VarHandle.acquireFence();
        if (!Version.isUnexpired(row, form, timeMillis)) return false;
        layout.pack(row, chosen, out);
        VarHandle.acquireFence();
        return Version.epoch(row) <= epoch;
    }
}
