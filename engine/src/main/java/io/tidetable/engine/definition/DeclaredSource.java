package io.tidetable.engine.definition;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
import io.tidetable.api.Field;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Output;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.names.FormerName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** A source as the job declared it. */
final class DeclaredSource extends DeclaredSchema implements Source {
    final DeclaredFlow flow;
    final List<FormerName> former = new ArrayList<>();
    final Set<String> optional = new TreeSet<>();

    DeclaredSource(Definition job, String name) {
        super(job, "source", name);
        flow = new DeclaredFlow(this, toString(), 0);
    }

    @Override
    public StringField key(String name) {
        return add(Catalogs.key(name), new StringField(name, nextId));
    }

    @Override
    public IntegerField integer(String name, long least) {
        return add(
                new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), least, false), new IntegerField(name, nextId));
    }

    @Override
    public <F extends Field> F formerly(F field, String... names) {
        return succeeding(field, FormerName.Fate.RENAMED, names);
    }

    @Override
    public <F extends Field> F replaces(F field, String... names) {
        return succeeding(field, FormerName.Fate.REPLACED, names);
    }

    @Override
    public <F extends Field> F optional(F field) {
        requireOwn(field);
        Definition.require(
                fields.stream().noneMatch(own -> own.required() && own.name().equals(field.name())),
                "in " + this + ", field '" + field.name() + "' is a key or a choice, so every event must give it");
        optional.add(field.name());
        return field;
    }

    @Override
    public void ignores(String... names) {
        for (String ignored : names) addFormer(FormerName.ignored(ignored));
    }

    private <F extends Field> F succeeding(F field, FormerName.Fate fate, String... names) {
        requireOwn(field);
        for (String old : names) {
            Definition.require(!old.isEmpty(), "in " + this + ", a former name of '" + field.name() + "' is empty");
            addFormer(new FormerName(old, fate, field.name()));
        }
        return field;
    }

    /** Several fields may replace one together. */
    private void addFormer(FormerName added) {
        Definition.require(
                former.stream()
                        .filter(other -> other.name().equals(added.name()))
                        .allMatch(other -> other.fate() == FormerName.Fate.REPLACED && added.fate() == other.fate()),
                "in " + this + ", the name '" + added.name() + "' is declared twice");
        former.add(added);
    }

    private void requireOwn(Field field) {
        Definition.require(declares(field), "'" + field.name() + "' was not declared by " + this);
    }

    /** Call when the job has declared itself. */
    void check() {
        for (FormerName each : former)
            Definition.require(
                    fields.stream().noneMatch(field -> field.name().equals(each.name())),
                    "in " + this + ", '" + each.name() + "' is a field, so it cannot be a former or ignored name too");
    }

    @Override
    public Flow filter(Predicate<Tuple> keep) {
        return flow.filter(keep);
    }

    @Override
    public Flow map(Schema to, Mapper mapper) {
        return flow.map(to, mapper);
    }

    @Override
    public Flow flatMap(Schema to, FlatMapper mapper) {
        return flow.flatMap(to, mapper);
    }

    @Override
    public void sendTo(Output output) {
        flow.sendTo(output);
    }

    @Override
    public Flow union(Flow... others) {
        return flow.union(others);
    }

    @Override
    public KeyedFlow keyBy(BinaryField key) {
        return flow.keyBy(key);
    }

    @Override
    public EventTime eventTime(IntegerField time, Duration lateness) {
        return job.timing.addClock(this, time, lateness);
    }
}
