package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What a sample of records has in common, from which a {@link Model} is made. A wrong guess costs only bytes. */
public final class Likeness {
    /** Numbers that all lie above this, and close together, are taken for times or serial numbers, which move on. */
    private static final long LARGE = 1 << 20;

    /** By how many bits their range may grow, since the records that follow may be a thousand times as many as the sample. */
    private static final int GROWTH_BITS = 12;

    /** The least that a model must save on each record. Less would not pay for the time that it takes. */
    private static final int MIN_SAVED_BYTES = 4;

    /** Enough of a run to tell whether a word holds all that follows its start. */
    private static final int KEPT_BYTES = Differences.MAX_START_BYTES + Long.BYTES + 1;

    private final Shape shape;

    // By field.
    private final long[] least;
    private final long[] most;
    private final List<List<byte[]>> runs;

    private int records;

    /** The size of the sample's numbers in packed form. */
    private long numberBytes;

    public Likeness(Shape shape) {
        this.shape = shape;
        least = new long[shape.width()];
        most = new long[shape.width()];
        runs = Stream.<List<byte[]>>generate(ArrayList::new)
                .limit(shape.width())
                .toList();
    }

    public void clear() {
        records = 0;
        numberBytes = 0;
        runs.forEach(List::clear);
    }

    public void add(Slots record) {
        for (int field = 0; field < shape.width(); field++) {
            int slot = shape.slot(field);
            if (shape.isRun(field))
                runs.get(field).add(Memory.read(record.address(slot), Math.min(record.length(slot), KEPT_BYTES)));
            else addNumber(field, record.number(slot));
        }
        records++;
    }

    /** Adds the model to a buffer, and returns whether it is worth using. */
    public boolean encode(Buffer out) {
        long savedBytes = numberBytes / records;
        for (int field = 0; field < shape.width(); field++) {
            if (shape.isRun(field)) savedBytes += encodeRuns(runs.get(field), out);
            else savedBytes -= encodeRange(least[field], most[field], out);
        }
        return savedBytes >= MIN_SAVED_BYTES;
    }

    /** Returns the width. The range has room on both sides, and round ends, so that most samples of a stream give the same model. */
    private static int encodeRange(long least, long most, Buffer out) {
        boolean moves = least >= LARGE && bits(most - least) + GROWTH_BITS < bits(least);
        int bits = moves ? bits(most - least) + GROWTH_BITS : bits(Math.max(most, ~least)) + (least < 0 ? 2 : 1);
        int width = Math.min(Long.BYTES, Math.ceilDiv(bits, Byte.SIZE));
        long eighth = 1L << (Byte.SIZE * width - 3);
        Model.addNumber(width, moves ? (least & -eighth) - 2 * eighth : least < 0 ? -4 * eighth : 0, out);
        return width;
    }

    private static int bits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private void addNumber(int field, long value) {
        least[field] = records == 0 ? value : Math.min(least[field], value);
        most[field] = records == 0 ? value : Math.max(most[field], value);
        numberBytes +=
                shape.type(field) == FieldType.DOUBLE ? Double.BYTES : Math.ceilDiv(bits(Packed.zigzag(value) | 1), 7);
    }

    /** Returns how many bytes it saves on a usual record. */
    private static int encodeRuns(List<byte[]> runs, Buffer out) {
        byte[] first = runs.getFirst();
        int start = Math.min(first.length, Differences.MAX_START_BYTES);
        for (byte[] run : runs) {
            int shared = Arrays.mismatch(first, run);
            if (shared >= 0) start = Math.min(start, shared);
        }
        int ones = 0;
        int zeros = 0;
        int shortBytes = 0;
        for (byte[] run : runs) {
            if (run.length - start > Long.BYTES) continue;
            shortBytes += run.length - start;
            for (int at = start; at < run.length; at++) {
                ones |= run[at];
                zeros |= ~run[at];
            }
        }
        int varying = ones & zeros & 0xff;
        Model.addRun(first, start, varying, ones & ~varying, out);
        return start + shortBytes * (Byte.SIZE - Integer.bitCount(varying)) / Byte.SIZE / runs.size();
    }
}
