package io.tidetable.tools.input;

import io.tidetable.client.Schema;
import io.tidetable.wire.names.FormerName;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Says which of a source's fields a CSV cell names: "Watch MS" and "watchMs" both name watch_ms. */
public final class ColumnNames {
    private final Schema source;
    private final Map<String, Integer> byFoldedName = new HashMap<>();

    public ColumnNames(Schema source) {
        this.source = source;
        for (int field = 0; field < source.fields().size(); field++)
            byFoldedName.putIfAbsent(folded(source.fields().get(field).name()), field);
    }

    /** The field's number, or -1. */
    public int fieldOf(String name) {
        Integer alike = byFoldedName.get(folded(name));
        if (alike == null) return -1;
        int exact = source.find(name.strip());
        return exact >= 0 ? exact : alike;
    }

    /** The replaced name that a cell names, if it names no field. */
    public Optional<String> replacedName(String name) {
        if (fieldOf(name) >= 0) return Optional.empty();
        return source.dropped().declared().replaced().stream()
                .map(FormerName::name)
                .filter(old -> folded(old).equals(folded(name)))
                .findFirst();
    }

    /** How many different fields the cells name. */
    public int fieldsNamedBy(List<CsvCell> row) {
        BitSet named = new BitSet();
        for (CsvCell cell : row) {
            int field = fieldOf(cell.text());
            if (field >= 0) named.set(field);
        }
        return named.cardinality();
    }

    public static String folded(String name) {
        StringBuilder folded = new StringBuilder(name.length());
        for (int i = 0; i < name.length(); i++) {
            char next = name.charAt(i);
            if (next != '_' && next != '-' && !Character.isWhitespace(next)) folded.append(Character.toLowerCase(next));
        }
        return folded.toString();
    }
}
