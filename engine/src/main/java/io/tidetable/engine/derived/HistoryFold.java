package io.tidetable.engine.derived;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.derived.PastChange;
import java.util.Arrays;

/** Adds a change to its row's history, and drops the oldest ones. It drops several at a time, since that copies the rest. */
public final class HistoryFold implements KeyedFlow.Fold {
    public static final int MOST_CHANGES = 10_000;
    /** The declared sizes of the kept fields, together. */
    public static final int MOST_FIELD_BYTES = 32 << 10;

    public static final int MOST_CHANGE_BYTES = 3 * MOST_FIELD_BYTES;

    /** A row's newest changes are kept as far as they fit in this, and it holds up to a quarter more. */
    private static final int KEPT_BYTES = 512 << 10;

    /** The position of {@link PastChange#DROPPED_THROUGH} in a row. */
    static final int DROPPED_THROUGH = 0;

    private static final int SPARE_DIVISOR = 4;

    private final long keepMillis;
    private final int mostChanges;
    private final BytesField change;
    private final IntegerField droppedThrough;
    private final IntegerField count;
    private final BytesField changes;

    /** @param change the record's field with an encoded {@link PastChange} */
    public HistoryFold(Schema history, BytesField change, long keepMillis, int mostChanges) {
        this.keepMillis = keepMillis;
        this.mostChanges = mostChanges;
        this.change = change;
        droppedThrough = history.integer(PastChange.DROPPED_THROUGH);
        count = history.integer("count");
        changes = history.bytes(PastChange.CHANGES, KEPT_BYTES + KEPT_BYTES / 2);
    }

    @Override
    public void apply(Tuple record, Row row, Context context) {
        // This epoch has deleted the history, perhaps to be rid of a value that this change has.
        if (row.length(changes) == 0 && row.get(droppedThrough) >= context.timeMillis()) return;
        var editor = (RowEditor) row;
        editor.append(changes, record.get(change));
        row.add(count, 1);
        int length = row.length(changes);
        long oldest =
                PastChange.timeAt(Memory.read(editor.address(changes), Math.min(length, PastChange.HEAD_BYTES)), 0);
        if (row.get(count) > withSpare(mostChanges)
                || length > withSpare(KEPT_BYTES)
                || context.timeMillis() - oldest > withSpare(keepMillis)) trim(row, context.timeMillis() - keepMillis);
    }

    private void trim(Row row, long throughMillis) {
        byte[] all = row.get(changes);
        var in = new PackedReader(all, 0, all.length);
        // An expiry is dated by its deadline. So even the newest change may be too old, and older than the one before
        // it.
        while (row.get(count) > mostChanges
                || all.length - in.position() > KEPT_BYTES
                || (in.hasMore() && PastChange.timeAt(all, in.position()) <= throughMillis)) {
            row.set(droppedThrough, Math.max(row.get(droppedThrough), PastChange.timeAt(all, in.position())));
            row.add(count, -1);
            in.skip(in.length());
        }
        row.set(changes, Arrays.copyOfRange(all, in.position(), all.length));
    }

    private static long withSpare(long limit) {
        return limit + limit / SPARE_DIVISOR;
    }
}
