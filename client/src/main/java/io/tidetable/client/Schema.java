package io.tidetable.client;

import io.tidetable.wire.Catalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table's or a source's fields, by name and by number. */
public final class Schema {
    private final String name;
    private final int number;
    private final List<Catalog.Field> fields;
    private final Map<String, Integer> byName = new LinkedHashMap<>();

    public Schema(String name, int number, List<Catalog.Field> fields) {
        this.name = name;
        this.number = number;
        this.fields = List.copyOf(fields);
        for (int i = 0; i < fields.size(); i++) byName.put(fields.get(i).name(), i);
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

    /** The field's number, or -1. */
    public int find(String field) {
        return byName.getOrDefault(field, -1);
    }

    /** @throws UnknownNameException if there is no such field */
    public int field(String field) {
        int found = find(field);
        if (found < 0) throw new UnknownNameException("field", field, List.copyOf(byName.keySet()));
        return found;
    }
}
