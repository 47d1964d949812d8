package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Projection;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.jobs.Lapse;
import io.tidetable.wire.names.FieldNames;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.SourceNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A table's or a source's fields, by name and by number. */
public final class Schema {
    private static final int CACHED_SELECTIONS = 64;

    private final @Nullable JobId job;
    private final String name;
    private final int number;
    private final int firstWidth;
    private final Dropped dropped;
    private final long declaredBytes;
    private final long vectorBytes;
    private final Projection projection;
    private final @Nullable Schema whole;
    private final Map<List<String>, Schema> selections = new ConcurrentHashMap<>();
    private final List<Catalog.Field> fields;
    private final Catalog.Field[] readAs;
    private final Map<String, Integer> byName = new LinkedHashMap<>();
    private final Map<String, List<Integer>> byParent = new HashMap<>();

    /** Most reads repeat the last one's choice, whose names then need no hashing. Threads may race for it. */
    private @Nullable Chosen lastChosen;

    /**
     * The fields that a source or an output keeps, although the running job does not declare them.
     *
     * @param renames the replaced fields that an event may not give without their successors
     * @param lapses for an output: the epochs whose records lack some fields
     * @param declared for a source: what its jobs have said of its names
     * @param renamed the fields whose values count as their successors'
     * @param replaced as {@code renames}, with those that a sender has excused
     */
    public record Dropped(
            Set<String> names,
            List<Rename> renames,
            List<Lapse> lapses,
            SourceNames declared,
            List<Rename> renamed,
            List<Rename> replaced) {
        public static final Dropped NONE = new Dropped(Set.of(), List.of(), List.of());

        /** For a schema without declared names. */
        public Dropped(Set<String> names, List<Rename> renames, List<Lapse> lapses) {
            this(names, renames, lapses, SourceNames.NONE, List.of(), renames);
        }

        public Dropped keepingRenames(Predicate<Rename> kept) {
            return new Dropped(names, renames.stream().filter(kept).toList(), lapses, declared, renamed, replaced);
        }

        /** Without the rule against events that have a replaced name, and lack one of those successors. */
        private Dropped excusing(Predicate<String> successors, List<Catalog.Field> fields) {
            List<FormerName> former = declared.former().stream()
                    .map(each -> each.fate() == FormerName.Fate.REPLACED && successors.test(each.successor())
                            ? FormerName.ignored(each.name())
                            : each)
                    .toList();
            return new Dropped(names, renames, lapses, new SourceNames(former, declared.optional()), renamed, replaced)
                    .keepingRenames(pair ->
                            !successors.test(fields.get(pair.successor()).name()));
        }

        public static Dropped in(Catalog catalog, Catalog.Source source) {
            SourceNames declared = DeclaredNames.of(catalog, source.name());
            List<Rename> replaced = Rename.replaced(declared, source.fields());
            return new Dropped(
                    DroppedFields.of(catalog, source.name()),
                    replaced,
                    catalog.feeds().lapses().stream()
                            .filter(lapse -> source.name().equals(Outputs.PREFIX + lapse.output()))
                            .toList(),
                    declared,
                    Rename.renamed(declared, source.fields()),
                    replaced);
        }
    }

    private record Chosen(List<String> names, Schema schema) {}

    public Schema(String name, int number, List<Catalog.Field> fields) {
        this(name, number, fields, fields.size());
    }

    /** @param firstWidth as in {@link Catalog#firstWidth} */
    public Schema(String name, int number, List<Catalog.Field> fields, int firstWidth) {
        this(null, name, number, fields, firstWidth, Dropped.NONE, Projection.ALL, null);
    }

