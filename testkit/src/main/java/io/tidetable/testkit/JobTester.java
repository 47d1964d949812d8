package io.tidetable.testkit;

import io.tidetable.api.Job;
import io.tidetable.client.EventBatch;
import io.tidetable.client.History;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.RowPage;
import io.tidetable.client.Schema;
import io.tidetable.client.Update;
import io.tidetable.client.internal.derived.RowPast;
import io.tidetable.core.spi.engine.OutputDeadline;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.FieldAnswers;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.RenamedUnits;
import io.tidetable.wire.derived.IndexRows;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.kind.TableKind;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on the real engine, inside a test and on its thread. Each record is folded twice before it counts, and each
 * epoch is run several times and replayed from a checkpoint, so code that is not deterministic fails here first.
 */
public final class JobTester implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final OffHeapEngine engine = new OffHeapEngine(_ -> Objects.requireNonNull(this.job), 1);
    private final Partitions partitions = new Partitions(engine);
    private final Set<Update.Identity> usedKeys = new HashSet<>();
    private @Nullable Job job;
    private Deployed deployed;
    private Instant time = Instant.parse("2026-01-01T00:00:00Z");
    private long lastEpochMillis;

    private record Deployed(Map<String, String> parameters, Catalog catalog, Program program) {}

    public JobTester(Job job) {
        this(job, Map.of());
    }

    /** @throws IllegalArgumentException with the cause, if a cluster would refuse the job */
    public JobTester(Job job, Map<String, String> parameters) {
        deployed = load(job, parameters, null, List.of());
    }

    /**
     * Runs what is waiting, and then switches to another job, keeping the rows. As in a cluster, the running parameters
     * carry over, and these are added to them.
     *
     * @throws IllegalArgumentException with the cause, if a cluster would refuse the deploy
     */
    public JobTester deploy(Job next, Map<String, String> parameters) {
        return deploy(next, parameters, Set.of());
    }

    /**
     * @param dropped what the new job may lack, as {@code job deploy --drop} names it, such as {@code "timer:carts.idle_at"}. The flags
     *     {@code --renamed} and {@code --replaced} are written as in {@code "renamed:orders.cents=amount"}.
     */
    public JobTester deploy(Job next, Map<String, String> parameters, Set<String> dropped) {
        return deploy(next, parameters, dropped, Set.of());
    }

    /** @param droppedParameters the names of running parameters that are not to carry over */
    public JobTester deploy(
            Job next, Map<String, String> parameters, Set<String> dropped, Set<String> droppedParameters) {
        if (partitions.hasInput()) runEpoch();
        Map<String, String> all = new HashMap<>(deployed.parameters);
        all.keySet().removeAll(droppedParameters);
        all.putAll(parameters);
        deployed = load(
                next, all, deployed.catalog, dropped.stream().map(Duty::parse).toList());
        return this;
    }

    /**
     * Adds an event to the next epoch. Values are numbers, booleans, strings (for choices too), byte[] or float[].
     *
     * <p>A source's events form one stream, so in event time a late one becomes a dead letter.
     */
    public JobTester send(String source, Map<String, ?> event) {
        int number = known(deployed.catalog.sourceIndex(source), "source", source);
        Catalog.Source declared = deployed.catalog.sources().get(number);
        Schema schema =
                new Schema(source, number, declared.fields()).with(Schema.Dropped.in(deployed.catalog, declared));
        EventBatch batch = new EventBatch(schema);
        event.forEach((field, value) -> {
            if (schema.find(field) < 0 && schema.dropped().declared().isReplaced(field)) batch.giveReplaced(field);
            else if (!schema.dropped().declared().ignores(field)) batch.set(schema.field(field), value);
        });
        batch.endEvent();
        partitions.add(number, batch.toBytes());
        return this;
    }

    /** Has the next epoch set a row of a {@linkplain io.tidetable.api.JobBuilder#copyOf copy} before its events, as its feed would. */
    public JobTester feed(String copy, String key, Map<String, ?> fields) {
        Map<String, Object> change = new HashMap<>(fields);
        change.put("key", key);
        change.put(Feeds.EXISTS, true);
        return send(Feed.PREFIX + copy, change);
    }

    /** Adds a point update, which the next epoch applies before its events. A repeat of an idempotency key does nothing. */
    public JobTester update(Update update) {
        RowUpdate resolved = update.resolve(table(update.row().table()));
        resolved.check(deployed.catalog);
        if (update.identity().map(usedKeys::add).orElse(true)) partitions.update(resolved);
        return this;
    }

    /** Moves the batch time on, beyond the 500 ms that each epoch adds. Reads show it after the next epoch. */
    public JobTester advance(Duration by) {
        if (by.isNegative()) throw new IllegalArgumentException("batch time never goes back");
        time = time.plus(by);
        return this;
    }

    /** @throws AssertionError if the job is not deterministic */
    public JobTester runEpoch() {
        time = time.plus(INTERVAL);
        lastEpochMillis = time.toEpochMilli();
        partitions.runAndReplay(deployed.program, deployed.catalog, lastEpochMillis);
        return this;
    }

    /** Runs an epoch for every 500 ms of that time, as a cluster does while timers or event time wait for it to pass. */
    public JobTester runFor(Duration duration) {
        for (Instant end = time.plus(duration); time.isBefore(end); ) runEpoch();
        return this;
    }

    /** The batch time, in milliseconds since 1970. It starts at 2026-01-01T00:00:00Z. */
    public long timeMillis() {
        return time.toEpochMilli();
    }

    /** @throws NoSuchElementException if the last epoch has no such row */
    public Row row(String table, String key) {
        Row row = rows(table).get(key);
        if (row == null)
            throw new NoSuchElementException(
                    "table '" + table + "' has no row '" + key + "'; dead letters: " + deadLetters());
        return row;
    }

    /** A table as of the last epoch, by key. */
    public NavigableMap<String, Row> rows(String table) {
        Schema schema = table(table);
        NavigableMap<String, Row> rows = new TreeMap<>();
        for (byte[] page : partitions.scan(schema.number()))
            new RowPage(schema, page).forEach((key, row) -> rows.put(new String(key, StandardCharsets.UTF_8), row));
        return rows;
    }

    /** The changes of a row's kept fields, newest first. An update's account is {@code test}. */
    public List<History.Change> history(String table, String key) {
        return past(table, key).history().changes();
    }

    /** The kept fields at that batch time, unless there was no row then. A time that a cluster would refuse is refused. */
    public Optional<Row> rowAsOf(String table, String key, long timeMillis) {
        return Optional.ofNullable(past(table, key).asOf(timeMillis, List.of()).row());
    }

    private RowPast past(String table, String key) {
        Schema schema = table(table);
        return new RowPast(
                schema,
                deployed.catalog.derivations().history(table).orElseThrow(() -> RowPast.noneOf(table)),
                partitions.epoch(),
                false,
                lastEpochMillis,
                rows(table).get(key),
                rows(new TableKind.History(table).name()).get(key));
    }

    /** The keys of the rows that the field's index lists for a string, bytes or a number, in order. */
    public List<String> keysBy(String table, String field, Object value) {
        if (!deployed.catalog.derivations().isIndexed(table, field))
            throw new IllegalArgumentException("table '" + table + "' has no index on '" + field + "'");
        String wanted = value instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : value.toString();
        Row entry = rows(new TableKind.Index(table, field).name()).get(wanted);
        if (entry == null) return List.of();
        List<byte[]> keys = IndexRows.keysIn(entry.getBytes(IndexRows.KEYS));
        if (keys.isEmpty()) throw new IllegalStateException("the value has had more rows than an index lists");
        return keys.stream()
                .map(key -> new String(key, StandardCharsets.UTF_8))
                .filter(rows(table)::containsKey)
                .sorted()
                .toList();
    }

    /** The records of an output that are still kept, in the order of their epochs, and one key's in the order made. */
    public List<OutputRecord> output(String output) {
        Catalog catalog = deployed.catalog;
        int table = known(catalog.tableIndex(Outputs.PREFIX + output), "output", output);
        Catalog.Source log = catalog.sources().get(catalog.sourceIndex(Outputs.PREFIX + output));
        var schema = new Schema(output, table, log.fields()).with(Schema.Dropped.in(catalog, log));
        return partitions.output(table).stream()
                .flatMap(batch -> OutputRecord.of(schema, batch).stream())
                .toList();
    }

    /** The records that failed so far, each with its {@code cause} and {@code stage}. */
    public List<Row> deadLetters() {
        return List.copyOf(rows(Catalog.DEAD_LETTERS).values());
    }

    @Override
    public void close() {
        engine.close();
    }

    private Deployed load(Job next, Map<String, String> parameters, @Nullable Catalog previous, List<Duty> dropped) {
        job = next;
        JobSpec spec = new JobSpec(
                new byte[0],
                parameters.entrySet().stream()
                        .map(entry -> new JobSpec.Parameter(entry.getKey(), entry.getValue()))
                        .toList());
        Catalog catalog = TimerDates.dated(
                engine.describe(spec, previous == null ? null : FieldAnswers.noted(previous, dropped)),
                lastEpochMillis);
        if (previous != null) {
            RenamedUnits.check(previous, spec, catalog);
            var duties = new DutyChange(previous.duties(), catalog.duties(), dropped)
                    .withCopies(previous, catalog)
                    .withDerived(previous, catalog)
                    .withFields(previous, catalog);
            Optional<String> problem = FieldAnswers.misfit(catalog, dropped)
                    .or(() -> duties.problem(
                            "deploy", stage -> !rows(stage.heldTable()).isEmpty()));
            if (problem.isPresent()) throw new IllegalArgumentException(problem.get());
            List<OutputDeadline> deadlines = partitions.outputDeadlines(previous);
            catalog = OutputFloors.raised(previous, catalog, table -> OutputDeadline.last(deadlines, table));
            catalog = OutputFields.dated(catalog, partitions.epoch() + 1, lastEpochMillis);
        }
        return new Deployed(Map.copyOf(parameters), catalog, engine.load(spec, catalog, Partitions.COUNT));
    }

    private Schema table(String name) {
        int number = known(deployed.catalog.tableIndex(name), "table", name);
        return new Schema(name, number, deployed.catalog.tables().get(number).fields());
    }

    private static int known(int number, String kind, String name) {
        if (number < 0) throw new IllegalArgumentException("the job has no " + kind + " '" + name + "'");
        return number;
    }
}
