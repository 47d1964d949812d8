package io.tidetable.engine.derived;

import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.wire.derived.FillRows;

/** Adds a step of a partition's walk to one of the {@link FillRows}. */
public final class FillFold implements KeyedFlow.Fold {
    /** The position of {@link FillRows#DONE} in a row. */
    public static final int DONE = 0;

    private static final int KEY_BYTES = 16;

    public final StringField key;

    private final IntegerField stepRanks;
    private final IntegerField stepOf;
    private final IntegerField done;
    private final IntegerField of;

    public FillFold(Schema steps, Schema fill) {
        key = steps.string("key", KEY_BYTES);
        stepRanks = steps.integer(FillRows.DONE);
        stepOf = steps.integer(FillRows.OF);
        done = fill.integer(FillRows.DONE);
        of = fill.integer(FillRows.OF);
    }

    public void describe(MutableTuple step, String row, long ranks, long allRanks) {
        step.set(key, row);
        step.set(stepRanks, ranks);
        step.set(stepOf, allRanks);
    }

    public void merge(MutableTuple into, Tuple step) {
        into.add(stepRanks, step.get(stepRanks));
    }

    @Override
    public void apply(Tuple step, Row row, Context context) {
        row.add(done, step.get(stepRanks));
        row.set(of, step.get(stepOf));
    }
}