    private Schema(
            @Nullable JobId job,
            String name,
            int number,
            List<Catalog.Field> fields,
            int firstWidth,
            Dropped dropped,
            Projection projection,
            @Nullable Schema whole) {
        this.job = job;
        this.dropped = dropped;
        this.projection = projection;
        this.whole = whole;
        this.firstWidth = firstWidth;
        this.name = name;
        this.number = number;
        this.fields = List.copyOf(fields);
        readAs = fields.toArray(Catalog.Field[]::new);
        for (Rename pair : dropped.renamed)
            readAs[pair.dropped()] = underFormerName(fields.get(pair.dropped()).name(), fields.get(pair.successor()));
        declaredBytes = fields.stream()
                .mapToLong(field -> (long) field.size() * (field.type() == FieldType.FLOATS ? Float.BYTES : 1))
                .sum();
        vectorBytes = fields.stream()
                .filter(field -> field.type() == FieldType.FLOATS)
                .mapToLong(field -> (long) field.size() * Float.BYTES)
                .sum();
        for (int i = 0; i < fields.size(); i++) {
            String path = fields.get(i).name();
            byName.put(path, i);
            for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1))
                byParent.computeIfAbsent(path.substring(0, dot), parent -> new ArrayList<>())
                        .add(i);
        }
        byParent.replaceAll((parent, numbers) -> List.copyOf(numbers));
    }

    /** A former name that says "time" goes on taking times, although its successor's does not say so. */
    private static Catalog.Field underFormerName(String former, Catalog.Field now) {
        boolean saysMore = FieldNames.speaksOfTime(former)
                && !FieldNames.isTime(now.name())
                && FieldNames.unitOf(former) == FieldNames.unitOf(now.name());
        return new Catalog.Field(
                saysMore ? former : now.name(),
                now.type(),
                now.size(),
                now.choices(),
                now.least(),
                now.required(),
                now.mostItems(),
                now.mostItemBytes());
    }

    /** The same schema, whose {@link #number} counts in that job alone. */
    public Schema inJob(JobId owner) {
        return new Schema(owner, name, number, fields, firstWidth, dropped, projection, whole);
    }

    public Schema with(Dropped other) {
        return new Schema(job, name, number, fields, firstWidth, other, projection, whole);
    }

    /** For a sender whose events lack those fields on purpose, although they may have the names that those have replaced. */
    public Schema excusing(Predicate<String> successors) {
        return with(dropped.excusing(successors, fields));
    }

    /** An output's schema for its records of that epoch. The fields that their job had dropped keep their places, but have no names. */
    public Schema asOf(long epoch, long timeMillis) {
        List<String> lacking = dropped.lapses.stream()
                .filter(lapse -> lapse.covers(epoch, timeMillis))
                .flatMap(lapse -> lapse.fields().stream())
                .toList();
        if (lacking.isEmpty()) return this;
        Schema then = with(dropped);
        lacking.forEach(then.byName::remove);
        return then;
    }

    /** False for a field that keeps its place in an output's record, although the job that made the record had dropped it. */
    public boolean isGiven(int field) {
        return byName.size() == fields.size()
                || byName.containsKey(fields.get(field).name());
    }

    public Dropped dropped() {
        return dropped;
    }

    public boolean isDropped(int field) {
        return dropped.names.contains(fields.get(field).name());
    }

    /** The number of the field that gets that one's values. It differs only for a former name. */
    public int successorOf(int field) {
        for (Rename pair : dropped.renamed) if (pair.dropped() == field) return pair.successor();
        return field;
    }

    /** The declaration that a value for that field must meet, and whose name gives the unit of a time. A former name has its successor's. */
    public Catalog.Field readAs(int field) {
        return readAs[field];
    }

    /** Whether the test holds for the field, or for one of its former names. */
    public boolean underAnyName(int field, IntPredicate test) {
        if (test.test(field)) return true;
        for (Rename pair : dropped.renamed) if (pair.successor() == field && test.test(pair.dropped())) return true;
        return false;
    }

    /** The job of a source that a client gave. */
    public Optional<JobId> job() {
        return Optional.ofNullable(job);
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

    /** How many of its fields every packed event has. */
    public int firstWidth() {
        return firstWidth;
    }

    /** The most that a row's strings, bytes and vectors can take together. */
    public long declaredBytes() {
        return declaredBytes;
    }

    /** What a row of that packed length counts against limits on replies. A vector that was never written is stored as one byte, but is shown in full. */
    public long shownBytes(int packedBytes) {
        return Math.max(vectorBytes, packedBytes);
    }

    /**
     * The table with only these fields, each once and in the table's order.
     *
     * @throws UnknownNameException if the table lacks one
     */
    @SuppressWarnings("ReferenceEquality") // The copy of an immutable list is that list.
    public Schema select(List<String> names) {
        if (whole != null) return whole.select(names);
        Chosen last = lastChosen;
        if (last != null && last.names == names) return last.schema;
        Schema selected = selections.get(names);
        if (selected != null) {
            lastChosen = new Chosen(List.copyOf(names), selected);
            return selected;
        }
        BitSet numbers = new BitSet();
        for (String field : names) numbers.set(field(field));
        List<Catalog.Field> chosen = numbers.stream().mapToObj(fields::get).toList();
        selected = new Schema(job, name, number, chosen, chosen.size(), Dropped.NONE, Projection.of(numbers), this);
        if (selections.size() >= CACHED_SELECTIONS) selections.clear();
        if (names.size() == chosen.size()) selections.put(List.copyOf(names), selected);
        return selected;
    }

    /** Which of the {@link #whole} table's fields this schema has. */
    public Projection projection() {
        return projection;
    }

    /** The schema from which this one was {@linkplain #select selected}, or else this one. */
    public Schema whole() {
        return whole == null ? this : whole;
    }

    /** As it may have been before a deploy: from those numbers on, no field is required, and none has a lower bound. None counts as replaced. */
    public Schema withoutRules(int requiredFrom, int boundsFrom) {
        List<Catalog.Field> eased = new ArrayList<>();
        for (Catalog.Field field : fields)
            eased.add(new Catalog.Field(
                    field.name(),
                    field.type(),
                    field.size(),
                    field.choices(),
                    eased.size() < boundsFrom ? field.least() : Long.MIN_VALUE,
                    eased.size() < requiredFrom && field.required(),
                    field.mostItems(),
                    field.mostItemBytes()));
        return new Schema(
                job,
                name,
                number,
                eased,
                firstWidth,
                dropped.excusing(successor -> true, fields),
                Projection.ALL,
                null);
    }

    /** The field's number, or -1. */
    public int find(String field) {
        return byName.getOrDefault(field, -1);
    }

    /** The numbers of the fields whose names start with this path and a dot. */
    public List<Integer> fieldsUnder(String path) {
        return byParent.getOrDefault(path, List.of());
    }

    /** @throws UnknownNameException if there is no such field */
    public int field(String field) {
        int found = find(field);
        if (found < 0) throw new UnknownNameException("field", field, List.copyOf(byName.keySet()));
        return found;
    }
}
