package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Columns;
import io.tidetable.engine.tuple.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes a task's input for one round as lineage keeps it, from the records that the fold has decoded anyway.
 *
 * <pre>
 * nothing, or:  0x80 0x00 | runs
 * run:          stage: varint | count of records: byte | their {@link Columns}
 * </pre>
 *
 * One of two things may come first. {@code 0x82 0x00} says that unfired timers kept their rows past their deadlines.
 * {@code 0x81 0x00 | length: int | input} is no longer written: it has imports that renewed such rows, ahead of the updates.
 *
 * Earlier releases kept the {@link Gatherer}'s form. That starts with a stage as a varint, and no varint is written as those two bytes.
 */
final class RecordedInput {
    static final int MARK_BYTES = 2;

    private static final byte[] MARK = {(byte) 0x80, 0};
    private static final byte[] EARLY_MARK = {(byte) 0x81, 0};
    private static final byte[] KEEPING_MARK = {(byte) 0x82, 0};
    private static final int EARLY_HEADER_BYTES = MARK_BYTES + Integer.BYTES;
    private static final byte[] NOTHING = {};

    private final Buffer out = new Buffer();

    static boolean isOne(Buffer input) {
        return input.size() >= MARK_BYTES
                && Memory.getByte(input.start()) == MARK[0]
                && Memory.getByte(input.start() + 1) == MARK[1];
    }

    static boolean timersKeepRows(byte[] input) {
        return input.length >= MARK_BYTES && Arrays.equals(input, 0, MARK_BYTES, KEEPING_MARK, 0, MARK_BYTES);
    }

    /** Fills the buffer with what was folded ahead of the updates, which is mostly nothing, and returns where the rest starts. */
    static int takeEarly(byte[] input, Buffer early) {
        early.truncate(0);
        if (timersKeepRows(input)) return MARK_BYTES;
        if (input.length < EARLY_HEADER_BYTES || !Arrays.equals(input, 0, MARK_BYTES, EARLY_MARK, 0, MARK_BYTES))
            return 0;
        early.add(input, EARLY_HEADER_BYTES, ByteBuffer.wrap(input).getInt(MARK_BYTES));
        return EARLY_HEADER_BYTES + early.size();
    }

    /** Call before the round's first record. */
    void markTimersKeepRows() {
        out.add(KEEPING_MARK, 0, MARK_BYTES);
    }

    /** Adds records that lie {@code stride} bytes apart; at most a batch. */
    void add(Plan.Stage stage, long slots, int stride, int count) {
        if (count == 0) return;
        if (out.size() <= MARK_BYTES) out.add(MARK, 0, MARK_BYTES);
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
