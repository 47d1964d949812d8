package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.MalformedException;

/**
 * A record that was stored under an earlier job may have a value in a field that has since been replaced, and the default in the field's
 * successor. No job may get such a record, whether it was a dead letter, waited for the watermark, or was kept by a join.
 */
public final class ReplacedFields {
    private ReplacedFields() {}

    static boolean loseValue(Slots record) {
        return record.shape().replaced.stream().anyMatch(pair -> loses(record, pair));
    }

    /** @throws MalformedException if the job would get a default in place of the record's value */
    public static void check(Slots record) {
        Shape shape = record.shape();
        for (Rename pair : shape.declaredReplaced)
            if (loses(record, pair))
                throw new MalformedException(
                        "the record has a value in '%s' and none in '%s', which has replaced it: deploy a job that reads both fields"
                                .formatted(
                                        shape.field(pair.dropped()).name(),
                                        shape.field(pair.successor()).name()));
    }

    /** For a record that the running job has let in, and that is about to be stored. Its sender has meant any default that it has. */
    public static void accept(Slots record) {
        for (Rename pair : record.shape().declaredReplaced)
            if (loses(record, pair)) record.setNumber(record.shape().slot(pair.dropped()), 0);
    }

    private static boolean loses(Slots record, Rename pair) {
        return !isDefault(record, pair.dropped()) && isDefault(record, pair.successor());
    }

    static boolean isDefault(Slots record, int position) {
        Shape shape = record.shape();
        int slot = shape.slot(position);
        if (!shape.isRun(position)) return record.number(slot) == 0;
        return record.length(slot) == 0
                || (shape.type(position) == FieldType.FLOATS
                        && Memory.isZero(record.address(slot), record.length(slot)));
    }
}
