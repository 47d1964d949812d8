package io.tidetable.engine.definition;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.StringField;
import io.tidetable.engine.tuple.RawTuple;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.FieldChanges;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that a job publishes, and what it follows. Both are built from ordinary sources, stages and outputs. */
public final class DeclaredFeeds {
    private final Definition job;
    private final List<Feeds.Published> published = new ArrayList<>();
    private final List<DeclaredSource> outputs = new ArrayList<>();

    /** The upstream table of each. */
    private final Map<DeclaredTable, String> copies = new LinkedHashMap<>();

    /** For each copy, what writes each of its fields, in the order of those writes. */
    private final List<FieldWriter[]> writers = new ArrayList<>();

    private record FieldWriter(String field, Flow.Mapper copier) {}

    DeclaredFeeds(Definition job) {
        this.job = job;
    }

    /** That catalog, which still has its predecessor's feeds, with those of the job. */
    static Catalog deploy(Definition job, Catalog catalog) {
        var declared = new Feeds(job.isBeingRestored() ? List.of() : job.feeds.published, job.feeds.followed());
        Catalog next = catalog.declaring(draft -> draft.feeds = declared.after(draft.feeds, catalog.version()));
        for (DeclaredOutput output : job.all(DeclaredOutput.class))
            next = DroppedFields.noted(next, output.catalogName(), Set.copyOf(sortedNames(output.handles())));
        for (Feeds.Published table : job.feeds.published) next = withRoomForRows(table, next);
        return next;
    }

    /** A row may hold longer values and more choices than this job declares, if an earlier job declared those. */
    private static Catalog withRoomForRows(Feeds.Published table, Catalog catalog) {
        List<Catalog.Source> sources = new ArrayList<>(catalog.sources());
        int number = catalog.sourceIndex(Outputs.PREFIX + Feeds.outputOf(table.table()));
        Catalog.Source output = sources.get(number);
        List<Catalog.Field> fields = new ArrayList<>(output.fields());
        for (Catalog.Field stored :
                catalog.tables().get(catalog.tableIndex(table.table())).fields())
            if (table.fields().contains(stored.name()))
                fields.replaceAll(own ->
                        own.name().equals(stored.name()) ? FieldChanges.widened(output.name(), stored, own) : own);
        Catalogs.checkSize(output.name(), fields, Outputs.RECORD_BYTES);
        sources.set(number, new Catalog.Source(output.name(), List.copyOf(fields), output.live()));
        return catalog.withSchemas(catalog.tables(), sources);
    }

    void publish(DeclaredTable table, Duration keepFor, List<Field> fields) {
        Definition.require(!fields.isEmpty(), table + " must publish at least one field");
        var changes = (DeclaredChanges) table.changes();
        var output = job.own(job.output(Feeds.outputOf(table.name), keepFor), DeclaredOutput.class);
        BooleanField exists = output.bool(Feeds.EXISTS);
        Flow.Mapper[] values = fields.stream()
                .map(field -> copier(changes.publishedValue(field), output.addLike(table, field)))
                .toArray(Flow.Mapper[]::new);
        changes.publishTo(output, (change, record) -> {
            record.set(output.key(), change, changes.key());
            record.set(exists, change.get(changes.exists()));
            for (Flow.Mapper value : values) value.map(change, record);
        });
        published.add(new Feeds.Published(table.name, sortedNames(fields), 0));
    }

    void follow(DeclaredSource source) {
        outputs.add(source);
    }

    void copy(String upstream, DeclaredTable copy) {
        Definition.checkName("table", upstream, Stream.empty());
        copies.put(copy, upstream);
    }

    /** Call when the job has declared itself, since a copy's fields are known only then. */
    void finish() {
        copies.keySet().forEach(this::addFillingStage);
        for (Feed feed : followed()) if (!feed.fillsCopy()) job.parameter(feed.skipParameter(), "");
    }

    private List<Feed> followed() {
        List<Feed> feeds = new ArrayList<>();
        outputs.forEach(source -> feeds.add(new Feed(source.name, "", sortedNames(source.handles()), 0)));
        for (DeclaredTable copy : loadingOrder())
            feeds.add(new Feed(Objects.requireNonNull(copies.get(copy)), copy.name, sortedNames(copy.handles()), 0));
        return feeds;
    }

    /** Each copy comes after those that its changes look up. Copies that look up each other keep the order of their declaring. */
    private List<DeclaredTable> loadingOrder() {
        List<DeclaredTable> left = new ArrayList<>(copies.keySet());
        List<DeclaredTable> order = new ArrayList<>();
        while (!left.isEmpty()) {
            order.add(left.stream()
                    .filter(copy -> copiesReachedFrom(copy.changes).stream()
                            .noneMatch(other -> !other.equals(copy) && left.contains(other)))
                    .findFirst()
                    .orElse(left.getFirst()));
            left.remove(order.getLast());
        }
        return order;
    }

    /** The copies that those changes may lead the job to look up in the same epoch. */
    Set<DeclaredTable> copiesReachedFrom(@Nullable DeclaredChanges changes) {
        if (changes == null) return Set.of();
        return changes.stagesReached().stream()
                .map(DeclaredStage::table)
                .filter(copies::containsKey)
                .collect(Collectors.toSet());
    }

    boolean isCopy(DeclaredTable table) {
        return copies.containsKey(table);
    }

    private void addFillingStage(DeclaredTable copy) {
        Definition.require(
                copy.folds.isEmpty() && copy.expiryMillis == 0,
                copy + " is a copy, so no stage may write it, and it has no lifetime of its own");
        Definition.require(!copy.fields.isEmpty(), copy + " is a copy, and must declare at least one field");
        DeclaredSource source = job.addBuiltIn(new DeclaredSource(job, Feed.PREFIX + copy.name));
        StringField key = source.key(Catalogs.KEY.name());
        BooleanField exists = source.bool(Feeds.EXISTS);
        FieldWriter[] values = copy.handles().stream()
                .map(field -> new FieldWriter(field.name(), copier(source.addLike(copy, field), field)))
                .toArray(FieldWriter[]::new);
        writers.add(values);
        source.flow.addBuiltInStage(source.name, key, copy, (change, row, _) -> {
            if (!change.get(exists)) row.delete();
            else for (FieldWriter value : values) value.copier.map(change, row);
        });
    }

    /** For the revised rules. A digest depends on the order of the writes, and that of the declarations may differ between JVMs. */
    void fillCopiesByName() {
        for (FieldWriter[] values : writers) Arrays.sort(values, Comparator.comparing(FieldWriter::field));
    }

    private static List<String> sortedNames(List<Field> fields) {
        return fields.stream().map(Field::name).sorted().toList();
    }

    /** Copies between two fields of one type. A choice goes by its number, since after a rollback the job's enum may lack it. */
    private static Flow.Mapper copier(Field from, Field to) {
        return switch (from) {
            case IntegerField field -> (in, out) -> out.set((IntegerField) to, in.get(field));
            case DoubleField field -> (in, out) -> out.set((DoubleField) to, in.get(field));
            case BooleanField field -> (in, out) -> out.set((BooleanField) to, in.get(field));
            case BinaryField field -> (in, out) -> out.set((BinaryField) to, in, field);
            case ChoiceField<?> field ->
                (in, out) -> ((RawTuple) out).setChoiceIndex((ChoiceField<?>) to, ((RawTuple) in).choiceIndex(field));
            case FloatsField field ->
                (in, out) -> {
                    for (int i = 0; i < field.length(); i++) out.set((FloatsField) to, i, in.get(field, i));
                };
        };
    }
}
