package io.tidetable.engine.definition;

import io.tidetable.api.Output;
import io.tidetable.api.StringField;
import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;

/** An output as the job declared it: the schema of its records, and the table that keeps them. */
final class DeclaredOutput extends DeclaredSchema implements Output {
    final OutputLog log;

    private final StringField key;
    private final DeclaredTable table;

    /** On its way to its shard, a record is wrapped in one of these, so that an ordinary stage can take it. */
    private final DeclaredSchema wrapper;

    private final StringField shard;
    private int senders;

    DeclaredOutput(Definition job, String name, Duration keepFor) {
        super(job, "output", name);
        Definition.require(keepFor.compareTo(Duration.ofSeconds(1)) >= 0, this + " must be kept for a second or more");
        key = add(Catalogs.KEY, new StringField(Catalogs.KEY.name(), nextId));
        table = job.addBuiltIn(new DeclaredTable(job, catalogName()));
        table.expireAfter(keepFor);
        log = new OutputLog(table);
        wrapper = job.addBuiltIn(new DeclaredSchema(job, "schema", catalogName()));
        shard = wrapper.string("shard", 2);
        wrapper.bytes("record", Outputs.RECORD_BYTES);
    }

    @Override
    public StringField key() {
        return key;
    }

    String catalogName() {
        return Outputs.PREFIX + name;
    }

    void takeFrom(DeclaredFlow flow, boolean needsKeys) {
        Definition.require(
                equals(flow.schema), flow.origin + " has records of " + flow.schema + ", so it needs a map to " + this);
        DeclaredFlow wrapped = flow.next(wrapper, toString());
        flow.steps.add(planner -> new Step.Wrapping(planner.shape(wrapper), needsKeys, planner.steps(wrapped)));
        senders++;
        wrapped.addBuiltInStage(catalogName() + (senders == 1 ? "" : ":" + senders), shard, table, log);
    }
}
