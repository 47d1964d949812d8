package io.tidetable.engine.job;

import io.tidetable.api.BytesField;
import io.tidetable.api.Context;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.RowView;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.MalformedException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The records that wait for a stage in event time. They lie under their key in a table, {@code TABLE:held:STAGE}, so they are
 * saved, recovered and backed up as rows are. Its field {@code records} has them in the order of their arrival:
 *
 * <pre>time: long | length: int | packed fields</pre>
 */
public final class HeldRecords {
    /** What the holding fold needs of its {@link Context}, beyond what a job's folds get. */
    public interface Lateness {
        /** The event time before this epoch. In a replay nothing is late, since lineage has the dead letter instead. */
        long lateBefore(int clock);

        /** A key's records are near their limit. This changes no row, so a replay need not say it. */
        void keyCrowded();
    }

    /** A record's packed fields, among the row's bytes. */
    public record Held(long time, byte[] bytes, int from, int length) {}

    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MOST_BYTES = 990_000;

    /** Streams that run ahead are pushed back on from here. The rest is for their input that is already under way. */
    private static final int CROWDED_BYTES = MOST_BYTES / 4;

    private static final ThreadLocal<Buffer> PACKED = ThreadLocal.withInitial(Buffer::new);

    final DeclaredTable table;

    /** Due when the earliest record is. */
    final DeclaredTimer next;

    private final int clock;
    private final IntegerField time;
    private final BytesField records;

    HeldRecords(DeclaredTable target, String stage, int clock, IntegerField time) {
        this.clock = clock;
        this.time = time;
        table = target.job.addBuiltIn(new DeclaredTable(target.job, target.name + Catalog.HELD_INFIX + stage));
        next = new DeclaredTimer(table, "next", true, true);
        records = table.bytes("records", MOST_BYTES);
    }

    /** By time, and at one time in the order of their arrival. A client may have written the field, so lengths are checked. */
    public List<Held> inOrder(RowView row) {
        List<Held> held = new ArrayList<>();
        byte[] bytes = row.get(records);
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.remaining() >= HEADER_BYTES; ) {
            long at = in.getLong();
            int length = Math.clamp(in.getInt(), 0, in.remaining());
            held.add(new Held(at, bytes, in.position(), length));
            in.position(in.position() + length);
        }
        held.sort(Comparator.comparingLong(Held::time));
        return held;
    }

    void hold(Tuple record, Row row, Context context) {
        long at = record.get(time);
        long clockTime = ((Lateness) context).lateBefore(clock);
        if (at < clockTime)
            throw new MalformedException("the record is late: its '%s' is %s, and event time had reached %s"
                    .formatted(time.name(), Instant.ofEpochMilli(at), Instant.ofEpochMilli(clockTime)));
        Buffer packed = PACKED.get();
        packed.truncate(0);
        ((Slots) record).encode(packed);
        int bytes = row.length(records) + HEADER_BYTES + packed.size();
        if (bytes > CROWDED_BYTES) ((Lateness) context).keyCrowded();
        if (bytes > MOST_BYTES)
            throw new MalformedException("the key's records that wait for event time would pass " + MOST_BYTES
                    + " bytes; combine them in an earlier stage");
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + packed.size());
        entry.putLong(at).putInt(packed.size()).put(packed.toArray());
        ((RowEditor) row).append(records, entry.array());
        if (row.timer(next) == 0 || at < row.timer(next)) dueAt(row, at);
    }

    /** Drops the earliest records. The firing's time says how many. */
    void release(Tuple firing, Row row, Context context) {
        List<Held> all = inOrder(row);
        List<Held> left = all.subList(Math.clamp(firing.get(next.time()), 0, all.size()), all.size());
        if (left.isEmpty()) {
            row.delete();
            return;
        }
        ByteBuffer out = ByteBuffer.allocate(
                left.stream().mapToInt(held -> HEADER_BYTES + held.length).sum());
        for (Held held : left) out.putLong(held.time).putInt(held.length).put(held.bytes, held.from, held.length);
        row.set(records, out.array());
        dueAt(row, left.getFirst().time);
    }

    /** A record's time may be 0, but a timer's cannot. */
    private void dueAt(Row row, long at) {
        row.setTimer(next, Math.max(1, at));
    }
}
