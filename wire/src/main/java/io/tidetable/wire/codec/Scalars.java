package io.tidetable.wire.codec;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** The binary forms of plain values. {@link Form} finds these methods by name and type. */
final class Scalars {
    private Scalars() {}

    static void write(ByteBuf out, boolean value) {
        out.writeBoolean(value);
    }

    static void write(ByteBuf out, int value) {
        out.writeInt(value);
    }

    static void write(ByteBuf out, long value) {
        out.writeLong(value);
    }

    static void write(ByteBuf out, double value) {
        out.writeDouble(value);
    }

    static void write(ByteBuf out, byte[] value) {
        writeCount(out, value.length);
        out.writeBytes(value);
    }

    static void write(ByteBuf out, String value) {
        write(out, value.getBytes(StandardCharsets.UTF_8));
    }

    static boolean readBoolean(ByteBuf in) {
        return in.readBoolean();
    }

    static int readInteger(ByteBuf in) {
        return in.readInt();
    }

    static long readLong(ByteBuf in) {
        return in.readLong();
    }

    static double readDouble(ByteBuf in) {
        return in.readDouble();
    }

    static byte[] readBytes(ByteBuf in) {
        byte[] bytes = new byte[readCount(in)];
        in.readBytes(bytes);
        return bytes;
    }

    static String readString(ByteBuf in) {
        return new String(readBytes(in), StandardCharsets.UTF_8);
    }

    static int size(boolean value) {
        return 1;
    }

    static int size(int value) {
        return Integer.BYTES;
    }

    static int size(long value) {
        return Long.BYTES;
    }

    static int size(double value) {
        return Double.BYTES;
    }

    static int size(byte[] value) {
        return Varint.varintSize(value.length) + value.length;
    }

    static int size(String value) {
        return size(value.getBytes(StandardCharsets.UTF_8));
    }

    static void writeCount(ByteBuf out, int count) {
        for (; count >= 0x80; count >>>= 7) out.writeByte(count | 0x80);
        out.writeByte(count);
    }

    /** Every counted thing takes a byte at least, so a count never makes us allocate more than was sent. */
    static int readCount(ByteBuf in) {
        long count = 0;
        for (int shift = 0; shift < 35; shift += 7) {
            byte next = in.readByte();
            count |= (next & 0x7fL) << shift;
            if (next >= 0 && count <= in.readableBytes()) return (int) count;
            if (next >= 0) break;
        }
        throw new MalformedException("a length runs past the end of its message");
    }
}
