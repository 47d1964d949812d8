package io.tidetable.engine.plan;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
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
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** A source as the job declared it. */
final class DeclaredSource extends DeclaredSchema implements Source {
    final DeclaredFlow flow;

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
