package io.tidetable.wire.frame;

import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Varint;

/**
 * The {@link Reply.Row} answers to some {@link ReadFrames}, written one after another as they will be sent. The form is
 * the {@link Codec}'s, and {@code FramesTest} holds the two together. For one thread.
 *
 * <pre>
 * | frame's length: 4 | tag: 2 | id: 8 | epoch: 8 | stale: 1 | catalog version: 4 | found: 1 | length, row |
 * </pre>
 */
public final class RowFrames implements RowSink {
    private static final short ROW = Codec.tag(Reply.Row.class);
    private static final int TAG = Integer.BYTES;
    private static final int ID = TAG + Short.BYTES;
    private static final int EPOCH = ID + Long.BYTES;
    private static final int STALE = EPOCH + Long.BYTES;
    private static final int CATALOG_VERSION = STALE + 1;
    private static final int FOUND = CATALOG_VERSION + Integer.BYTES;
    private static final int ROW_LENGTH = FOUND + 1;

    /** It also bounds what a client that has stopped reading can be sent by one batch. */
    private final byte[] bytes = new byte[128 << 10];

    private int end;
    private long epoch;
    private boolean stale;
    private int catalogVersion;

    /** Also drops the replies so far. */
    @Override
    public void begin(long epoch, boolean stale, int catalogVersion) {
        this.epoch = epoch;
        this.stale = stale;
        this.catalogVersion = catalogVersion;
        end = 0;
    }

    @Override
    public boolean add(long id, boolean found, int rowBytes) {
        int frameBytes = ROW_LENGTH + Varint.varintSize(rowBytes) + rowBytes;
        if (frameBytes > bytes.length - end) return false;
        BigEndian.INTS.set(bytes, end, frameBytes - Integer.BYTES);
        BigEndian.SHORTS.set(bytes, end + TAG, ROW);
        BigEndian.LONGS.set(bytes, end + ID, id);
        BigEndian.LONGS.set(bytes, end + EPOCH, epoch);
        bytes[end + STALE] = (byte) (stale ? 1 : 0);
        BigEndian.INTS.set(bytes, end + CATALOG_VERSION, catalogVersion);
        bytes[end + FOUND] = (byte) (found ? 1 : 0);
        end = Packed.putVarint(bytes, end + ROW_LENGTH, rowBytes) + rowBytes;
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
}
