package io.tidetable.wire.frame;

import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.Varint;
import java.util.Arrays;

/**
 * Writes the rows of a {@link Reply.Rows}. Each read, in order, has a varint: {@link #DECLINED}, {@link #MISSING}, or
 * {@link #FOUND} plus the length of the row that follows. Reads past the end are declined. For one thread.
 */
public final class RowList implements RowSink {
    public static final int DECLINED = 0;
    public static final int MISSING = 1;
    public static final int FOUND = 2;

    /** Rows that do not fit are declined. So one request holds up a node's other callers only briefly. */
    public static final int MAX_BYTES = 512 << 10;

    private final byte[] bytes = new byte[MAX_BYTES];
    private int end;
    private int places;
    private int answered;
    private long epoch;
    private boolean stale;
    private int catalogVersion;
    private boolean overtaken;

    /** A reply has one epoch. If the node has moved on since the first row, the remaining reads are declined. */
    @Override
    public void begin(long nextEpoch, boolean nextStale, int nextVersion) {
        overtaken = places > 0 && (nextEpoch != epoch || nextStale != stale || nextVersion != catalogVersion);
        if (overtaken) return;
        epoch = nextEpoch;
        stale = nextStale;
        catalogVersion = nextVersion;
    }

    @Override
    public boolean add(long place, boolean found, int rowBytes) {
        int code = found ? FOUND + rowBytes : MISSING;
        if (overtaken || place - places + Varint.varintSize(code) + rowBytes > bytes.length - end) return false;
        for (; places < place; places++) bytes[end++] = DECLINED;
        places++;
        answered++;
        end = Packed.putVarint(bytes, end, code) + rowBytes;
        return true;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int end() {
        return end;
    }

    public void clear() {
        end = 0;
        places = 0;
        answered = 0;
    }

    public Reply.Rows toReply(long id) {
        return new Reply.Rows(id, epoch, stale, catalogVersion, answered, Arrays.copyOf(bytes, end));
    }
}
