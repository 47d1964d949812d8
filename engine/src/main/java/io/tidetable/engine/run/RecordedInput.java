package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Columns;
import io.tidetable.engine.tuple.Slots;

/**
 * Writes a task's input for one round as lineage keeps it, from the records that the fold has decoded anyway.
 *
 * <pre>
 * nothing, or:  0x80 0x00 | runs
 * run:          stage: varint | count of records: byte | their {@link Columns}
 * </pre>
 *
 * Earlier releases kept the {@link Gatherer}'s form. That starts with a stage as a varint, and no varint is written as those two bytes.
 */
final class RecordedInput {
    static final int MARK_BYTES = 2;

    private static final byte[] MARK = {(byte) 0x80, 0};
    private static final byte[] NOTHING = {};

    private final Buffer out = new Buffer();

    static boolean isOne(Buffer input) {
        return input.size() >= MARK_BYTES
                && Memory.getByte(input.start()) == MARK[0]
                && Memory.getByte(input.start() + 1) == MARK[1];
    }

    /** Adds records that lie {@code stride} bytes apart; at most a batch. */
    void add(Plan.Stage stage, long slots, int stride, int count) {
        if (count == 0) return;
        if (out.size() == 0) out.add(MARK, 0, MARK_BYTES);
        out.addSmall(stage.id());
        out.addSmall(count);
        Columns.write(stage.input(), slots, stride, count, out);
    }

    void add(Plan.Stage stage, Slots record) {
        add(stage, record.slots(), record.shape().slotBytes(), 1);
    }

    /** What has been added since the last call. */
    byte[] take() {
        if (out.size() == 0) return NOTHING;
        byte[] bytes = out.toArray();
        out.truncate(0);
        return bytes;
    }
}
