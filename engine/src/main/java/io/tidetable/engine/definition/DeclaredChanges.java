package io.tidetable.engine.definition;

import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.Changes;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.StringField;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.WatchDates;
import io.tidetable.wire.kind.TableKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table's changes as the job declared them. A change has only those fields of the row that the job has asked for. */
final class DeclaredChanges extends DeclaredFlow implements Changes {
    /** The schema of a change: the {@link Watch#OWN_FIELDS}, and then those that are copied from the row. */
    static final class Fields extends DeclaredSchema {
        private final DeclaredTable table;
        private final Map<Copy, Field> copies = new LinkedHashMap<>();

        private Fields(DeclaredTable table, String name) {
            super(table.job, "change of table", name);
            this.table = table;
        }

        @Override
        void arrange(Comparator<String> byName) {
            super.arrange(byName);
            List<Copy> arranged = copies.keySet().stream()
                    .sorted(Comparator.comparing(Copy::name, byName))
                    .toList();
            for (Copy copy : arranged) copies.put(copy, Objects.requireNonNull(copies.remove(copy)));
        }

        /** A row may hold longer values and more choices than this job declares, if an earlier one did. */
        List<Catalog.Field> placed(Catalog catalog) {
            List<Catalog.Field> row = Planner.placed(table, catalog);
            List<Catalog.Field> placed = new ArrayList<>(fields.subList(0, Watch.OWN_FIELDS));
            for (Copy copy : copies.keySet()) placed.add(copy.of(row.get(copy.positionIn(row))));
            return placed;
        }
    }

    private record Copy(String field, boolean after) {
        int positionIn(List<Catalog.Field> row) {
            return row.stream().map(Catalog.Field::name).toList().indexOf(field);
        }

        String name() {
            return (after ? "after_" : "before_") + field;
        }

        Catalog.Field of(Catalog.Field original) {
            return new Catalog.Field(
                    name(), original.type(), original.size(), original.choices(), Long.MIN_VALUE, false);
        }
    }

    private final Fields change;
    private final StringField key;
    private final ChoiceField<Cause> cause;
    private final BooleanField existed;
    private final BooleanField exists;
    final Watch.Taker taker;
    private final @Nullable DeclaredFill fill;
    private final Set<Copy> named = new HashSet<>();
    private final Set<Copy> published = new HashSet<>();
    /** The place, among the steps, of the one that publishes the table; -1 if there is none. */
    private int publishing = -1;

    /** Call it once every stage that writes the table has been declared. */
    DeclaredChanges(DeclaredTable table, Watch.Taker taker, TableKind.@Nullable Fill start) {
        super(
                table.job.addBuiltIn(new Fields(table, start == null ? table.name : table.name + "." + start.flow())),
                "the changes of " + table,
                table.lastRoundWritten + 1);
        this.taker = taker;
        change = (Fields) schema;
        key = change.string("key");
        cause = change.choice("cause", Cause.class);
        existed = change.bool("existed");
        exists = change.bool("exists");
        table.watch();
        table.allChanges.add(this);
        fill = start == null ? null : new DeclaredFill(this, table, start);
    }

    @Override
    public StringField key() {
        return key;
    }

    @Override
    public ChoiceField<Cause> cause() {
        return cause;
    }

    @Override
    public BooleanField existed() {
        return existed;
    }

    @Override
    public BooleanField exists() {
        return exists;
    }

    @Override
    public <F extends Field> F before(F field) {
        return copy(field, false, named);
    }

    @Override
    public <F extends Field> F after(F field) {
        return copy(field, true, named);
    }

    /** As {@link #after}, but a write that alters only such fields is no change for the job's own steps. */
    Field publishedValue(Field field) {
        return copy(field, true, published);
    }

    void publishTo(DeclaredOutput output, Mapper mapper) {
        publishing = steps.size();
        output.takeFrom((DeclaredFlow) map(output, mapper), false);
    }

    Optional<DeclaredFill> fill() {
        return Optional.ofNullable(fill);
    }

    /** False if they are only published or indexed. */
    boolean reachJob() {
        return taker == Watch.Taker.JOB && (publishing < 0 || steps.size() > 1);
    }

    Watch resolve(Planner planner, Catalog catalog) {
        List<Step> own = new ArrayList<>(planner.steps(this));
        List<Step> publishes = publishing < 0 ? List.of() : List.of(own.remove(publishing));
        List<Catalog.Field> row = Planner.placed(change.table, catalog);
        return new Watch(
                catalog.tableIndex(change.table.name),
                round - 1,
                planner.stageId(change.table.watch()),
                WatchDates.since(catalog, change.table.name),
                planner.shape(change),
                change.copies.keySet().stream()
                        .map(copy -> new Watch.Copy(
                                copy.positionIn(row), copy.after, named.contains(copy), published.contains(copy)))
                        .toList(),
                own,
                publishes,
                catalog.feeds().filling(change.table.name).isPresent(),
                !change.job.feeds.copiesReachedFrom(this).isEmpty(),
                ChangeLetters.source(change.name, change.placed(catalog), catalog),
                taker,
                fill == null ? Optional.empty() : fill.walk(planner, catalog));
    }

    @SuppressWarnings("unchecked") // A copy's handle is of its original's class.
    private <F extends Field> F copy(F field, boolean after, Set<Copy> takers) {
        Definition.require(
                change.table.declares(field), "field '" + field.name() + "' was not declared by " + change.table);
        Definition.require(
                !change.job.isDefined(), "before and after give new fields, so call them outside the job's functions");
        takers.add(new Copy(field.name(), after));
        return (F) change.copies.computeIfAbsent(new Copy(field.name(), after), copy -> {
            Catalog.Field declared = copy.of(change.table.fields.get(copy.positionIn(change.table.fields)));
            return change.add(declared, handle(field, declared.name(), change.nextId));
        });
    }

    static Field handle(Field like, String name, int id) {
        return switch (like) {
            case IntegerField _ -> new IntegerField(name, id);
            case DoubleField _ -> new DoubleField(name, id);
            case BooleanField _ -> new BooleanField(name, id);
            case StringField _ -> new StringField(name, id);
            case BytesField _ -> new BytesField(name, id);
            case FloatsField floats -> new FloatsField(name, id, floats.length());
            case ChoiceField<?> choice -> choice(choice, name, id);
        };
    }

    private static <E extends Enum<E>> Field choice(ChoiceField<E> like, String name, int id) {
        return new ChoiceField<>(name, id, like.choices());
    }
}
