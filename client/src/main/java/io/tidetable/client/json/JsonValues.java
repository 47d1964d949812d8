package io.tidetable.client.json;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.math.BigDecimal;
import java.util.Arrays;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Packs a JSON value into a field of any type to which it converts without loss. A string is read as a CSV cell is. */
final class JsonValues {
    /** A writer that gives an integer a point or an exponent held it in a double, which is exact only below this. */
    private static final double EXACT_BELOW = 0x1p53;

    private JsonValues() {}

    static EventBatch read(JsonParser in, int number, EventBatch batch) {
        Catalog.Field field = batch.source().readAs(number);
        FieldType type = field.type();
        return switch (in.currentToken()) {
            case VALUE_STRING -> batch.set(number, Values.parse(field, in.getString()));
            case VALUE_NUMBER_INT ->
                switch (type) {
                    case DOUBLE -> batch.setDouble(number, Json.finiteDouble(in));
                    case INTEGER, BOOLEAN, STRING -> batch.set(number, Values.parse(field, in.getString()));
                    default -> throw Values.wrongType(field, in.getString());
                };
            case VALUE_NUMBER_FLOAT -> {
                if (type == FieldType.INTEGER) yield batch.setLong(number, whole(in, field));
                if (in.isNaN()) yield batch.setDouble(number, in.getDoubleValue());
                // As a key, 4711.0 would name another row than 4711 does.
                if (type == FieldType.STRING && !field.required()) yield batch.setString(number, in.getString());
                yield batch.setDouble(number, Json.finiteDouble(in));
            }
            case VALUE_TRUE, VALUE_FALSE ->
                type == FieldType.STRING
                        ? batch.setString(number, in.getString())
                        : batch.setBoolean(number, in.getBooleanValue());
            case START_ARRAY ->
                field.holdsList()
                        ? batch.set(number, ListJson.read(field, in))
                        : batch.setFloats(number, floats(in, field));
            case VALUE_NULL -> batch.setNull(number);
            default ->
                batch.set(
                        number,
                        Json.binaryString(in)
                                .filter(bytes -> type == FieldType.STRING)
                                .orElseThrow(() -> Values.wrongType(field, "an object")));
        };
    }

    private static long whole(JsonParser in, Catalog.Field field) {
        String text = in.getString();
        double value = in.getDoubleValue();
        try {
            if (Math.abs(value) < EXACT_BELOW && new BigDecimal(text).compareTo(BigDecimal.valueOf((long) value)) == 0)
                return (long) value;
        } catch (NumberFormatException e) {
            throw Values.wrongType(field, text);
        }
        throw Values.wrongType(field, text);
    }

    private static float[] floats(JsonParser in, Catalog.Field field) {
        if (field.type() != FieldType.FLOATS) throw Values.wrongType(field, "a list");
        float[] floats = new float[field.size()];
        int count = 0;
        for (JsonToken token; (token = in.nextToken()) != JsonToken.END_ARRAY; count++) {
            if (count == floats.length) throw Values.wrongType(field, "a longer list");
            floats[count] = token.isNumeric() ? in.getFloatValue() : (float) nonFinite(in, field);
            if (token.isNumeric() && !in.isNaN() && Float.isInfinite(floats[count]))
                throw Values.wrongType(field, "a list with " + in.getString());
        }
        return count == floats.length ? floats : Arrays.copyOf(floats, count);
    }

    private static double nonFinite(JsonParser in, Catalog.Field field) {
        return switch (in.getString()) {
            case "NaN", "Infinity", "-Infinity" -> Double.parseDouble(in.getString());
            default -> throw Values.wrongType(field, "a string or other value");
        };
    }
}
