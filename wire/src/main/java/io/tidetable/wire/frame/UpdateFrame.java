package io.tidetable.wire.frame;

import io.netty.buffer.ByteBuf;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Codec;

/**
 * Reads an encoded {@link Request.Update} in place, and is moved from one to the next.
 *
 * <pre>
 * tag:2 | id:8 | cluster:8 | high:8 | low:8 | born:8 | length | body | timed:1 | beforeNanos:8 | keyMillis:8 | erases:1 | turn
 * turn:   chain:8 | number:8 | follows:1
 * </pre>
 */
public final class UpdateFrame {
    private static final short UPDATE = Codec.tag(Request.Update.class);
    private static final short SAVED = Codec.tag(Reply.Saved.class);

    private static final int ID = Short.BYTES;
    private static final int CLUSTER = ID + Long.BYTES;
    private static final int HIGH = CLUSTER + Long.BYTES;
    private static final int LOW = HIGH + Long.BYTES;
    private static final int BORN = LOW + Long.BYTES;
    private static final int LENGTH = BORN + Long.BYTES;

    // From the end of the body.
    private static final int BEFORE = 1;
    private static final int KEY_MILLIS = BEFORE + Long.BYTES;
    private static final int ERASES = KEY_MILLIS + Long.BYTES;
    private static final int CHAIN = ERASES + 1;
    private static final int TURN_NUMBER = CHAIN + Long.BYTES;
    private static final int FOLLOWS = TURN_NUMBER + Long.BYTES;
    private static final int TAIL_BYTES = FOLLOWS + 1;

    private static final int MAX_LENGTH_BYTES = 5;

    private byte[] bytes = {};
    private int start;
    private int bodyStart;
    private int bodyEnd;

    /** Whether the bytes are one whole update request. Its body may be anything. */
    public static boolean isOne(ByteBuf in, int at, int length) {
        if (length <= LENGTH + TAIL_BYTES || in.getShort(at) != UPDATE) return false;
        long bodyBytes = 0;
        for (int i = 0; i < MAX_LENGTH_BYTES; i++) {
            byte next = in.getByte(at + LENGTH + i);
            bodyBytes |= (next & 0x7fL) << (7 * i);
            if (next >= 0) return LENGTH + i + 1 + bodyBytes + TAIL_BYTES == length;
        }
        return false;
    }

    /** Writes what {@link Reply#CODEC} would, without looking for the reply's form. */
    public static void write(ByteBuf out, Reply.Saved saved) {
        out.writeShort(SAVED).writeLong(saved.id()).writeLong(saved.stamp()).writeLong(saved.position());
        out.writeLong(saved.epochs()).writeLong(saved.keysKnownSinceMillis());
    }

    /** Moves to a range that has passed {@link #isOne}. */
    public void open(byte[] frames, int from, int to) {
        bytes = frames;
        start = from;
        bodyStart = from + LENGTH + 1;
        while (frames[bodyStart - 1] < 0) bodyStart++;
        bodyEnd = to - TAIL_BYTES;
    }

    public byte[] bytes() {
        return bytes;
    }

    public int start() {
        return start;
    }

    public int end() {
        return bodyEnd + TAIL_BYTES;
    }

    public long id() {
        return longAt(start + ID);
    }

    public long cluster() {
        return longAt(start + CLUSTER);
    }

    public long requestHigh() {
        return longAt(start + HIGH);
    }

    public long requestLow() {
        return longAt(start + LOW);
    }

    public long born() {
        return longAt(start + BORN);
    }

    public long birth() {
        return Request.Update.birth(born());
    }

    public boolean hasCallersKey() {
        return born() == Request.Update.CALLER_KEY;
    }

    public int bodyStart() {
        return bodyStart;
    }

    public int bodyEnd() {
        return bodyEnd;
    }

    public int bodyLength() {
        return bodyEnd - bodyStart;
    }

    public boolean timed() {
        return bytes[bodyEnd] != 0;
    }

    public long beforeNanos() {
        return longAt(bodyEnd + BEFORE);
    }

    public long keyMillis() {
        return longAt(bodyEnd + KEY_MILLIS);
    }

    public boolean erases() {
        return bytes[bodyEnd + ERASES] != 0;
    }

    public long chain() {
        return longAt(bodyEnd + CHAIN);
    }

    public long turnNumber() {
        return longAt(bodyEnd + TURN_NUMBER);
    }

    public boolean follows() {
        return bytes[bodyEnd + FOLLOWS] != 0;
    }

    private long longAt(int at) {
        return (long) BigEndian.LONGS.get(bytes, at);
    }
}
