package io.tidetable.wire;

import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import io.tidetable.wire.names.WindowField;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The schemas that a cluster knows. Tables, sources and fields are numbered by position. They are only ever appended,
 * so a number keeps its meaning through every deploy and rollback.
 *
 * @param duties those of the current job. Releases up to 0.6.0 recorded none.
 * @param undatedWatches the tables whose changes an earlier release's job has taken since a time that nobody knows. No epoch
 *     opens while there is one.
 */
public record Catalog(
        int version,
        List<Table> tables,
        List<Source> sources,
        @Since(Format.V6) List<Duty> duties,
        @Since(Format.V6) List<String> undatedWatches,
        @Since(Format.V6) Declarations declarations,
        @Since(Format.V6) DeployTimes times) {
    /** Table 0 holds the records that could not be processed. Its keys start with their partition and a dash. */
    public static final String DEAD_LETTERS = TableKind.DeadLetters.NAME;

    /** Each table has a source of this prefix and its name. A record is a key and the table's fields; it replaces the row. */
    public static final String IMPORT_PREFIX = SourceKind.Import.PREFIX;

    /** The source that imports dead letters. */
    public static final String LETTER_SOURCE = IMPORT_PREFIX + DEAD_LETTERS;

    /** A stage that no source of the job feeds alone has a source of this prefix, which takes its dead letters again. */
    public static final String RETRY_PREFIX = SourceKind.Retry.PREFIX;

    /** A timer's stage has a source of this prefix and its name for that. */
    public static final String TIMER_PREFIX = SourceKind.Retry.TIMER_PREFIX;

    /** Before a table's name, in that of the stage which removes its expired rows if the job takes its changes. */
    public static final String EXPIRY_PREFIX = "expiry:";

    /** Follows a source's name, in that of the timer's stage which works out its watermark. */
    public static final String TICK_SUFFIX = "_tick";

    /** The key of the one row of a table that {@link #showsAClock shows a clock}. */
    public static final String CLOCK_KEY = "now";

    /** Stands between a table's name and a stage's, in the name of the table where that stage's records wait for the watermark. */
    public static final String HELD_INFIX = TableKind.Held.INFIX;

    /** The position of a stream with this prefix says where the nodes go on reading a Kafka partition. */
    public static final String KAFKA_STREAM_PREFIX = StreamKind.KAFKA_PREFIX;

    /** The names of all streams that have ever sent dead letters again start with this and a dash. */
    public static final String RESEND_STREAM = StreamKind.RESEND_STEM;

    /**
     * Those that do so now start with this. No closure of a prefix covers them: they are few, and a resend can neither
     * do without them nor take other names.
     */
    public static final String RESEND_PREFIX = StreamKind.RESEND_PREFIX;

    /** Before the source's name, in the dead letter of a record that must be decoded before the source can take it. */
    public static final String UNDECODED_PREFIX = SourceKind.Undecoded.PREFIX;

    /** A restore gives this prefix to the cluster's own tables and sources, which are empty, to free their names. A dropped table gets it too. */
    public static final String REPLACED_PREFIX = TableKind.Replaced.PREFIX;

    /**
     * @param size the most bytes of a string or bytes field, or the length of a float vector
     * @param least the lowest value that an event may give an integer
     * @param required whether an event must name this field
     * @param mostItems if above 0, the field is a string that holds a {@code ListText} of up to that many items
     * @param mostItemBytes the most bytes of one of those items
     */
    public record Field(
            String name,
            FieldType type,
            int size,
            List<String> choices,
            long least,
            boolean required,
            @Since(Format.V6) int mostItems,
            @Since(Format.V6) int mostItemBytes) {
        public Field(String name, FieldType type, int size, List<String> choices, long least, boolean required) {
            this(name, type, size, choices, least, required, 0, 0);
        }

        public boolean holdsList() {
            return mostItems > 0;
        }
    }

    /** @param expiryMillis how long, in batch time, a row outlives its last write; 0 for ever */
    public record Table(String name, List<Field> fields, long expiryMillis) {
        public TableKind kind() {
            return TableKind.of(name);
        }
    }

    /** @param live false if the current job no longer reads it */
    public record Source(String name, List<Field> fields, boolean live) {
        public SourceKind kind() {
            return SourceKind.of(name);
        }
    }

    public Catalog(int version, List<Table> tables, List<Source> sources) {
        this(version, tables, sources, List.of(), List.of(), Declarations.NONE, DeployTimes.NONE);
    }

    /** A source's name that holds in any cluster: that of a retry source lacks the number that changed inputs gave it. */
    public static String role(String source) {
        return SourceKind.of(source) instanceof SourceKind.Retry ? source.replaceFirst(":\\d+$", "") : source;
    }

    /** Whether a table or source is there only to keep its number from being used again. */
    public static boolean isReplaced(String name) {
        return TableKind.of(name) instanceof TableKind.Replaced
                || (SourceKind.of(name) instanceof SourceKind.Import imports
                        && TableKind.of(imports.table()) instanceof TableKind.Replaced);
    }

    /** Whether the table is the cluster's own. No name that a job declares has a colon. */
    public static boolean isBuiltIn(String table) {
        return !(TableKind.of(table) instanceof TableKind.Declared);
    }

    /** Whether the current job has timers, which event time needs too. */
    public boolean hasTimers() {
        return sources.stream()
                .anyMatch(
                        source -> source.live() && source.kind() instanceof SourceKind.Retry retry && retry.isTimer());
    }

    /** Whether the current job takes the changes of the table of that number, and so is told of each expiry. */
    public boolean isWatched(int table) {
        int expiries =
                sourceIndex(RETRY_PREFIX + EXPIRY_PREFIX + tables.get(table).name());
        return expiries >= 0 && sources.get(expiries).live();
    }

    /** The numbers of the watched tables that are not copies. */
    public List<Integer> watchedOwnTables() {
        return IntStream.range(0, tables.size())
                .filter(table -> isWatched(table)
                        && feeds().filling(tables.get(table).name()).isEmpty())
                .boxed()
                .toList();
    }

    /** Whether the source of that number is the feed of a copy. */
    public boolean fillsCopy(int source) {
        return source >= 0 && source < sources.size() && sources.get(source).kind() instanceof SourceKind.Copy;
    }

    /** Whether the current job keeps a watermark for the source of that number. */
    public boolean hasEventTime(int source) {
        int tick = sourceIndex(TIMER_PREFIX + sources.get(source).name() + TICK_SUFFIX);
        return tick >= 0 && sources.get(tick).live();
    }

    /**
     * How many fields the source had before any deploy added one. Later ones are left off the end of a packed event while
     * they have their defaults. So an event packs to the same bytes before and after such a deploy, and a resend has the
     * checksum of the first sending.
     */
    public int firstWidth(String source) {
        return declarations
                .firstWidths()
                .getOrDefault(source, sources.get(sourceIndex(source)).fields().size());
    }

    /** Whether any row or output record may have a deadline. */
    public boolean rowsMayExpire() {
        return times.formerLifetimeMillis() > 0 || tables.stream().anyMatch(table -> table.expiryMillis() > 0);
    }

    public Catalog withSchemas(List<Table> otherTables, List<Source> otherSources) {
        return new Catalog(
                version,
                List.copyOf(otherTables),
                List.copyOf(otherSources),
                duties,
                undatedWatches,
                declarations,
                times);
    }

    /** This catalog with the declarations and times of another. */
    public Catalog withHistoryOf(Catalog other) {
        return new Catalog(version, tables, sources, duties, undatedWatches, other.declarations, other.times);
    }

    public Catalog declaring(Consumer<Declarations.Draft> change) {
        var draft = new Declarations.Draft(declarations);
        change.accept(draft);
        return new Catalog(version, tables, sources, duties, undatedWatches, draft.finish(), times);
    }

    public Catalog withTimes(DeployTimes other) {
        return new Catalog(version, tables, sources, duties, undatedWatches, declarations, other);
    }

    public Catalog withDuties(List<Duty> declared) {
        return new Catalog(version, tables, sources, declared, undatedWatches, declarations, times);
    }

    public Catalog withUndatedWatches(List<String> undated) {
        return new Catalog(version, tables, sources, duties, undated, declarations, times);
    }

    /** The same schemas, for a deploy of the same job. */
    public Catalog nextVersion() {
        return new Catalog(version + 1, tables, sources, duties, undatedWatches, declarations, times);
    }

    /** The fields of that table that a window of any job has written. */
    public List<WindowField> windowFields(String table) {
        return declarations.windowFields().getOrDefault(table, List.of());
    }

    public Derivations derivations() {
        return declarations.derivations();
    }

    /** Whether epochs may have work that no input brings: timers, expiries, or a walk over a table's rows. */
    public boolean hasOwnWork() {
        return hasTimers()
                || rowsMayExpire()
                || derivations().fills().stream().anyMatch(Derivations.Fill::walks)
                || tables.stream().anyMatch(table -> TableKind.isAbandoned(table.name()));
    }

    public Feeds feeds() {
        return declarations.feeds();
    }

    /** The names that the job has given, without those that every job has or that the engine makes up. */
    public JobNames names() {
        return new JobNames(
                version,
                true,
                tables.stream()
                        .map(Table::name)
                        .filter(name -> !isBuiltIn(name) && !showsAClock(name))
                        .toList(),
                outputNames(),
                sources.stream()
                        .filter(source -> source.live() && source.kind() instanceof SourceKind.Declared)
                        .map(Source::name)
                        .toList(),
                feeds().followed().stream().map(Feed::output).toList());
    }

    public List<String> outputNames() {
        return tables.stream()
                .flatMap(table -> table.kind() instanceof TableKind.Log log ? Stream.of(log.output()) : Stream.empty())
                .toList();
    }

    /** The tables that show watermarks. Clients look in main first, so no other job may declare a table with the name of one of main's. */
    public List<String> clockTables() {
        return tables.stream().map(Table::name).filter(this::showsAClock).toList();
    }

    /** Such a table is named after its source, and several jobs may have a source of one name. */
    public boolean showsAClock(String table) {
        return table.endsWith("_time") && sourceIndex(TIMER_PREFIX + table.replaceFirst("_time$", TICK_SUFFIX)) >= 0;
    }

    /** The table's number, or -1. */
    public int tableIndex(String name) {
        return tables.stream().map(Table::name).toList().indexOf(name);
    }

    /** The source's number, or -1. */
    public int sourceIndex(String name) {
        return sources.stream().map(Source::name).toList().indexOf(name);
    }

    /** Whether the source of that name takes batches of that kind. */
    public static boolean takes(String source, BatchKind kind) {
        return switch (kind) {
            case EVENTS, KAFKA_RECORDS -> true;
            case DATED_ROWS -> SourceKind.of(source) instanceof SourceKind.Import;
            case RESENT_LETTERS -> source.equals(LETTER_SOURCE);
        };
    }
}
