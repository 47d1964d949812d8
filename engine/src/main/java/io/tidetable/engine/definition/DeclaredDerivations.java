package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BytesField;
import io.tidetable.api.Field;
import io.tidetable.api.IntegerField;
import io.tidetable.api.StringField;
import io.tidetable.engine.derived.HistoryFold;
import io.tidetable.engine.derived.IndexFolds;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.catalog.DroppedTables;
import io.tidetable.wire.catalog.WatchDates;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import io.tidetable.wire.names.KeptHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The histories and indexes of a job's tables. Each is a table, which a stage folds from a flow of changes that is all its own. */
final class DeclaredDerivations {
    private static final Duration LONGEST = Duration.ofDays(3660);
    private static final int MOST_INDEXES = 8;

    private record History(long keepMillis, int mostChanges, List<String> fields) {}

    private final Definition job;
    private final Map<DeclaredTable, History> histories = new LinkedHashMap<>();
    private final Map<DeclaredTable, DeclaredFlow> historyFlows = new LinkedHashMap<>();
    private final Map<DeclaredTable, Set<Field>> indexes = new LinkedHashMap<>();

    DeclaredDerivations(Definition job) {
        this.job = job;
    }

    static String stageOf(TableKind.Derived table) {
        return SourceKind.Retry.DERIVING + table.name();
    }

    void keepHistory(DeclaredTable table, Duration keepFor, int mostChanges, List<Field> fields) {
        require(!histories.containsKey(table), table + " has a history already: name all its fields in one call");
        require(!fields.isEmpty(), "the history of " + table + " needs at least one field");
        require(
                keepFor.compareTo(Duration.ofSeconds(1)) >= 0 && keepFor.compareTo(LONGEST) <= 0,
                "the history of " + table + " can be kept for a second to 3,660 days, not " + keepFor);
        require(
                mostChanges > 0 && mostChanges <= HistoryFold.MOST_CHANGES,
                "the history of " + table + " can keep 1 to 10,000 changes of a row, not " + mostChanges);
        for (Field field : fields) table.requireOwn(field, "keep a history of");
        List<String> names =
                fields.stream().map(Field::name).distinct().sorted().toList();
        histories.put(table, new History(keepFor.toMillis(), mostChanges, names));
    }

    void index(DeclaredTable table, Field field) {
        table.requireOwn(field, "index");
        require(
                field instanceof BinaryField || field instanceof IntegerField,
                table + " cannot index '" + field.name() + "', which is no string, bytes or integer");
        require(
                table.declared(field).size() <= Limits.KEY_BYTES,
                table + " cannot index '" + field.name() + "', which may take over 1,024 bytes");
        Set<Field> fields = indexes.computeIfAbsent(table, _ -> new LinkedHashSet<>());
        fields.add(field);
        require(fields.size() <= MOST_INDEXES, table + " has over " + MOST_INDEXES + " indexes");
    }

    /** Call when the job has declared itself, since only then are all writers of a table known. */
    void finish() {
        histories.forEach(this::addHistory);
        indexes.forEach((table, fields) -> fields.forEach(field -> addIndex(table, field)));
        for (DeclaredTable table : job.all(DeclaredTable.class))
            require(
                    !job.feeds.isCopy(table)
                            || (!histories.containsKey(table)
                                    && table.allChanges.stream()
                                            .allMatch(flow -> flow.fill().isEmpty())),
                    table
                            + " is a copy, so it can have no history, index or changesWithExistingRows: declare that in the job"
                            + " which has the table. The changes() of a new copy give all its rows");
    }

    private void addHistory(DeclaredTable table, History history) {
        var kind = new TableKind.History(table.name);
        DeclaredTable log = job.addBuiltIn(new DeclaredTable(job, kind.name()));
        log.expiryMillis = history.keepMillis;
        DeclaredSchema records = job.addBuiltIn(new DeclaredSchema(job, "schema", kind.name()));
        StringField key = records.string("key");
        BytesField change = records.bytes("change", HistoryFold.MOST_CHANGE_BYTES);
        var flow = new DeclaredFlow(records, kind.name(), table.lastRoundWritten);
        flow.addBuiltInStage(
                stageOf(kind), key, log, new HistoryFold(log, change, history.keepMillis, history.mostChanges));
        table.watch();
        historyFlows.put(table, flow);
    }

