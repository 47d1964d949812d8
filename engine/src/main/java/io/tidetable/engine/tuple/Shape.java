package io.tidetable.engine.tuple;

import io.tidetable.api.Field;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The fields of a kind of record, in their packed order, and where a job's handles point among them. */
public final class Shape {
    // How a field is packed: as a zigzag varint, a plain one, eight bytes, or a count of units of 1 or 4 bytes.
    static final int SIGNED = -2, UNSIGNED = -1, WORD = 0;

    final int[] packings;

    /** For each field of an event: a mask for its slot, and the least and the most that the masked value may be. */
    final long[] bounds;

    final FieldType[] types;
    final Catalog.Field[] fields;

    private final String name;
    private final int[] positionOfId;

    /** @param positionOfId for each field that the job declares its position here, or -1 */
    public Shape(String name, List<Catalog.Field> fields, int[] positionOfId) {
        this.name = name;
        this.fields = fields.toArray(Catalog.Field[]::new);
        this.types = fields.stream().map(Catalog.Field::type).toArray(FieldType[]::new);
        this.positionOfId = positionOfId;
        packings = Arrays.stream(types).mapToInt(Shape::packing).toArray();
        bounds = fields.stream().flatMapToLong(Shape::bounds).toArray();
    }

    /** A shape that no user code sees. */
    public Shape(String name, List<Catalog.Field> fields) {
        this(name, fields, new int[0]);
    }

    public String name() {
        return name;
    }

    public int width() {
        return types.length;
    }

    public FieldType type(int position) {
        return types[position];
    }

    public Catalog.Field field(int position) {
        return fields[position];
    }

    public int[] positionOfId() {
        return positionOfId;
    }

    public IllegalArgumentException foreign(Field field) {
        return new IllegalArgumentException("field '" + field.name() + "' was not declared by '" + name + "'");
    }

    /** Whether values of this type are runs of bytes in a record. */
    public static boolean isRun(FieldType type) {
        return packing(type) > WORD;
    }

    private static int packing(FieldType type) {
        return switch (type) {
            case INTEGER -> SIGNED;
            case BOOLEAN, CHOICE -> UNSIGNED;
            case DOUBLE -> WORD;
            case STRING, BYTES -> 1;
            case FLOATS -> Float.BYTES;
        };
    }

    private static LongStream bounds(Catalog.Field field) {
        return switch (field.type()) {
            case INTEGER -> LongStream.of(-1, field.least(), Long.MAX_VALUE);
            case DOUBLE -> LongStream.of(0, 0, 0);
            case BOOLEAN -> LongStream.of(-1, 0, 1);
            case CHOICE -> LongStream.of(-1, 0, field.choices().size() - 1);
            case STRING, BYTES -> LongStream.of(Integer.MAX_VALUE, field.required() ? 1 : 0, field.size());
            case FLOATS ->
                LongStream.of(Integer.MAX_VALUE, (long) field.size() * Float.BYTES, (long) field.size() * Float.BYTES);
        };
    }
}
