package io.tidetable.storage.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the frames of one file, through a window of one step. */
public final class FrameReader implements AutoCloseable {
    private final Buffers buffers;
    private final ByteBuffer window;
    private final Disk.File file;
    private final long marker;
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer numbers = ByteBuffer.allocate(16);
    private long windowOffset;
    private long position;
    private long readAheadTo;

    public FrameReader(Buffers buffers, Disk.File file, long marker) {
        this.buffers = buffers;
        this.window = buffers.take().limit(0);
        this.file = file;
        this.marker = marker;
    }

    /** Verifies the whole file, and gives every intact frame without its sections. */
    public void scan(Consumer<Frame> found) throws IOException {
        long size = file.size();
        scan(0, size, size, found);
    }

    /** The same for the frames that start from {@code from} to about {@code to}, and end by {@code end}. Gives where to go on. */
    public long scan(long from, long to, long end, Consumer<Frame> found) throws IOException {
        readAheadTo = end;
        long offset = from;
        while (offset < to) {
            offset = findMarker(offset);
            if (offset < 0) return end;
            Frame frame = parse(offset, false);
            if (frame != null) found.accept(frame);
            offset += frame == null ? Frame.ALIGNMENT : frame.length();
        }
        return offset;
    }

    /** Between the steps of a scan: the eight bytes at a multiple of eight, or 0 past the end. */
    public long wordAt(long offset) throws IOException {
        position = offset;
        return take(numbers.array(), Long.BYTES) ? numbers.getLong(0) : 0;
    }

    /** The last eight bytes of a file of that size. */
    public long lastWord(long size) throws IOException {
        readAheadTo = size;
        return wordAt(size - Long.BYTES);
    }

    /** Between the steps of a scan: the first multiple of eight from that one on whose word is not 0, or else the end. */
    public long skipZeros(long from) throws IOException {
        for (position = from; load() && window.remaining() >= Long.BYTES; position += Long.BYTES)
            if (window.getLong() != 0) break;
        return position;
    }

    /** Null if it is damaged. The frame lies before {@code end}, and what else does is read along with it. */
    public @Nullable Frame read(long offset, long end) throws IOException {
        readAheadTo = end;
        return parse(offset, true);
    }

    private long findMarker(long from) throws IOException {
        for (position = from; load() && window.remaining() >= Long.BYTES; ) {
            int at = window.position();
            for (int last = window.limit() - Long.BYTES; at <= last; at += Frame.ALIGNMENT) {
                if (window.getLong(at) == marker) return windowOffset + at;
            }
            position = windowOffset + at;
        }
        return -1;
    }

    private @Nullable Frame parse(long offset, boolean keep) throws IOException {
        position = offset;
        crc.reset();
        if (!take(numbers.array(), 16) || numbers.getLong(0) != marker) return null;
        int length = numbers.getInt(8);
        int count = numbers.getInt(12);
        long end = offset + length;
        if (length < Frame.FIXED_BYTES || end > readAheadTo || count < 0) return null;

        int headSize = takeSize(end);
        if (headSize < 0) return null;
        byte[] head = new byte[headSize];
        if (!take(head, headSize)) return null;

        List<byte[]> sections = new ArrayList<>();
        int payloadBytes = 0;
        for (int i = 0; i < count; i++) {
            int size = takeSize(end);
            if (size < 0) return null;
            byte[] section = keep ? new byte[size] : null;
            if (!take(section, size)) return null;
            if (section != null) sections.add(section);
            payloadBytes += size;
        }
        int expected = (int) crc.getValue();
        if (!take(numbers.array(), Integer.BYTES) || numbers.getInt(0) != expected || position != end) return null;
        return new Frame(offset, (int) Frame.roundUp(length, Frame.ALIGNMENT), head, payloadBytes, sections);
    }

    /** Negative if that many bytes would not fit in the frame. */
    private int takeSize(long frameEnd) throws IOException {
        if (!take(numbers.array(), Integer.BYTES)) return -1;
        int size = numbers.getInt(0);
        return position + size <= frameEnd ? size : -1;
    }

    /** Adds the next bytes to the checksum, and copies them if there is somewhere to. False at the end of the file. */
    private boolean take(byte @Nullable [] into, int bytes) throws IOException {
        for (int done = 0; done < bytes; ) {
            if (!load()) return false;
            int count = Math.min(bytes - done, window.remaining());
            if (into != null) {
                window.get(into, done, count);
                crc.update(into, done, count);
            } else {
                crc.update(window.slice(window.position(), count));
            }
            done += count;
            position += count;
        }
        return true;
    }

    /** Moves the window over the position, if the file has a byte there. */
    private boolean load() throws IOException {
        if (position >= readAheadTo) return false;
        if (position < windowOffset || position >= windowOffset + window.limit()) {
            windowOffset = position & -buffers.blockBytes();
            long wanted = Frame.roundUp(readAheadTo, buffers.blockBytes()) - windowOffset;
            file.read(window.clear().limit((int) Math.min(wanted, window.capacity())), windowOffset);
            window.flip();
            if (position >= windowOffset + window.limit()) return false;
        }
        window.position((int) (position - windowOffset));
        return true;
    }

    @Override
    public void close() {
        buffers.giveBack(window);
    }
}
