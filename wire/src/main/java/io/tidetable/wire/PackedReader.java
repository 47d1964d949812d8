package io.tidetable.wire;

import io.tidetable.wire.codec.MalformedException;

/** A cursor over {@link Packed} bytes. Running past the end throws {@link MalformedException}. */
public final class PackedReader {
    private final byte[] bytes;
    private final int end;
    private int at;

    public PackedReader(byte[] bytes, int from, int end) {
        this.bytes = bytes;
        this.at = from;
        this.end = end;
    }

    public int position() {
        return at;
    }

    public int end() {
        return end;
    }

    public boolean hasMore() {
        return at < end;
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 70 && at < end; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) return value;
        }
        throw new MalformedException("a number is cut short or too long");
    }

    /** A varint that counts things of a byte or more that follow it. */
    public int length() {
        long length = varint();
        if (length < 0 || length > end - at) throw new MalformedException("a length runs past the end");
        return (int) length;
    }

    /** Steps over one value of that type, and returns its size. */
    public int skipValue(FieldType type) {
        int start = at;
        switch (type) {
            case STRING, BYTES -> skip(length());
            case FLOATS -> skip(length() * Float.BYTES);
            case DOUBLE -> skip(Double.BYTES);
            case INTEGER, BOOLEAN, CHOICE -> varint();
        }
        return at - start;
    }

    /** Steps over bytes, and returns where they start. */
    public int skip(int count) {
        if (count < 0 || count > end - at) throw new MalformedException("a value is cut short");
        at += count;
        return at - count;
    }
}
