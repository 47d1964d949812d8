package io.tidetable.engine.tuple;

import io.tidetable.api.Field;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;

/** The fields of a kind of record, in their packed order, and where a job's handles point among them. */
public final class Shape {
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
        return type == FieldType.STRING || type == FieldType.BYTES || type == FieldType.FLOATS;
    }
}
