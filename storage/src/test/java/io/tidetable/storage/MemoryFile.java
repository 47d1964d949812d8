package io.tidetable.storage;

import io.tidetable.storage.io.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes as they read now, and as they would be after a power cut. */
final class MemoryFile {
    private record Write(int offset, byte[] bytes) {}

    private byte[] visible;
    private byte[] durable;
    private int visibleSize;
    private int durableSize;
    private final List<Write> unsynced = new ArrayList<>();

    MemoryFile(byte[] content) {
        visible = content.clone();
        durable = content.clone();
        visibleSize = content.length;
        durableSize = content.length;
    }

    int size() {
        return visibleSize;
    }

    byte[] content() {
        return Arrays.copyOf(visible, visibleSize);
    }

    /** As {@link Disk.File#read}. */
    void read(ByteBuffer into, int offset) {
        if (offset < visibleSize) into.put(visible, offset, Math.min(into.remaining(), visibleSize - offset));
    }

    void write(byte[] bytes, int offset) {
        visible = room(visible, offset + bytes.length);
        visibleSize = Math.max(visibleSize, offset + bytes.length);
        System.arraycopy(bytes, 0, visible, offset, bytes.length);
        unsynced.add(new Write(offset, bytes));
    }

    void sync() {
        for (Write write : unsynced) persist(write, 0, write.bytes().length);
        unsynced.clear();
    }

    /** Each unsynced write is lost, kept, or torn so that only some stretches of it arrive. */
    void tear(RandomGenerator random) {
        if (unsynced.isEmpty()) return;
        for (Write write : unsynced) {
            int length = write.bytes().length;
            int fate = random.nextInt(3);
            if (fate == 0) persist(write, 0, length);
            for (int from = 0; fate == 1 && from < length; ) {
                int to = random.nextInt(from, length) + 1;
                if (random.nextBoolean()) persist(write, from, to);
                from = to;
            }
        }
        unsynced.clear();
        visible = durable.clone();
        visibleSize = durableSize;
    }

    private void persist(Write write, int from, int to) {
        durable = room(durable, write.offset() + to);
        durableSize = Math.max(durableSize, write.offset() + to);
        System.arraycopy(write.bytes(), from, durable, write.offset() + from, to - from);
    }

    private static byte[] room(byte[] bytes, int size) {
        return size <= bytes.length ? bytes : Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
}
