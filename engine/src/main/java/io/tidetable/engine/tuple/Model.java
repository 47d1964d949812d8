package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Space;
import io.tidetable.engine.memory.Varints;
import io.tidetable.wire.Packed;
import java.lang.foreign.MemorySegment;

/**
 * What many records of one shape have in common: the start of each run of bytes, the bits that vary after it, and the range of each number. A record then travels as
 * its {@link Differences} from the model, which for short keys and times is half of its packed form. A model is never stored.
 *
 * <pre>
 * for a number:  the bytes that its excess takes: byte | the least value: zigzag varint
 * for a run:     the length of its start: byte | that start | the bits that vary in the bytes after it: byte | the other bits: byte
 * </pre>
 */
public final class Model {
    /** What {@link #write} gives for a record with a number that is out of range. */
    public static final long MISFIT = 0;

    private final Shape shape;
    private final FieldLoop writing;
    private final FieldLoop reading;
    private final int mostJoinedBytes;

    /** As {@link Differences} lays it out. */
    private final MemorySegment memory;

    private final long address;

    public Model(Shape shape) {
        this.shape = shape;
        writing = Differences.writing(shape);
        reading = Differences.reading(shape);
        mostJoinedBytes = Differences.mostJoinedBytes(shape);
        memory = Memory.allocate(Differences.placeOf(shape.width()));
        address = memory.address();
    }

    static void addNumber(int width, long least, Buffer out) {
        out.addSmall(width);
        out.addVarint(Packed.zigzag(least));
    }

    static void addRun(byte[] run, int startBytes, int varying, int fixed, Buffer out) {
        out.addSmall(startBytes);
        out.add(run, 0, startBytes);
        out.add(new byte[] {(byte) varying, (byte) fixed}, 0, VaryingBits.HEADER_BYTES);
    }

    /** Takes on an encoded model, and returns the address after it. */
    public long decode(long from) {
        long at = from;
        for (int field = 0; field < shape.width(); field++) {
            long place = address + Differences.placeOf(field);
            int size = Memory.getByte(at++);
            if (shape.isRun(field)) Differences.setStart(place, at, size, at + size);
            else Differences.setRange(place, Packed.unzigzag(Varints.get(at)), size);
            at = shape.isRun(field) ? at + size + VaryingBits.HEADER_BYTES : Varints.after(at);
        }
        return at;
    }

    /**
     * Writes the differences of a record's slots at the end of a {@link Buffer}, which has room for its longest packed form.
     *
     * @return the address after them, or {@link #MISFIT}
     */
    public long write(long to, long record) {
        Memory.putLong(address + Differences.MISFITS, 0);
        long end = writing.run(to, record, address);
        return Memory.getLong(address + Differences.MISFITS) == 0 ? end : MISFIT;
    }

    /** Makes room for the runs of that many records. {@link #endReading} gives back what is left. */
    public void startReading(Space joined, int records) {
        Memory.putLong(address + Differences.NEXT_JOINED, joined.reserve(Math.multiplyExact(records, mostJoinedBytes)));
    }

    /** Fills a record's slots from its differences, and returns the address after those. */
    public long read(long from, long record) {
        return reading.run(from, record, address);
    }

    public void endReading(Space joined) {
        joined.endAt(Memory.getLong(address + Differences.NEXT_JOINED));
    }
}
