package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.tuple.FieldLoop;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Projection;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's fields lie in a {@link Version}: a fixed part in catalog order, then a tail with the bytes of strings
 * and bytes fields, whose lengths are in the fixed part. Fields are only appended, so an older row is a prefix.
 */
public final class RowLayout {
    /** Room kept for each short string, so that setting one seldom moves a row to another size class. */
    private static final int SHORT_VALUE_BYTES = 16;

    private static final int MAX_LEADING_BYTES = 192;

    public final Shape shape;
    public final int count;
    final int fixedBytes;
    final int leastTailBytes;

    /** The offset of the field whose bytes end the tail, or -1. */
    public final int lastTailField;

    /** The offset of the field whose bytes start the tail, or the highest int. */
    public final int firstTailField;

    /** The size of the fields at the start that lie within {@link #MAX_LEADING_BYTES}. */
    public final int leadingBytes;

    private final int[] offsets;
    private final int[] lengthOffsets;
    private final int[] integerOffsets;
    private final @Nullable FieldLoop[] packings;

    public RowLayout(Catalog.Table table) {
        shape = new Shape(table.name(), table.fields());
        count = shape.width();
        offsets = new int[count + 1];
        for (int i = 0; i < count; i++) offsets[i + 1] = offsets[i] + width(shape.field(i));
        fixedBytes = offsets[count];
        leadingBytes = Arrays.stream(offsets)
                .filter(offset -> offset <= MAX_LEADING_BYTES)
                .max()
                .orElseThrow();
        integerOffsets = IntStream.range(0, count)
                .filter(position -> shape.type(position) == FieldType.INTEGER)
                .map(this::offset)
                .toArray();
        packings = new FieldLoop[count + 1];
        int[] inTail = IntStream.range(0, count).filter(this::isInTail).toArray();
        lengthOffsets = IntStream.concat(Arrays.stream(inTail).map(this::offset), IntStream.of(Integer.MAX_VALUE))
                .toArray();
        firstTailField = lengthOffsets[0];
        lastTailField = inTail.length == 0 ? -1 : offset(inTail[inTail.length - 1]);
        leastTailBytes = Arrays.stream(inTail)
                .map(i -> Math.min(shape.field(i).size(), SHORT_VALUE_BYTES))
                .sum();
    }

    /** Also the size of the fixed part of a row with that many fields. */
    public int offset(int position) {
        return offsets[position];
    }

    /** The position of the field that starts at that offset. */
    public int positionAt(int offset) {
        return Arrays.binarySearch(offsets, offset);
    }

    /** The caller must not change the array. */
    public int[] integerOffsets() {
        return integerOffsets;
    }

    public boolean isInTail(int position) {
        return shape.type(position) == FieldType.STRING || shape.type(position) == FieldType.BYTES;
    }

    /** The tail bytes of all fields that lie before that offset. */
    public int tailBytesBefore(long fields, int offset) {
        int bytes = 0;
        // Ended by a sentinel: the compiler wraps a counted loop in more than these few turns cost.
        for (int i = 0, at; (at = lengthOffsets[i]) < offset; i++) bytes += Memory.getInt(fields + at);
        return bytes;
    }

    /** The bytes of a slot that a live version needs. */
    public int versionBytes(long row) {
        int form = Version.form(row);
        int fixed = offsets[Version.fieldCount(form)];
        return Version.fieldsOffset(form) + fixed + tailBytesBefore(row + Version.fieldsOffset(form), fixed);
    }

    /** Fills a buffer with the row's {@link Packed} form. Defaults at the end are left out, so it does not show the layout. */
    public Buffer pack(long row, Buffer out) {
        int form = Version.form(row);
        long fields = row + Version.fieldsOffset(form);
        int given = Version.fieldCount(form);
        int fixed = offsets[given];
        int mostBytes = fixed + tailBytesBefore(fields, fixed) + given * Varints.MAX_BYTES + Memory.SLACK;
        out.truncate(0);
        long to = out.reserve(mostBytes + Long.BYTES);
        Memory.putLong(to + mostBytes, fields + fixed);
        long end = packing(given).run(to, fields, to + mostBytes);
        for (int i = given - 1; i >= 0 && Memory.isZero(fields + offsets[i], offsets[i + 1] - offsets[i]); i--)
            end -= shape.type(i) == FieldType.DOUBLE ? Double.BYTES : 1;
        out.endAt(end);
        return out;
    }

    /** The same, for the chosen fields alone. The bytes of the other fields are not touched. */
    public Buffer pack(long row, Projection chosen, Buffer out) {
        return chosen.isAll() ? pack(row, out) : RowPacking.chosen(this, row, chosen, out);
    }

    /** Made on first use. A race only makes one twice. */
    private FieldLoop packing(int fields) {
        FieldLoop loop = packings[fields];
        if (loop == null) packings[fields] = loop = RowPacking.of(this, fields);
        return loop;
    }

    public static int width(Catalog.Field field) {
        return switch (field.type()) {
            case INTEGER, DOUBLE -> Long.BYTES;
            case BOOLEAN -> 1;
            case CHOICE, STRING, BYTES -> Integer.BYTES;
            case FLOATS -> field.size() * Float.BYTES;
        };
    }

    /** The form of a new version with all these fields, that deadline and room for that long a tail, but for its key's length. */
    public int form(long deadline, int tailRoom) {
        return count << Version.FIELDS_SHIFT
                | (deadline == Long.MAX_VALUE ? 0 : Version.MARKED)
                | (fixedBytes + tailRoom < Changes.MIN_ROW_BYTES ? 0 : Version.HAS_CHANGES);
    }

    /** What a new version of that form needs, with room for at least that long a tail. */
    public int slotBytes(int form, int tailRoom) {
        return Version.fieldsOffset(form) + fixedBytes + Math.max(tailRoom, leastTailBytes);
    }
}
