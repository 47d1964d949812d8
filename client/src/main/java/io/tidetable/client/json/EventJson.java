package io.tidetable.client.json;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Packs JSON objects into an {@link EventBatch}. A null counts as a field left out. Safe to share between threads. */
public final class EventJson {
    private static final Pattern WHOLE = Pattern.compile("-?[0-9]{1,15}\\.0");

    private final @Nullable Consumer<String> ignored;

    private EventJson(@Nullable Consumer<String> ignored) {
        this.ignored = ignored;
    }

    /** Refuses an event with a field that the source lacks. */
    public static EventJson strict() {
        return new EventJson(null);
    }

    /** Leaves out fields that the source lacks, and names each to the listener. */
    public static EventJson ignoringUnknown(Consumer<String> listener) {
        return new EventJson(listener);
    }

    /**
     * Adds an event for each line that is not blank.
     *
     * @param firstLine the number of the line at {@code from}
     * @throws RefusedException naming the line and the cause; the batch then holds the events before it
     */
    public void addLines(byte[] text, int from, int to, long firstLine, EventBatch batch) {
        Lines.forEach(text, from, to, (start, end) -> add(text, start, end, batch), (line, cause) -> {
            throw Lines.atLine(firstLine + line, cause);
        });
    }

    /**
     * Adds one event.
     *
     * @throws RefusedException naming the cause; the batch is then unchanged
     */
    public void add(byte[] json, int from, int to, EventBatch batch) {
        add(json, from, to, batch.source(), batch);
    }

    /** The same, for JSON that has other names for the source's fields: those of {@code names}, in the same order. */
    public void add(byte[] json, int from, int to, Schema names, EventBatch batch) {
        if (!PlainJson.addEvent(json, from, to, batch, in -> readFields(in, names, 0)))
            parse(json, from, to, names, batch);
    }

    /** As {@link #add}, by Jackson alone. */
    void parse(byte[] json, int from, int to, Schema names, EventBatch batch) {
        Json.addEvent(json, from, to, batch, in -> readFields(in, names, 0, batch));
    }

    /** Reads an object whose fields are those of {@code names}, which stand {@code shift} later in the batch. */
    void readFields(PlainJson in, Schema names, int shift) {
        List<Catalog.Field> fields = names.fields();
        int next = 0;
        for (boolean more = in.firstMember(); more; more = in.nextMember()) {
            int number = next < fields.size() && in.nameIs(fields.get(next).name()) ? next : names.find(in.name());
            if (number >= 0) {
                in.readValue(number + shift);
                next = number + 1;
            } else {
                if (ignored == null) throw PlainJson.giveUp();
                ignored.accept(in.name());
                in.skipValue();
            }
        }
    }

    /** The same, for an object that the parser has entered. */
    void readFields(JsonParser in, Schema names, int shift, EventBatch batch) {
        for (String name; (name = in.nextName()) != null; ) {
            in.nextToken();
            if (ignored != null && names.find(name) < 0) {
                ignored.accept(name);
                in.skipChildren();
            } else readValue(in, names.field(name) + shift, batch);
        }
    }

    static EventBatch readValue(JsonParser in, int number, EventBatch batch) {
        Catalog.Field field = batch.source().fields().get(number);
        switch (in.currentToken()) {
            case VALUE_STRING -> {
                if (field.type() == FieldType.DOUBLE) batch.setDouble(number, nonFinite(in, field));
                else
                    batch.setString(
                            number,
                            CharBuffer.wrap(in.getStringCharacters(), in.getStringOffset(), in.getStringLength()));
            }
            case VALUE_NUMBER_INT -> {
                if (field.type() == FieldType.DOUBLE) batch.setDouble(number, Json.finiteDouble(in));
                else if (in.getNumberType() == JsonParser.NumberType.BIG_INTEGER)
                    throw Values.wrongType(field, in.getString());
                else batch.setLong(number, in.getLongValue());
            }
            case VALUE_NUMBER_FLOAT -> {
                if (field.type() == FieldType.INTEGER) batch.setLong(number, whole(in.getString(), field));
                else batch.setDouble(number, Json.finiteDouble(in));
            }
            case VALUE_TRUE, VALUE_FALSE -> batch.setBoolean(number, in.getBooleanValue());
            case START_ARRAY -> batch.setFloats(number, floats(in, field));
            case VALUE_NULL -> batch.setNull(number);
            default -> throw Values.wrongType(field, "an object");
        }
        return batch;
    }

    /** Data frames write 1500.0 once a column has a gap. With an exponent, or past what a double holds, digits may be lost. */
    private static long whole(String number, Catalog.Field field) {
        if (!WHOLE.matcher(number).matches()) throw Values.wrongType(field, number);
        return Long.parseLong(number, 0, number.length() - ".0".length(), 10);
    }

    private static float[] floats(JsonParser in, Catalog.Field field) {
        if (field.type() != FieldType.FLOATS) throw Values.wrongType(field, "a list");
        float[] floats = new float[field.size()];
        int count = 0;
        for (JsonToken token; (token = in.nextToken()) != JsonToken.END_ARRAY; count++) {
            if (count == floats.length) throw Values.wrongType(field, "a longer list");
            floats[count] = token.isNumeric() ? in.getFloatValue() : (float) nonFinite(in, field);
            if (token.isNumeric() && Float.isInfinite(floats[count]))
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
