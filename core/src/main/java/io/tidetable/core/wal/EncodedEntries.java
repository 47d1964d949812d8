package io.tidetable.core.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.core.message.ToLog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Varint;
import java.util.Arrays;
import java.util.List;

/** A {@link JournalRecord.Entries} in the making, as bytes, so that an entry can join several for the price of a copy. */
final class EncodedEntries {
    private static final Codec<ToLog.Appended> ENTRY = Codec.of(ToLog.Appended.class);
    /** The record's format and tag, and a count of zero in one byte. */
    private static final byte[] EMPTY = JournalRecord.CODEC.encode(new JournalRecord.Entries(List.of()));
    /** A buffer that large updates have grown beyond this is not kept. */
    private static final int KEPT_BYTES = 256 << 10;

    private ByteBuf bytes = Unpooled.buffer();
    private int count;

    EncodedEntries clear() {
        bytes = bytes.capacity() > KEPT_BYTES ? Unpooled.buffer() : bytes.clear();
        count = 0;
        return this;
    }

    void add(ToLog.Appended entry) {
        ENTRY.write(bytes, entry);
        count++;
    }

    void addAll(EncodedEntries others) {
        bytes.writeBytes(others.bytes, 0, others.bytes.writerIndex());
        count += others.count;
    }

    byte[] toRecord() {
        int headBytes = EMPTY.length - 1;
        byte[] record = Arrays.copyOf(EMPTY, headBytes + Varint.varintSize(count) + bytes.writerIndex());
        bytes.getBytes(0, record, Packed.putVarint(record, headBytes, count), bytes.writerIndex());
        return record;
    }
}
