package io.tidetable.engine.window;

import io.tidetable.api.BytesField;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.RowEditor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * A view of what one field has of all the steps that its window covers. It lies in a row, and a new cell changes it in place, so that
 * the field's value costs no pass over the panes. Each {@link Aggregate} has its own form. A row has these for its fields, one after another:
 *
 * <pre>| the field's tag: 4 | size: 4 | that many bytes |</pre>
 *
 * Under the revised rules, one more entry follows. It has the tag {@link #MARKS}, and the {@link Column#mark} of each field.
 */
final class Summary {
    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int MARKS = -1;

    @SuppressWarnings("NullAway.Init") // Set by open.
    private RowEditor row;

    @SuppressWarnings("NullAway.Init")
    private BytesField field;

    private int start;
    private int size;
    private long address;

    static void write(Buffer out, Column column, Aggregate total) {
        int header = out.size();
        out.addLong(0);
        total.summarize(out);
        Memory.putInt(out.start() + header, column.tag());
        Memory.putInt(out.start() + header + Integer.BYTES, out.size() - header - HEADER_BYTES);
    }

    /** The entry by which an import knows what the row's cells mean. */
    static byte[] marks(Columns columns, Steps steps) {
        int size = columns.all.length * Integer.BYTES;
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + size).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(MARKS).putInt(size);
        for (Column column : columns.all) out.putInt(column.mark(steps));
        return out.array();
    }

    /** Adds that many zeros, and returns their address. */
    static long blank(Buffer out, int bytes) {
        long at = out.reserve(bytes);
        Memory.zero(at, bytes);
        out.endAt(at + bytes);
        return at;
    }

    /** Moves to a field's summary. Returns false if the row has none, as when a deploy has added the field. */
    boolean open(RowEditor next, BytesField summaries, Column column) {
        row = next;
        field = summaries;
        long first = row.address(field);
        int length = row.length(field);
        for (start = HEADER_BYTES; start <= length; start += size + HEADER_BYTES) {
            address = first + start;
            size = Objects.checkIndex(Memory.getInt(address - Integer.BYTES), length - start + 1);
            if (Memory.getInt(address - HEADER_BYTES) == column.tag()) return true;
        }
        return false;
    }

    int size() {
        return size;
    }

    long getLong(int at) {
        return Memory.getLong(address + Objects.checkFromIndexSize(at, Long.BYTES, size));
    }

    int getInt(int at) {
        return Memory.getInt(address + Objects.checkFromIndexSize(at, Integer.BYTES, size));
    }

    void putLong(int at, long value) {
        Memory.putLong(edit(at, Long.BYTES, value), value);
    }

    void putInt(int at, int value) {
        Memory.putInt(edit(at, Integer.BYTES, value), value);
    }

    /** Moves the bytes from there to the end up by a word, and writes that word. */
    void insertLong(int at, int end, long value) {
        long to = edit(at, end - at + Long.BYTES, value);
        Memory.copy(to, to + Long.BYTES, end - at);
        Memory.putLong(to, value);
    }

    /** The first write may move the row. */
    private long edit(int at, int length, long value) {
        long to = row.edit(field, start + Objects.checkFromIndexSize(at, length, size), length, value);
        address = to - at;
        return to;
    }
}
