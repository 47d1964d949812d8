package io.tidetable.client;

import io.tidetable.client.json.JsonText;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.text.ListText;
import java.util.ArrayList;
import java.util.List;

/** A row's values. A field never written is 0, false, empty or its first choice. */
public record Row(Schema schema, byte[] packed) {
    /** The row with these {@link #values}. */
    public static Row of(Schema schema, List<Object> values) {
        PackedWriter out = new PackedWriter();
        for (int i = 0; i < values.size(); i++) out.put(schema.fields().get(i), values.get(i));
        return new Row(schema, out.toBytes());
    }

    public long getLong(String field) {
        return get(field, Long.class);
    }

    public double getDouble(String field) {
        return get(field, Double.class);
    }

    public boolean getBoolean(String field) {
        return get(field, Boolean.class);
    }

    /** A string, or a choice's name. */
    public String getString(String field) {
        return get(field, String.class);
    }

    /** Bytes, or a string's bytes as they are stored, which need not be UTF-8. */
    public byte[] getBytes(String field) {
        return get(field, byte[].class);
    }

    public float[] getFloats(String field) {
        return get(field, float[].class);
    }

    /** A capped list's items, newest first. {@link #getString} and {@link #values} give a list as JSON text. */
    public List<String> getList(String field) {
        Catalog.Field declared = schema.fields().get(schema.field(field));
        if (!declared.holdsList()) throw Values.wrongType(declared, "a list of strings");
        return ListText.items(getBytes(field));
    }

    /** Each field's value in schema order: a Long, Double, Boolean, String, byte[] or float[]. An output's record has null for a field that its job had dropped. */
    public List<Object> values() {
        PackedReader in = new PackedReader(packed, 0, packed.length);
        List<Object> values = new ArrayList<>(schema.fields().size());
        for (Catalog.Field field : schema.fields()) values.add(Values.read(field, packed, in));
        return withoutDropped(values);
    }

    /** As {@link #values}, but with each string as its bytes, which need not be UTF-8. */
    public List<Object> exactValues() {
        PackedReader in = new PackedReader(packed, 0, packed.length);
        List<Object> values = new ArrayList<>(schema.fields().size());
        for (Catalog.Field field : schema.fields()) values.add(Values.readExact(field, packed, in));
        return withoutDropped(values);
    }

    /** A dropped field keeps its place, since callers find values by the numbers of their fields. */
    private List<Object> withoutDropped(List<Object> values) {
        for (int field = 0; field < values.size(); field++) if (!schema.isGiven(field)) values.set(field, null);
        return values;
    }

    /** As {@link Schema#shownBytes}. */
    public long sizeBytes() {
        return schema.shownBytes(packed.length);
    }

    private <T> T get(String name, Class<T> type) {
        int number = schema.field(name);
        PackedReader in = new PackedReader(packed, 0, packed.length);
        for (int i = 0; i < number; i++) Values.read(schema.fields().get(i), packed, in);
        Catalog.Field field = schema.fields().get(number);
        Object value = type == byte[].class ? Values.readExact(field, packed, in) : Values.read(field, packed, in);
        if (!type.isInstance(value)) throw Values.wrongType(field, "a " + type.getSimpleName());
        return type.cast(value);
    }

    /** The row as a JSON object. */
    @Override
    public String toString() {
        return new JsonText(256).row(this).toString();
    }
}
