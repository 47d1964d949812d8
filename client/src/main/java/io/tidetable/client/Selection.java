package io.tidetable.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table, and the fields that a read wants of its rows. The row's owner sends only those.
 *
 * @param fields null for all of them
 */
public record Selection(String table, @Nullable List<String> fields) {
    public Selection {
        Objects.requireNonNull(table, "table");
        if (fields != null) fields = List.copyOf(fields);
    }

    public static Selection all(String table) {
        return new Selection(table, null);
    }

    /** With no fields, a read only tells whether the row exists. */
    public static Selection of(String table, String... fields) {
        return new Selection(table, List.of(fields));
    }

    /**
     * The schema of the rows that are read, given that of the table.
     *
     * @throws UnknownNameException if the table lacks a field
     */
    public Schema in(Schema whole) {
        return fields == null ? whole : whole.select(fields);
    }
}
