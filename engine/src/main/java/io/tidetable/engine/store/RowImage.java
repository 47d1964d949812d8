package io.tidetable.engine.store;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;

/** Some fields of a row as they were at one moment, in their {@link Packed} forms. */
public final class RowImage {
    private final int[] positions;
    private final int[] ends;
    private final Buffer values = new Buffer();
    private boolean exists;

    /** @param positions of the fields among the table's. One may be named twice. */
    public RowImage(int[] positions) {
        this.positions = positions.clone();
        ends = new int[positions.length + 1];
    }

    /** Takes the row that the draft shows. A missing one has its defaults. */
    public void take(RowDraft row) {
        exists = row.exists;
        values.truncate(0);
        for (int i = 0; i < positions.length; i++) {
            int offset = row.layout.offset(positions[i]);
            add(row, row.layout.shape.field(positions[i]), offset, offset < row.fixedBytes);
            ends[i + 1] = values.size();
        }
    }

    public boolean exists() {
        return exists;
    }

    public boolean sameAs(RowImage other) {
        return exists == other.exists
                && values.size() == other.values.size()
                && (values.size() == 0 || Memory.equal(values.start(), other.values.start(), values.size()));
    }

    /** @param indexes into the positions */
    public boolean sameAs(RowImage other, int[] indexes) {
        for (int index : indexes) {
            int length = ends[index + 1] - ends[index];
            if (length != other.ends[index + 1] - other.ends[index]
                    || !Memory.equal(values.start() + ends[index], other.values.start() + other.ends[index], length))
                return false;
        }
        return exists == other.exists;
    }

    /** @param index into the positions */
    public void addTo(Buffer out, int index) {
        out.add(values.start() + ends[index], ends[index + 1] - ends[index]);
    }

    /** @param index into the positions */
    public byte[] value(int index) {
        return Memory.read(values.start() + ends[index], ends[index + 1] - ends[index]);
    }

    /** @param given false for a field that was added to the table after the row was written */
    private void add(RowDraft row, Catalog.Field field, int offset, boolean given) {
        long at = row.fields + offset;
        switch (field.type()) {
            case INTEGER -> values.addVarint(given ? Packed.zigzag(Memory.getLong(at)) : 0);
            case DOUBLE -> values.addLong(given ? Memory.getLong(at) : 0);
            case BOOLEAN -> values.addSmall(given ? Memory.getByte(at) : 0);
            case CHOICE -> values.addSmall(given ? Memory.getInt(at) : 0);
            case STRING, BYTES -> {
                if (given) values.addSized(row.tail(offset), Memory.getInt(at));
                else values.addSmall(0);
            }
            case FLOATS -> {
                boolean zeros = !given || Memory.isZero(at, field.size() * Float.BYTES);
                values.addVarint(zeros ? 0 : field.size());
                if (!zeros) values.add(at, field.size() * Float.BYTES);
            }
        }
    }
}
