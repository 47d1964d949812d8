package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import java.util.List;

/**
 * A table's field that a window writes, or has written.
 *
 * @param meaning what it computes, and over which times
 * @param declared whether the current job has it
 */
public record WindowField(String name, String window, String meaning, boolean declared) {
    public static List<WindowField> of(Catalog catalog, String table) {
        return catalog.declarations().windowFields().getOrDefault(table, List.of());
    }

    public WindowField dropped() {
        return new WindowField(name, window, meaning, false);
    }

    public String describe() {
        return "a " + meaning + " in window '" + window + "'";
    }
}
