package io.tidetable.engine.derived;

import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.kind.TableKind;
import java.util.List;
import java.util.function.IntFunction;

/** A row without a history would pass for one that never changed, or never existed. So a deleted history leaves the time up to which it is gone. */
public final class DeletedHistories {
    private static final int NONE = -1;

    /** By the number of a history's table, that of its own table. */
    private final int[] owners;

    public DeletedHistories(List<String> tables) {
        owners = tables.stream()
                .mapToInt(name -> TableKind.of(name) instanceof TableKind.History history
                        ? tables.indexOf(history.table())
                        : NONE)
                .toArray();
    }

    /**
     * Call before the commit of an update that has deleted a row of that table, in replays too.
     *
     * @param keepsKey whether the time is left even if the history's own row is gone. An erasure must leave no key behind.
     */
    public void afterDeleting(
            int table, RowEditor row, long timeMillis, boolean keepsKey, IntFunction<RowEditor> editors) {
        if (table >= owners.length || owners[table] == NONE) return;
        RowEditor owner = editors.apply(owners[table]);
        owner.open(row.key());
        if (keepsKey || owner.exists()) row.setIntegerAt(HistoryFold.DROPPED_THROUGH, timeMillis);
        owner.commit();
    }
}
