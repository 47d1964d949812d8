package io.tidetable.engine.join;

import io.tidetable.api.BytesField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Table;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.join.KeptEntry;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The row in which a join keeps one key's records. They are {@link KeptEntry entries} in one field, which grows at its end. Each side's
 * entries are linked in the order of their times, so no step passes over those of the other side. Dropped entries stay until they are half of the field.
 *
 * <p>An entry's place is where it starts, plus one. A client may have written the row, so each place is checked.
 */
final class KeptRecords {
    static final int NONE = 0;

    /** For a key's records. With the dropped ones, they take up to twice as much. */
    static final int MOST_BYTES = 490_000;

    /** The places of a side's oldest and newest entry. */
    record Side(IntegerField oldest, IntegerField newest) {}

    final Side left;
    final Side right;

    private final IntegerField droppedBytes;
    private final BytesField records;

    KeptRecords(Table table) {
        left = new Side(table.integer("oldest_left"), table.integer("newest_left"));
        right = new Side(table.integer("oldest_right"), table.integer("newest_right"));
        droppedBytes = table.integer("dropped_bytes");
        records = table.bytes(KeptEntry.FIELD, 2 * MOST_BYTES);
    }

    int oldest(RowEditor row, Side side) {
        return Math.toIntExact(row.get(side.oldest));
    }

    int next(RowEditor row, int place) {
        int next = header(row, place).getInt(KeptEntry.NEXT);
        if (next != NONE && next <= place) throw damaged();
        return next;
    }

    long time(RowEditor row, int place) {
        return header(row, place).getLong(0);
    }

    boolean isMatched(RowEditor row, int place) {
        return header(row, place).get(KeptEntry.MATCHED) != 0;
    }

    void markMatched(RowEditor row, int place) {
        if (!isMatched(row, place)) row.setByte(records, place - 1 + KeptEntry.MATCHED, (byte) 1);
    }

    byte[] entry(RowEditor row, int place) {
        return read(row, place, size(row, place));
    }

    boolean isTurnedAway(RowEditor row, int place) {
        return header(row, place).get(KeptEntry.MATCHED) == KeptEntry.TURNED_AWAY;
    }

    /** Keeps the time of a right record that has become a dead letter. Of several in a row the last will do, so a full key has room. */
    void addTurnedAway(RowEditor row, long time) {
        int newest = Math.toIntExact(row.get(right.newest));
        if (newest != NONE && isTurnedAway(row, newest)) {
            byte[] later = ByteBuffer.allocate(Long.BYTES)
                    .putLong(Math.max(time, time(row, newest)))
                    .array();
            Memory.write(later, 0, row.edit(records, newest - 1, later.length, timeOf(later)), later.length);
            return;
        }
        if (row.length(records) + KeptEntry.VALUES > 2 * MOST_BYTES) rewrite(row);
        append(
                row,
                right,
                ByteBuffer.allocate(KeptEntry.VALUES)
                        .putLong(0, time)
                        .putInt(KeptEntry.LENGTH, KeptEntry.VALUES - KeptEntry.NEXT)
                        .put(KeptEntry.MATCHED, KeptEntry.TURNED_AWAY)
                        .array());
    }

    boolean hasRoom(RowEditor row, byte[] entry) {
        return row.length(records) - row.get(droppedBytes) + entry.length <= MOST_BYTES;
    }

    void add(RowEditor row, Side side, byte[] entry) {
        if (!hasRoom(row, entry))
            throw new MalformedException(
                    "the join keeps up to " + MOST_BYTES
                            + " bytes of records for one key: join by a more specific key, within less time, or map the records to fewer fields first");
        append(row, side, entry);
    }

    private void append(RowEditor row, Side side, byte[] entry) {
        int newest = Math.toIntExact(row.get(side.newest));
        boolean inOrder = newest == NONE || time(row, newest) <= timeOf(entry);
        int place = row.length(records) + 1;
        row.append(records, entry);
        if (newest == NONE) row.set(side.oldest, place);
        else link(row, newest, place);
        row.set(side.newest, place);
        if (!inOrder) rewrite(row); // Only a dead letter that is sent again comes out of turn.
    }

    /** Call {@link #tidy} after the last. */
    void dropOldest(RowEditor row, Side side) {
        int oldest = oldest(row, side);
        int next = next(row, oldest);
        row.add(droppedBytes, size(row, oldest));
        row.set(side.oldest, next);
        if (next == NONE) row.set(side.newest, NONE);
    }

    void tidy(RowEditor row) {
        if (oldest(row, left) == NONE && oldest(row, right) == NONE) row.delete();
        else if (2 * row.get(droppedBytes) >= row.length(records)) rewrite(row);
    }

    private void rewrite(RowEditor row) {
        var all = new ByteArrayOutputStream();
        for (Side side : List.of(left, right)) {
            List<byte[]> entries = new ArrayList<>();
            for (int place = oldest(row, side); place != NONE; place = next(row, place)) entries.add(entry(row, place));
            if (entries.isEmpty()) continue;
            entries.sort(Comparator.comparingLong(KeptRecords::timeOf));
            row.set(side.oldest, all.size() + 1);
            byte[] newest = entries.removeLast();
            for (byte[] entry : entries) all.writeBytes(linked(entry, all.size() + entry.length + 1));
            row.set(side.newest, all.size() + 1);
            all.writeBytes(linked(newest, NONE));
        }
        row.set(records, all.toByteArray());
        row.set(droppedBytes, 0);
    }

    private void link(RowEditor row, int earlier, int later) {
        byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(later).array();
        Memory.write(bytes, 0, row.edit(records, earlier - 1 + KeptEntry.NEXT, bytes.length, later), bytes.length);
    }

    private static byte[] linked(byte[] entry, int next) {
        return ByteBuffer.wrap(entry).putInt(KeptEntry.NEXT, next).array();
    }

    private static long timeOf(byte[] entry) {
        return ByteBuffer.wrap(entry).getLong(0);
    }

    private int size(RowEditor row, int place) {
        return KeptEntry.NEXT + header(row, place).getInt(KeptEntry.LENGTH);
    }

    private ByteBuffer header(RowEditor row, int place) {
        return ByteBuffer.wrap(read(row, place, KeptEntry.VALUES));
    }

    private byte[] read(RowEditor row, int place, int length) {
        if (place < 1 || length < KeptEntry.VALUES || length > row.length(records) - (place - 1)) throw damaged();
        return Memory.read(row.address(records) + place - 1, length);
    }

    private static MalformedException damaged() {
        return new MalformedException("something other than the join has written this key's row: delete the row");
    }
}
