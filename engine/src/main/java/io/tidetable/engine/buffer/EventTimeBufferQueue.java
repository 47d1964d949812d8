package io.tidetable.engine.buffer;

import io.tidetable.engine.store.RowEditor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * One key's waiting records, by time, and at one time in the order of their arrival. They lie in the key's own row, and in
 * the {@link EventTimeBufferPages} that it has filled before. The field {@code records} of each has entries of these kinds:
 *
 * <pre>
 * a record:  its time: long | length: int | packed fields
 * a page:    its earliest time: long | its number, negated: int        only in the key's own row
 * </pre>
 *
 * A page is read only when its earliest record is next, so an epoch's work does not grow with the number that wait.
 * Reading or writing one moves the editor to it.
 */
public final class EventTimeBufferQueue {
    /** A record's packed fields, among a row's bytes. */
    public record Held(long time, byte[] bytes, int from, int length) {}

    public static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    /** The position of the field {@code records}, after the timer. */
    private static final int RECORDS = 1;

    /** The records in the key's own row arrived after those of every page. */
    private static final int OWN_ROW = Integer.MAX_VALUE;

    private static final Comparator<Part> EARLIEST_FIRST =
            Comparator.<Part>comparingLong(part -> part.earliest).thenComparingInt(part -> part.number);

    /** The records of one row. */
    private static final class Part {
        final int number;
        final List<Held> records = new ArrayList<>();
        long earliest;
        boolean read;
        int taken;

        Part(int number, long earliest) {
            this.number = number;
            this.earliest = earliest;
        }

        List<Held> left() {
            return records.subList(taken, records.size());
        }

        boolean usedUp() {
            return read && taken == records.size();
        }
    }

    private final RowEditor row;
    private final byte[] key;
    private final List<Part> pages = new ArrayList<>();
    private final Part own = new Part(OWN_ROW, 0);
    private final Queue<Part> parts = new PriorityQueue<>(2, EARLIEST_FIRST);

    /** @param row open at the key's own row */
    public EventTimeBufferQueue(RowEditor row) {
        this.row = row;
        key = row.key();
        read(own);
        parts.addAll(pages);
    }

    public boolean isEmpty() {
        while (!parts.isEmpty() && !parts.element().read) {
            Part page = parts.remove();
            row.open(EventTimeBufferPages.name(key, page.number));
            read(page);
        }
        return parts.isEmpty();
    }

    /** Only after {@link #isEmpty} has said that there is one. */
    public long nextTime() {
        return parts.element().earliest;
    }

    /** Only after {@link #isEmpty} has said that there is one. No row changes until {@link #saveLeft}. */
    public Held take() {
        Part first = parts.remove();
        Held held = first.records.get(first.taken++);
        enqueue(first);
        return held;
    }

    /** Removes the pages of a key whose own row has been deleted. */
    public void deletePages() {
        for (Part page : pages) write(page.number, List.of());
    }

    /** Writes the pages without what has been taken, moves the editor back, and returns the entries of the key's own row. */
    public byte[] saveLeft() {
        for (Part page : pages) if (page.taken > 0) write(page.number, page.left());
        if (!pages.isEmpty()) row.open(key);
        pages.removeIf(Part::usedUp);
        return pack(pages, own.left());
    }

    /** The size of the entries that {@link #startPage} would leave in the key's own row. */
    public int bytesAfterPage() {
        return (pages.size() + 1) * HEADER_BYTES;
    }

    /** Moves the records of the key's own row to a new page, moves the editor back, and returns the entries that are left. */
    public byte[] startPage() {
        Part page = new Part(pages.isEmpty() ? 1 : pages.getLast().number + 1, own.earliest);
        write(page.number, own.left());
        pages.add(page);
        row.open(key);
        return pack(pages, List.of());
    }

    /** From the row at which the editor is open. A client may have written the field, so lengths are checked. */
    private void read(Part part) {
        byte[] bytes = row.bytesAt(RECORDS);
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.remaining() >= HEADER_BYTES; ) {
            long time = in.getLong();
            int given = in.getInt();
            int length = Math.clamp(given, 0, in.remaining());
            if (given < 0 && part.number == OWN_ROW) pages.add(new Part(-given, time));
            else part.records.add(new Held(time, bytes, in.position(), length));
            in.position(in.position() + length);
        }
        part.records.sort(Comparator.comparingLong(Held::time));
        part.read = true;
        enqueue(part);
    }

    private void enqueue(Part part) {
        if (part.usedUp()) return;
        part.earliest = part.records.get(part.taken).time;
        parts.add(part);
    }

    private void write(int page, List<Held> records) {
        row.open(EventTimeBufferPages.name(key, page));
        if (records.isEmpty()) row.delete();
        else row.setBytesAt(RECORDS, pack(List.of(), records));
        row.commit();
    }

    private static byte[] pack(List<Part> pages, List<Held> records) {
        int bytes = (pages.size() + records.size()) * HEADER_BYTES;
        for (Held held : records) bytes += held.length;
        ByteBuffer out = ByteBuffer.allocate(bytes);
        for (Part page : pages) out.putLong(page.earliest).putInt(-page.number);
        for (Held held : records) out.putLong(held.time).putInt(held.length).put(held.bytes, held.from, held.length);
        return out.array();
    }
}
