package io.tidetable.engine.derived;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.Changes;
import io.tidetable.api.Context;
import io.tidetable.api.Emitter;
import io.tidetable.api.Field;
import io.tidetable.api.IntegerField;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Tuple;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.derived.IndexRows;
import java.util.Arrays;

/** Turns a table's changes into the moves of keys from one value to another, and folds those into the {@link IndexRows}. */
public final class IndexFolds {
    public final BytesField value;

    private final BytesField key;
    private final BooleanField joins;
    private final IntegerField count;
    private final BytesField keys;
    private final BinaryField changedKey;
    private final Field before;
    private final Field after;

    public IndexFolds(Changes changes, Field indexed, Schema moves, Schema index) {
        changedKey = changes.key();
        before = changes.before(indexed);
        after = changes.after(indexed);
        value = moves.bytes("value", Limits.KEY_BYTES);
        key = moves.bytes("key", Limits.KEY_BYTES);
        joins = moves.bool("joins");
        count = index.integer(IndexRows.COUNT);
        keys = index.bytes(IndexRows.KEYS, IndexRows.MOST_KEY_BYTES);
    }

    /** A missing row has the field's default, which no index covers. */
    public void moves(Tuple change, Emitter out) {
        move(change, before, false, out);
        move(change, after, true, out);
    }

    private void move(Tuple change, Field field, boolean joining, Emitter out) {
        MutableTuple move = out.blank();
        if (field instanceof IntegerField number) move.set(value, IndexRows.keyOf(change.get(number)));
        else if (field instanceof BinaryField text && IndexRows.covers(change.length(text)))
            move.set(value, change, text);
        if (move.length(value) == 0) return;
        move.set(key, change, changedKey);
        move.set(joins, joining);
        out.emit(move);
    }

    public void fold(Tuple move, Row row, Context context) {
        boolean crowded = row.exists() && row.length(keys) == 0;
        row.add(count, move.get(joins) ? 1 : -1);
        if (row.get(count) <= 0) row.delete();
        else if (!move.get(joins)) remove(move.get(key), row);
        else if (!crowded) add(Packed.sized(move.get(key)), row);
    }

    private void add(byte[] entry, Row row) {
        if (row.get(count) > IndexRows.MOST_KEYS || row.length(keys) + entry.length > IndexRows.MOST_KEY_BYTES)
            row.set(keys, new byte[0]);
        else ((RowEditor) row).append(keys, entry);
    }

    private void remove(byte[] leaving, Row row) {
        byte[] all = row.get(keys);
        for (var in = new PackedReader(all, 0, all.length); in.hasMore(); ) {
            int start = in.position();
            if (!Arrays.equals(all, in.skip(in.length()), in.position(), leaving, 0, leaving.length)) continue;
            row.set(keys, Packed.concat(Arrays.copyOf(all, start), Arrays.copyOfRange(all, in.position(), all.length)));
            return;
        }
    }
}