    private void addIndex(DeclaredTable table, Field field) {
        var kind = new TableKind.Index(table.name, field.name());
        var changes = new DeclaredChanges(table, Watch.Taker.INDEX, kind.fill());
        DeclaredTable index = job.addBuiltIn(new DeclaredTable(job, kind.name()));
        DeclaredSchema moves = job.addBuiltIn(new DeclaredSchema(job, "schema", kind.name()));
        var folds = new IndexFolds(changes, field, moves, index);
        ((DeclaredFlow) changes.flatMap(moves, folds::moves))
                .addBuiltInStage(stageOf(kind), folds.value, index, folds::fold);
    }

    /** An index or a fill that has missed changes is of no use, so it gives up its name. A later job then starts a new one. */
    Catalog withoutAbandoned(Catalog previous) {
        Catalog left = previous;
        for (Catalog.Table table : previous.tables())
            if ((table.kind() instanceof TableKind.Index || table.kind() instanceof TableKind.Fill)
                    && job.all(DeclaredTable.class).stream().noneMatch(own -> own.name.equals(table.name())))
                left = DroppedTables.without(left, table.name());
        return left;
    }

    /** Records them in a deploy's catalog. */
    Catalog declare(Catalog catalog, @Nullable Catalog previous) {
        Map<String, KeptHistory> kept = new TreeMap<>();
        histories.forEach((table, history) -> {
            Catalogs.checkSize(
                    "the history of " + table,
                    Planner.placed(table, catalog).stream()
                            .filter(field -> history.fields.contains(field.name()))
                            .toList(),
                    HistoryFold.MOST_FIELD_BYTES);
            kept.put(
                    table.name,
                    KeptHistory.declared(
                            history.keepMillis,
                            history.mostChanges,
                            history.fields,
                            catalog.derivations().history(table.name),
                            previous != null && previous.tableIndex(table.name) >= 0));
        });
        Map<String, List<String>> indexed = new TreeMap<>();
        indexes.forEach((table, fields) -> indexed.put(
                table.name, fields.stream().map(Field::name).sorted().toList()));
        List<Derivations.Fill> fills = new ArrayList<>();
        Map<String, List<Derivations.GroupRank>> ranks = new TreeMap<>();
        for (DeclaredTable table : job.all(DeclaredTable.class)) {
            for (DeclaredChanges flow : table.allChanges)
                flow.fill().ifPresent(fill -> fills.add(fill.declared(previous)));
            if (!table.rankedWithin.isEmpty()) ranks.put(table.name, List.copyOf(table.rankedWithin));
        }
        return catalog.declaring(draft -> draft.derivations = new Derivations(kept, indexed, fills, ranks));
    }

    List<Watch> watchesOfHistories(Planner planner, Catalog catalog) {
        List<Watch> watches = new ArrayList<>();
        historyFlows.forEach((table, flow) -> {
            List<String> row = Planner.placed(table, catalog).stream()
                    .map(Catalog.Field::name)
                    .toList();
            watches.add(new Watch(
                    catalog.tableIndex(table.name),
                    flow.round,
                    planner.stageId(table.watch()),
                    WatchDates.since(catalog, table.name),
                    planner.shape(flow.schema),
                    Objects.requireNonNull(histories.get(table)).fields.stream()
                            .map(row::indexOf)
                            .sorted()
                            .map(position -> new Watch.Copy(position, true, true, false))
                            .toList(),
                    planner.steps(flow),
                    List.of(),
                    false,
                    false,
                    "",
                    Watch.Taker.HISTORY,
                    Optional.empty()));
        });
        return watches;
    }
}
