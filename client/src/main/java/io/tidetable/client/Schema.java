package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table's or a source's fields, by name and by number. */
public final class Schema {
    private final String name;
    private final int number;
    private final int firstWidth;
    private final long declaredBytes;
    private final List<Catalog.Field> fields;
    private final Map<String, Integer> byName = new LinkedHashMap<>();
    private final Map<String, List<Integer>> byParent = new HashMap<>();

    public Schema(String name, int number, List<Catalog.Field> fields) {
        this(name, number, fields, fields.size());
    }

    /** @param firstWidth as in {@link Catalog#firstWidth} */
    public Schema(String name, int number, List<Catalog.Field> fields, int firstWidth) {
        this.firstWidth = firstWidth;
        this.name = name;
        this.number = number;
        this.fields = List.copyOf(fields);
        declaredBytes = fields.stream()
                .mapToLong(field -> (long) field.size() * (field.type() == FieldType.FLOATS ? Float.BYTES : 1))
                .sum();
        for (int i = 0; i < fields.size(); i++) {
            String path = fields.get(i).name();
            byName.put(path, i);
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1))
                byParent.computeIfAbsent(path.substring(0, dot), parent -> new ArrayList<>())
                        .add(i);
        }
        byParent.replaceAll((parent, numbers) -> List.copyOf(numbers));
    }

    public String name() {
        return name;
    }

    /** Its place among the catalog's tables, or sources. */
    public int number() {
        return number;
    }

    public List<Catalog.Field> fields() {
        return fields;
    }

    /** How many of its fields every packed event has. */
    public int firstWidth() {
        return firstWidth;
    }

    /** The most that a row's strings, bytes and vectors can take together. */
    public long declaredBytes() {
        return declaredBytes;
    }

    /** As it may have been before a deploy: from those numbers on, no field is required, and none has a lower bound. */
    public Schema withoutRules(int requiredFrom, int boundsFrom) {
        List<Catalog.Field> eased = new ArrayList<>();
        for (Catalog.Field field : fields)
            eased.add(new Catalog.Field(
                    field.name(),
                    field.type(),
                    field.size(),
                    field.choices(),
                    eased.size() < boundsFrom ? field.least() : Long.MIN_VALUE,
                    eased.size() < requiredFrom && field.required()));
        return new Schema(name, number, eased, firstWidth);
    }

    /** The field's number, or -1. */
    public int find(String field) {
        return byName.getOrDefault(field, -1);
    }

    /** The numbers of the fields whose names start with this path and a dot. */
    public List<Integer> fieldsUnder(String path) {
        return byParent.getOrDefault(path, List.of());
    }

    /** @throws UnknownNameException if there is no such field */
    public int field(String field) {
        int found = find(field);
        if (found < 0) throw new UnknownNameException("field", field, List.copyOf(byName.keySet()));
        return found;
    }
}
