package io.tidetable.engine.definition;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.buffer.EventTimeBufferQueue;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.tuple.ReplacedFields;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.MalformedException;
import java.time.Instant;
import java.util.function.ObjLongConsumer;

/**
 * The records that wait for a stage in event time, and the two folds that add and drop them. They lie in a table,
 * {@code TABLE:held:STAGE}, so they are saved, recovered and backed up as rows are. {@link EventTimeBufferQueue} has the layout.
 */
public final class EventTimeBuffer {
    /** What the holding fold needs of its {@link Context}, beyond what a job's folds get. */
    public interface Lateness {
        /**
         * The clock of the stage with that {@code Timing.Waiting.number}, before this epoch. In a replay nothing is late,
         * since lineage has the dead letter instead.
         */
        long lateBefore(int number);

        /** A key has more records waiting than an epoch soon folds. This changes no row, so a replay need not say it. */
        void keyCrowded(int number);
    }

    /** A fold that may commit other rows than its record's, and so cannot be tried twice to no effect. */
    @FunctionalInterface
    public interface PagingFold extends KeyedFlow.Fold {}

    private static final int ROW_BYTES = 990_000;

    /** Streams that run ahead are pushed back on from here. */
    private static final int CROWDED_BYTES = ROW_BYTES / 4;

    private static final ThreadLocal<Buffer> PACKED = ThreadLocal.withInitial(Buffer::new);

    final DeclaredTable table;

    /** Due when the earliest record is. */
    final DeclaredTimer next;

    private final int number;
    private final IntegerField time;
    private final BytesField records;
    private boolean revised;

    /** Gets a record and the clock's time before the record came, and throws if the record is late. */
    ObjLongConsumer<Tuple> lateCheck = this::refuseIfBehind;

    EventTimeBuffer(DeclaredTable target, String stage, int number, IntegerField time) {
        this.number = number;
        this.time = time;
        table = target.job.addBuiltIn(new DeclaredTable(target.job, target.ownerName() + Catalog.HELD_INFIX + stage));
        next = new DeclaredTimer(table, "next", true, true);
        records = table.bytes("records", ROW_BYTES);
    }

    /** The timer of a key whose earliest record has that time. A record's time may be 0, but a timer's cannot. */
    public static long timerFor(long earliest) {
        return Math.max(1, earliest);
    }

    /** Makes it follow the revised rules. Call before any fold runs. */
    void revise() {
        revised = true;
    }

    void hold(Tuple record, Row row, Context context) {
        long at = record.get(time);
        lateCheck.accept(record, ((Lateness) context).lateBefore(number));
        if (revised) ReplacedFields.accept((Slots) record);
        Buffer packed = PACKED.get();
        packed.truncate(0);
        ((Slots) record).encode(packed);
        byte[] entry = EventTimeBufferQueue.entry(at, packed);
        int bytes = row.length(records) + entry.length;
        if (bytes > CROWDED_BYTES) ((Lateness) context).keyCrowded(number);
        if (bytes > ROW_BYTES) makeRoom((RowEditor) row, entry.length);
        ((RowEditor) row).append(records, entry);
        if (row.timer(next) == 0 || at < row.timer(next)) row.setTimer(next, timerFor(at));
    }

    private void refuseIfBehind(Tuple record, long clockTime) {
        long at = record.get(time);
        if (at < clockTime)
            throw new MalformedException("the record is late: its '%s' is %s, and event time had reached %s"
                    .formatted(time.name(), Instant.ofEpochMilli(at), Instant.ofEpochMilli(clockTime)));
    }

    private void makeRoom(RowEditor row, int bytes) {
        EventTimeBufferQueue queue = new EventTimeBufferQueue(row);
        if (queue.bytesAfterPage() + bytes > ROW_BYTES)
            throw new MalformedException("a record of " + bytes + " bytes is too large to wait for event time");
        row.set(records, queue.startPage());
    }

    /** Drops the earliest records. The firing's time says how many. */
    void release(Tuple firing, Row row, Context context) {
        EventTimeBufferQueue queue = new EventTimeBufferQueue((RowEditor) row);
        for (long count = firing.get(next.time()); count > 0 && !queue.isEmpty(); count--) queue.take();
        boolean empty = queue.isEmpty();
        byte[] left = queue.saveLeft();
        if (empty) {
            row.delete();
        } else {
            row.set(records, left);
            row.setTimer(next, timerFor(queue.nextTime()));
        }
    }
}
