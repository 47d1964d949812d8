package io.tidetable.engine.plan.step;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.catalog.Outputs;

/**
 * The fields of an output's table, in the order of {@link Outputs.Chunk}. It stands in for the fold of the stages that append to
 * that table, which the engine runs itself, since they write more rows than their key's.
 */
public record OutputLog(
        IntegerField number,
        IntegerField epoch,
        IntegerField timeMillis,
        IntegerField first,
        IntegerField previousEpoch,
        BytesField records,
        IntegerField lastDeadline)
        implements KeyedFlow.Fold {
    /** The positions of a wrapped record's fields. */
    public static final int SHARD = 0, RECORD = 1;

    /** A chunk is closed once it has this many bytes. */
    public static final int CHUNK_BYTES = 16 << 10;

    public OutputLog(Schema table) {
        this(
                table.integer("number"),
                table.integer("epoch"),
                table.integer("time"),
                table.integer("first"),
                table.integer("previous_epoch"),
                table.bytes("records", CHUNK_BYTES + Varints.MAX_BYTES + Outputs.RECORD_BYTES),
                table.integer("last_deadline"));
    }

    @Override
    public void apply(Tuple record, Row row, Context context) {
        throw new IllegalStateException("an output's records are appended, not folded");
    }
}
