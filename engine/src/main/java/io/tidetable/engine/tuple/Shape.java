package io.tidetable.engine.tuple;

import io.tidetable.api.Field;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fields of a kind of record, in their packed order: where their {@link Slots} lie, and which a job's handles name. */
public final class Shape {
    public static final int FOREIGN = -1;

    private final String name;
    private final Catalog.Field[] fields;
    private final int[] slots;
    private final int[] positionOfId;
    private final Set<String> everDropped;
    private final int mostPackedBytes;

    // Made on first use, since most shapes need few of them. A race only makes one twice.
    private @Nullable FieldLoop decoding;
    private @Nullable FieldLoop checkedDecoding;
    private @Nullable FieldLoop packing;
    private @Nullable FieldLoop copying;

    /**
     * @param positionOfId for each field that the job declares its position here, or {@link #FOREIGN}
     * @param everDropped the fields of a source that this job or an earlier one has left out
     */
    public Shape(String name, List<Catalog.Field> fields, int[] positionOfId, Set<String> everDropped) {
        this.everDropped = everDropped;
        this.name = name;
        this.fields = fields.toArray(Catalog.Field[]::new);
        this.positionOfId = positionOfId;
        slots = new int[fields.size() + 1];
        for (int i = 0; i < fields.size(); i++) slots[i + 1] = slots[i] + (isRun(type(i)) ? 2 : 1) * Long.BYTES;
        mostPackedBytes = fields.stream()
                .mapToInt(field -> Varints.MAX_BYTES + mostRunBytes(field))
                .sum();
    }

    /** A shape that no user code sees. */
    public Shape(String name, List<Catalog.Field> fields) {
        this(name, fields, new int[0], Set.of());
    }

    /** The same fields, for records that are past the rules for events: that a key is given, and an integer's lowest value. */
    public Shape withoutRules() {
        return new Shape(
                name,
                Arrays.stream(fields)
                        .map(field -> new Catalog.Field(
                                field.name(), field.type(), field.size(), field.choices(), Long.MIN_VALUE, false))
                        .toList(),
                positionOfId,
                everDropped);
    }

    Set<String> everDropped() {
        return everDropped;
    }

    public String name() {
        return name;
    }

    public int width() {
        return fields.length;
    }

    public FieldType type(int position) {
        return fields[position].type();
    }

    public Catalog.Field field(int position) {
        return fields[position];
    }

    /** Where that field's slot lies among a record's. */
    public int slot(int position) {
        return slots[position];
    }

    public int slotBytes() {
        return slots[fields.length];
    }

    public int[] positionOfId() {
        return positionOfId;
    }

    /** For each handle's id, what the function gives for its position, or {@link #FOREIGN}. */
    public int[] byId(IntUnaryOperator ofPosition) {
        return Arrays.stream(positionOfId)
                .map(position -> position == FOREIGN ? FOREIGN : ofPosition.applyAsInt(position))
                .toArray();
    }

    public IllegalArgumentException foreign(Field field) {
        return new IllegalArgumentException("field '" + field.name() + "' was not declared by '" + name + "'");
    }

    public int[] sizeOfId() {
        return byId(position -> fields[position].size());
    }

    /** @throws IllegalArgumentException if the value is longer than the field's size */
    public static void checkFits(Field field, int size, long length) {
        if (length > size)
            throw new IllegalArgumentException(
                    "field '" + field.name() + "' holds at most " + size + " bytes, not " + length);
    }

    /** Whether values of this type are runs of bytes in a record. */
    static boolean isRun(FieldType type) {
        return type == FieldType.STRING || type == FieldType.BYTES || type == FieldType.FLOATS;
    }

    public boolean isRun(int position) {
        return slots[position + 1] - slots[position] > Long.BYTES;
    }

    static int unitBytes(Catalog.Field run) {
        return run.type() == FieldType.FLOATS ? Float.BYTES : 1;
    }

    static int mostRunBytes(Catalog.Field field) {
        return isRun(field.type()) ? field.size() * unitBytes(field) : 0;
    }

    int mostPackedBytes() {
        return mostPackedBytes;
    }

    public Catalog.Field fieldAt(int slot) {
        return fields[Arrays.binarySearch(slots, slot)];
    }

    /** A turn for each field, from its declaration and its slot. */
    List<FieldLoop.Turn> turns(BiFunction<Catalog.Field, Integer, FieldLoop.Turn> turn) {
        return IntStream.range(0, width())
                .mapToObj(i -> turn.apply(fields[i], slots[i]))
                .toList();
    }

    FieldLoop decoding() {
        if (decoding == null) decoding = Decoding.of(this);
        return decoding;
    }

    FieldLoop checkedDecoding() {
        if (checkedDecoding == null) checkedDecoding = Decoding.checked(this);
        return checkedDecoding;
    }

    FieldLoop packing() {
        if (packing == null) packing = Encoding.packing(this);
        return packing;
    }

    FieldLoop copying() {
        if (copying == null) copying = Encoding.copying(this);
        return copying;
    }
}
