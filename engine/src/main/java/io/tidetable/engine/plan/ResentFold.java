package io.tidetable.engine.plan;

import io.tidetable.api.Context;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import java.util.List;

/**
 * Marks the twin of one of the job's stages. The twin takes the records that stem from a resent dead letter, each wrapped with what is
 * known of that letter. Each thread puts a fold of its own in the place of this one, which unwraps the record and judges it.
 */
public record ResentFold(Plan.Stage own) implements KeyedFlow.Fold {
    /** The positions of the wrapper's fields. */
    public static final int KEY = 0, FAILED_EPOCH = 1, QUEUE = 2, OUT_OF_ORDER = 3, RECORD = 4;

    private static final List<Catalog.Field> FIELDS = List.of(
            field("key", FieldType.BYTES, Limits.KEY_BYTES),
            field("failed_epoch", FieldType.INTEGER, 0),
            field("queue", FieldType.INTEGER, 0),
            field("out_of_order", FieldType.INTEGER, 0),
            field("record", FieldType.BYTES, Limits.EVENT_BYTES));

    /**
     * What goes with every record that is made of a resent letter.
     *
     * @param failedEpoch a row that has been written in this epoch or later may hold something newer than the record. 0 if the record's age is not known.
     * @param queue the same for letters that are resent in the order in which their records first came
     * @param outOfOrder whether the user accepts that the record undoes that
     */
    public record Origin(long failedEpoch, long queue, boolean outOfOrder) {
        public static Origin of(Slots wrapper) {
            Shape shape = wrapper.shape();
            return new Origin(
                    wrapper.number(shape.slot(FAILED_EPOCH)),
                    wrapper.number(shape.slot(QUEUE)),
                    wrapper.number(shape.slot(OUT_OF_ORDER)) != 0);
        }

        public boolean failedBefore(Origin other) {
            return failedEpoch > 0 && failedEpoch < other.failedEpoch;
        }

        /** Whether its record is known to be no newer than that of the other, which is folded after it. */
        public boolean precedes(Origin other) {
            return failedBefore(other) || (failedEpoch == other.failedEpoch && queue == other.queue);
        }

        /** Fills the wrapper with a record's key and its packed form. */
        public Slots wrap(byte[] key, byte[] record, Slots wrapper) {
            Shape shape = wrapper.shape();
            wrapper.clear().setRun(shape.slot(KEY), key, 0, key.length);
            wrapper.setNumber(shape.slot(FAILED_EPOCH), failedEpoch);
            wrapper.setNumber(shape.slot(QUEUE), queue);
            wrapper.setNumber(shape.slot(OUT_OF_ORDER), outOfOrder ? 1 : 0);
            wrapper.setRun(shape.slot(RECORD), record, 0, record.length);
            return wrapper;
        }
    }

    /** A twin never combines, since each record has an origin of its own. */
    public static Plan.Stage twinOf(Plan.Stage own, int id) {
        var input = new Shape(own.input().name(), FIELDS);
        return new Plan.Stage(
                id,
                own.name(),
                own.round(),
                own.table(),
                input,
                input.slot(KEY),
                null,
                new ResentFold(own),
                own.emits(),
                own.then(),
                own.retrySource());
    }

    private static Catalog.Field field(String name, FieldType type, int size) {
        return new Catalog.Field(name, type, size, List.of(), Long.MIN_VALUE, false);
    }

    @Override
    public void apply(Tuple record, Row row, Context context) {
        throw new IllegalStateException("stage '" + own.name() + "' was given a wrapped record");
    }
}
