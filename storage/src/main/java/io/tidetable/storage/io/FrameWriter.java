package io.tidetable.storage.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes one group of frames. A group has its blocks to itself, so tearing it cannot harm what was synced before. */
public final class FrameWriter implements AutoCloseable {
    /** Keeps the device's backlog short, since the journal's next sync waits for all of it. */
    private static final int STEPS_PER_SYNC = 4;

    private static final byte[] ZEROS = new byte[4096];

    private final Buffers buffers;
    private final ByteBuffer buffer;
    private final Disk.File file;
    private final long marker;
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer numbers = ByteBuffer.allocate(16);
    private long bufferOffset;
    private int steps;

    public FrameWriter(Buffers buffers, Disk.File file, long marker, long offset) {
        this.buffers = buffers;
        this.buffer = buffers.take();
        this.file = file;
        this.marker = marker;
        this.bufferOffset = offset;
    }

    public long offset() {
        return bufferOffset + buffer.position();
    }

    public void write(byte[] head, List<byte[]> sections) throws IOException {
        long length = (long) Frame.FIXED_BYTES + head.length;
        for (byte[] section : sections) length += Integer.BYTES + section.length;
        if (length > Integer.MAX_VALUE - Frame.ALIGNMENT) throw new IOException("a record is over 2 GiB: " + length);
        crc.reset();
        numbers.clear().putLong(marker).putInt((int) length).putInt(sections.size());
        put(numbers.array(), numbers.position());
        putSized(head);
        for (byte[] section : sections) putSized(section);
        putInt((int) crc.getValue());
        padTo(Frame.ALIGNMENT);
    }

    /** Ends the group, and gives the offset for the next. */
    public long endGroup() throws IOException {
        padTo(buffers.blockBytes());
        return offset();
    }

    public void putZeros(long bytes) throws IOException {
        for (long left = bytes; left > 0; left -= ZEROS.length) put(ZEROS, (int) Math.min(left, ZEROS.length));
    }

    public void sync() throws IOException {
        padTo(buffers.blockBytes());
        flush();
        file.sync();
    }

    private void padTo(int multiple) throws IOException {
        putZeros(Frame.roundUp(offset(), multiple) - offset());
    }

    private void putSized(byte[] bytes) throws IOException {
        putInt(bytes.length);
        put(bytes, bytes.length);
    }

    private void putInt(int value) throws IOException {
        put(numbers.putInt(0, value).array(), Integer.BYTES);
    }

    private void put(byte[] bytes, int length) throws IOException {
        for (int done = 0; done < length; ) {
            if (!buffer.hasRemaining()) {
                flush();
                if (++steps % STEPS_PER_SYNC == 0) file.sync();
            }
            int count = Math.min(length - done, buffer.remaining());
            buffer.put(bytes, done, count);
            crc.update(bytes, done, count);
            done += count;
        }
    }

    private void flush() throws IOException {
        int bytes = buffer.position();
        if (bytes > 0) file.write(buffer.flip(), bufferOffset);
        bufferOffset += bytes;
        buffer.clear();
    }

    @Override
    public void close() {
        buffers.giveBack(buffer);
    }
}
