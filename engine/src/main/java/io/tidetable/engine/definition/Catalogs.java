package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.DeclaredSchema.plain;
import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.DeployTimes;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import io.tidetable.wire.catalog.FieldChanges;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.SourceKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a deploy changes the catalog: it appends, and refuses whatever would give stored bytes another meaning. */
public final class Catalogs {
    /** The positions of a dead letter's fields. */
    public static final int CAUSE = 0, STAGE = 1, SOURCE = 2, RECORD = 3, TIME = 4;

    public static final int CAUSE_BYTES = 2048;

    static final Catalog.Field KEY = key("key");

    /** With its key, any row fits in one event, so whatever is exported can be imported. */
    private static final int MAX_RECORD_BYTES = 1_000_000;

    private static final Catalog.Table DEAD_LETTERS = new Catalog.Table(
            Catalog.DEAD_LETTERS,
            List.of(
                    plain("cause", FieldType.STRING, CAUSE_BYTES),
                    plain("stage", FieldType.STRING, 128),
                    plain("source", FieldType.STRING, 128),
                    plain("record", FieldType.BYTES, Limits.EVENT_BYTES),
                    plain("time", FieldType.INTEGER, 0)),
            0);

    private Catalogs() {}

    /** @throws IllegalArgumentException if the job does not fit the previous catalog */
    public static Catalog extend(Definition job, @Nullable Catalog previous) {
        Map<String, Catalog.Table> tables = new LinkedHashMap<>(Map.of(DEAD_LETTERS.name(), DEAD_LETTERS));
        Map<String, Catalog.Source> sources = new LinkedHashMap<>();
        DeployTimes times = previous == null ? DeployTimes.NONE : previous.times();
        if (previous != null) {
            for (Catalog.Table table : previous.tables()) tables.put(table.name(), table);
            for (Catalog.Source source : previous.sources())
                sources.put(source.name(), new Catalog.Source(source.name(), source.fields(), false));
        }
        for (DeclaredTable table : job.all(DeclaredTable.class)) {
            Catalog.Table old = tables.get(table.name);
            tables.put(
                    table.name,
                    new Catalog.Table(
                            table.name, merge(table, old == null ? List.of() : old.fields()), table.expiryMillis));
            if (old != null && hasGrownOrGone(old.expiryMillis(), table.expiryMillis))
                times = times.withFormerLifetime(old.expiryMillis());
        }
        for (DeclaredSource source : job.all(DeclaredSource.class)) {
            Catalog.Source old = sources.get(source.name);
            List<Catalog.Field> merged = merge(source, old == null ? List.of() : old.fields());
            addLive(sources, source.name, SourceFields.withFormerNames(source, merged, previous));
        }
        for (DeclaredOutput output : job.all(DeclaredOutput.class)) {
            Catalog.Source old = sources.get(output.catalogName());
            List<Catalog.Field> fields = merge(output, old == null ? List.of() : old.fields());
            checkSize(output.toString(), fields, Outputs.RECORD_BYTES);
            sources.put(output.catalogName(), new Catalog.Source(output.catalogName(), fields, false));
        }
        for (Catalog.Table table : tables.values())
            addLive(
                    sources,
                    Catalog.IMPORT_PREFIX + table.name(),
                    Stream.concat(Stream.of(KEY), table.fields().stream()).toList());
        int version = previous == null ? 1 : previous.version() + 1;
        Catalog declared = new Catalog(version, List.copyOf(tables.values()), List.copyOf(sources.values()));
        if (previous != null) declared = declared.withHistoryOf(previous);
        declared = declared.declaring(draft -> {
            draft.ranked.clear();
            for (DeclaredTable table : job.all(DeclaredTable.class))
                if (!table.ranked.isEmpty()) draft.ranked.put(table.name, List.copyOf(table.ranked));
        });
        declared = job.timing.declareWindows(job, declared, previous);
        declared = DeclaredJoin.declareAll(job, declared);
        declared = job.timing.declare(job, declared.withTimes(times), previous);
        for (DeclaredStage stage : job.stages) {
            String name = retrySource(stage, declared);
            addLive(sources, name, job.timing.remembered(sources.get(name), Planner.placed(stage.input(), declared)));
        }
        return declared.withSchemas(declared.tables(), List.copyOf(sources.values()));
    }

    private static boolean hasGrownOrGone(long oldTtlMillis, long newTtlMillis) {
        return oldTtlMillis > 0 && (newTtlMillis == 0 || newTtlMillis > oldTtlMillis);
    }

    /** The source that takes a stage's dead letters again. A stage whose input has changed gets a new one. */
    static String retrySource(DeclaredStage stage, Catalog catalog) {
        Optional<String> timed = stage.input().job.timing.retrySource(stage);
        if (timed.isPresent()) return timed.get();
        if (stage.input() instanceof DeclaredSource source
                && source.flow.steps.size() == 1
                && stage.from().equals(source.flow)) return source.name;
        List<Catalog.Field> fields = Planner.placed(stage.input(), catalog);
        for (int attempt = 1; ; attempt++) {
            String name = Catalog.RETRY_PREFIX + stage.name() + (attempt == 1 ? "" : ":" + attempt);
            int index = catalog.sourceIndex(name);
            if (index < 0) return name;
            List<Catalog.Field> old = catalog.sources().get(index).fields();
            if (old.size() <= fields.size() && old.equals(fields.subList(0, old.size()))) return name;
        }
    }

    static Catalog.Field key(String name) {
        return new Catalog.Field(name, FieldType.STRING, Limits.KEY_BYTES, List.of(), Long.MIN_VALUE, true);
    }

    static void checkSize(String owner, List<Catalog.Field> fields) {
        checkSize(owner, fields, MAX_RECORD_BYTES);
    }

    static void checkSize(String owner, List<Catalog.Field> fields, int most) {
        long bytes = fields.stream()
                .mapToLong(field -> 10L + (long) field.size() * (field.type() == FieldType.FLOATS ? Float.BYTES : 1))
                .sum();
        require(bytes <= most, "the fields of " + owner + " may take " + bytes + " bytes, but the limit is " + most);
    }

    /** Every table and stage has its source, but only the job may write to an output. */
    private static void addLive(Map<String, Catalog.Source> sources, String name, List<Catalog.Field> fields) {
        sources.put(
                name,
                new Catalog.Source(
                        name, List.copyOf(fields), !SourceKind.of(name).writesOutput()));
    }

    private static List<Catalog.Field> merge(DeclaredSchema schema, List<Catalog.Field> before) {
        Map<String, Catalog.Field> fields = new LinkedHashMap<>();
        // A field that the job has dropped stays, but events need no longer give it.
        for (Catalog.Field old : before) fields.put(old.name(), SourceFields.withoutRules(old.name(), old));
        for (Catalog.Field field : schema.fields)
            fields.merge(field.name(), field, (old, now) -> FieldChanges.widened(schema.toString(), old, now));
        List<Catalog.Field> merged = List.copyOf(fields.values());
        checkSize(schema.toString(), merged);
        return merged;
    }
}
