package io.tidetable.wire.names;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the current job has the cluster derive from its tables.
 *
 * @param histories by table
 * @param indexed by table: the fields that have an index
 * @param fills the flows that start with a table's existing rows, among them those of the indexes
 * @param rankedWithin by table: the fields that it is ranked by within groups
 */
public record Derivations(
        Map<String, KeptHistory> histories,
        Map<String, List<String>> indexed,
        List<Fill> fills,
        Map<String, List<GroupRank>> rankedWithin) {
    public static final Derivations NONE = new Derivations(Map.of(), Map.of(), List.of(), Map.of());

    /**
     * @param walks false if there were no rows to start with, or if a restore has brought the derived tables along
     * @param reaches the tables that are not whole until the walk has ended, the cluster's own among them
     */
    public record Fill(String table, String name, boolean walks, List<String> reaches) {
        public boolean isNamed(String otherTable, String otherName) {
            return table.equals(otherTable) && name.equals(otherName);
        }
    }

    public record GroupRank(String field, String group) {}

    public Optional<KeptHistory> history(String table) {
        return Optional.ofNullable(histories.get(table));
    }

    public boolean isIndexed(String table, String field) {
        return indexed.getOrDefault(table, List.of()).contains(field);
    }

    public Optional<Fill> fill(String table, String name) {
        return fills.stream().filter(fill -> fill.isNamed(table, name)).findFirst();
    }

    /** The fills that have to walk through a table's rows, and that the earlier job lacked. */
    public Stream<Fill> walksSince(Derivations earlier) {
        return fills.stream()
                .filter(fill ->
                        fill.walks && earlier.fill(fill.table, fill.name).isEmpty());
    }

    /** As it takes effect, after an epoch of that batch time. */
    public Derivations dated(long timeMillis) {
        Map<String, KeptHistory> dated = new TreeMap<>(histories);
        dated.replaceAll((table, history) -> history.dated(timeMillis));
        return new Derivations(dated, indexed, fills, rankedWithin);
    }

    /** Without what is said of the other tables. */
    public Derivations ofTables(Predicate<String> tables) {
        return new Derivations(
                only(tables, histories),
                only(tables, indexed),
                fills.stream().filter(fill -> tables.test(fill.table)).toList(),
                only(tables, rankedWithin));
    }

    private static <T> Map<String, T> only(Predicate<String> tables, Map<String, T> byTable) {
        Map<String, T> kept = new TreeMap<>(byTable);
        kept.keySet().removeIf(tables.negate());
        return kept;
    }
}
