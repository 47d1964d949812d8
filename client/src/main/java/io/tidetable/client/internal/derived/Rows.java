package io.tidetable.client.internal.derived;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Projection;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Does for a row that has been read what its owner does for a query. */
final class Rows {
    private Rows() {}

    /** The row with only the fields of that schema, all of which it has. */
    static Row narrowed(Row row, Schema shown) {
        var numbers = new BitSet();
        for (Catalog.Field field : shown.fields()) numbers.set(row.schema().field(field.name()));
        return new Row(shown, Projection.of(numbers).apply(row.schema().fields(), row.packed()));
    }

    /** The row must have the condition's field. */
    static boolean passes(Row row, Condition condition) {
        Catalog.Field field = row.schema().whole().fields().get(condition.field());
        byte[] wanted = condition.value();
        var value = new PackedReader(wanted, 0, wanted.length);
        Condition.Comparison test = condition.comparison();
        return switch (field.type()) {
            case INTEGER -> test.accepts(Long.compare(row.getLong(field.name()), Packed.unzigzag(value.varint())));
            case BOOLEAN -> test.accepts(Boolean.compare(row.getBoolean(field.name()), value.varint() != 0));
            case CHOICE ->
                test.accepts(Long.compare(field.choices().indexOf(row.getString(field.name())), value.varint()));
            case DOUBLE -> passes(row.getDouble(field.name()), test, (Double) Values.read(field, wanted, value));
            case STRING, BYTES ->
                test.accepts(Arrays.compareUnsigned(
                        row.getBytes(field.name()), (byte[]) Values.readExact(field, wanted, value)));
            case FLOATS -> passes(row.getFloats(field.name()), (float[]) Values.read(field, wanted, value));
        };
    }

    private static boolean passes(double field, Condition.Comparison test, double value) {
        if (Double.isNaN(field) || Double.isNaN(value))
            return Double.isNaN(field) && Double.isNaN(value) && test.accepts(0);
        return test.accepts(field == value ? 0 : Double.compare(field, value));
    }

    private static boolean passes(float[] field, float[] value) {
        return IntStream.range(0, field.length).allMatch(i -> passes(field[i], Condition.Comparison.EQUAL, value[i]));
    }
}
