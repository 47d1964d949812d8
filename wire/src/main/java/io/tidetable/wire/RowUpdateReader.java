package io.tidetable.wire;

import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Reads an encoded {@link RowUpdate} in place, and is moved from one to the next. Bytes that are cut short throw a
 * {@link MalformedException}.
 *
 * <pre>
 * table:4 | length | key | delete:1 | count | edits
 * edit:     field:4 | add:1 | length | value
 * </pre>
 */
public final class RowUpdateReader {
    /** The codec reads no longer count. */
    private static final int MAX_COUNT_BITS = 35;

    private byte[] bytes = {};
    private int start;
    private int end;
    private int keyStart;
    private int keyEnd;
    private int edits;
    private int firstEdit;

    // The edit at which it stands. Its value ends at the cursor.
    private int cursor;
    private int editsLeft;
    private int editStart;
    private int valueStart;

    /** Moves to the update in that range, before its first edit. */
    public RowUpdateReader open(byte[] encoded, int from, int to) {
        bytes = encoded;
        start = cursor = from;
        end = to;
        skip(Integer.BYTES);
        keyStart = skip(count());
        keyEnd = skip(1);
        edits = count();
        firstEdit = cursor;
        return rewind();
    }

    public RowUpdateReader open(byte[] encoded) {
        return open(encoded, 0, encoded.length);
    }

    /** Goes back to before the first edit. */
    public RowUpdateReader rewind() {
        cursor = firstEdit;
        editsLeft = edits;
        return this;
    }

    /** Holds the key and the values. */
    public byte[] bytes() {
        return bytes;
    }

    /** Where the update lies among the {@link #bytes}. */
    public int start() {
        return start;
    }

    public int length() {
        return end - start;
    }

    public int table() {
        return (int) BigEndian.INTS.get(bytes, start);
    }

    public int keyStart() {
        return keyStart;
    }

    public int keyLength() {
        return keyEnd - keyStart;
    }

    public byte[] key() {
        return Arrays.copyOfRange(bytes, keyStart, keyEnd);
    }

    public long keyHash() {
        return Partitioning.hash(bytes, keyStart, keyLength());
    }

    /** A hash of what the update does to its row, whichever row that is. Part of the stored format. */
    public long changeHash() {
        return Partitioning.hash(bytes, keyEnd, end - keyEnd);
    }

    public boolean delete() {
        return bytes[keyEnd] != 0;
    }

    /** Moves to the next edit, if there is one. */
    public boolean nextEdit() {
        if (editsLeft == 0) return false;
        editsLeft--;
        editStart = skip(Integer.BYTES + 1);
        valueStart = skip(count());
        return true;
    }

    /** As {@link RowUpdate.Edit#isCondition}. */
    public boolean isCondition() {
        return field() < 0;
    }

    /** As {@link RowUpdate.Edit#subject}. */
    public int subject() {
        return RowUpdate.Edit.subjectOf(field());
    }

    /** That of a condition. */
    public Condition.Comparison comparison() {
        return RowUpdate.Edit.comparisonOf(field());
    }

    public boolean add() {
        return bytes[editStart + Integer.BYTES] != 0;
    }

    public int valueStart() {
        return valueStart;
    }

    public int valueLength() {
        return cursor - valueStart;
    }

    /** The value of an edit of an integer. */
    public long integer() {
        return Packed.unzigzag(new PackedReader(bytes, valueStart, cursor).varint());
    }

    public byte[] copy() {
        return Arrays.copyOfRange(bytes, start, end);
    }

    public RowUpdate decode() {
        return RowUpdate.CODEC.decode(copy());
    }

    /** As {@link RowUpdate#check}. */
    public void check(Catalog catalog) {
        RowUpdate.checkKey(catalog, table(), keyLength());
        Catalog.Table table = catalog.tables().get(table());
        if (table.kind() instanceof TableKind.Log) throw new MalformedException("only the job can write to an output");
        if (!delete() && TableKind.holdsPanes(table.name()))
            throw new MalformedException("only its window can change a row of '" + table.name() + "'");
        if (table.kind() instanceof TableKind.Derived derived && !(delete() && derived instanceof TableKind.History))
            throw new MalformedException("only the cluster can change a row of '" + table.name() + "'");
        List<WindowField> windowed = catalog.windowFields(table.name());
        List<Catalog.Field> fields = table.fields();
        BitSet named = edits > 1 ? new BitSet() : null;
        boolean changes = false;
        for (rewind(); nextEdit(); ) {
            if (subject() >= fields.size() || (isCondition() && add()))
                throw new MalformedException("unknown field number " + field());
            Catalog.Field field = fields.get(subject());
            if (isCondition() && comparison() != Condition.Comparison.EQUAL) {
                FieldChecks.ordered(field);
                FieldChecks.value(field, bytes, valueStart, cursor);
                continue;
            }
            // A field may be both tested and changed.
            int name = 2 * subject() + (isCondition() ? 1 : 0);
            if (named != null && named.get(name)) throw FieldChecks.invalid(field, "is named twice");
            if (named != null) named.set(name);
            changes |= !isCondition();
            for (WindowField owned : windowed)
                if (!isCondition() && owned.declared() && owned.name().equals(field.name()))
                    throw FieldChecks.invalid(
                            field, "is worked out by window '" + owned.window() + "', so an update cannot change it");
            if (add() && field.type() != FieldType.INTEGER && field.type() != FieldType.DOUBLE)
                throw FieldChecks.invalid(field, "is not a number, so nothing can be added to it");
            FieldChecks.value(field, bytes, valueStart, cursor);
            if (field.holdsList() && !isCondition()) FieldChecks.list(field, bytes, valueStart, cursor);
        }
        if (cursor < end) throw new MalformedException("bytes are left over after an update");
        if (delete() == changes)
            throw new MalformedException("an update either deletes the row or changes at least one field");
    }

    private int field() {
        return (int) BigEndian.INTS.get(bytes, editStart);
    }

    /** A varint that counts things of a byte or more that follow it. */
    private int count() {
        long count = 0;
        for (int shift = 0; shift < MAX_COUNT_BITS; shift += 7) {
            byte next = bytes[skip(1)];
            count |= (next & 0x7fL) << shift;
            if (next >= 0 && count <= end - cursor) return (int) count;
            if (next >= 0) break;
        }
        throw new MalformedException("a length runs past the end of its update");
    }

    /** Steps over bytes, and returns where they start. */
    private int skip(int count) {
        if (count > end - cursor) throw new MalformedException("an update is cut short");
        cursor += count;
        return cursor - count;
    }
}
