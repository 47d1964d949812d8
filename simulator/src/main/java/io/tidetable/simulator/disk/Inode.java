package io.tidetable.simulator.disk;

import io.tidetable.simulator.time.Dice;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One file's bytes, as readers see them and as a power cut would leave them. */
final class Inode {
    record Extent(int offset, byte[] bytes) {}

    private final List<Extent> unsynced = new ArrayList<>();
    private byte[] visible = new byte[0];
    private int size;
    private byte[] durable = new byte[0];
    private int durableSize;

    int size() {
        return size;
    }

    void read(ByteBuffer into, int offset) {
        if (offset < size) into.put(visible, offset, Math.min(into.remaining(), size - offset));
    }

    void write(ByteBuffer from, int offset) {
        byte[] bytes = new byte[from.remaining()];
        from.get(bytes);
        visible = laid(visible, offset, bytes);
        size = Math.max(size, offset + bytes.length);
        unsynced.add(new Extent(offset, bytes));
    }

    /** @return the stretches that became durable, each with a margin of what lies before it */
    List<byte[]> sync(int margin) {
        List<byte[]> stretches = new ArrayList<>();
        for (Extent write : unsynced) {
            persist(write.offset, write.bytes);
            stretches.add(
                    Arrays.copyOfRange(durable, Math.max(0, write.offset - margin), write.offset + write.bytes.length));
        }
        unsynced.clear();
        return stretches;
    }

    /** Each block of each unsynced write reaches the platter, or does not. */
    void tear(Dice dice, int blockBytes) {
        if (unsynced.isEmpty()) return;
        double survival = dice.pick(List.of(0.0, 0.5, 0.9, 1.0));
        for (Extent write : unsynced) {
            for (int at = 0; at < write.bytes.length; at += blockBytes) {
                if (dice.chance(survival))
                    persist(write.offset + at, Arrays.copyOfRange(write.bytes, at, at + blockBytes));
            }
        }
        unsynced.clear();
        showDurable();
    }

    /** Flips one bit, most often where something has been written. */
    void flip(Dice dice) {
        if (durableSize == 0) return;
        int at = dice.between(0, durableSize - 1);
        for (int tries = 0; tries < 20 && durable[at] == 0; tries++) at = dice.between(0, durableSize - 1);
        flip(at, (byte) (1 << dice.between(0, 7)));
    }

    void flipFirst() {
        if (durableSize > 0) flip(0, (byte) 1);
    }

    private void flip(int at, byte bit) {
        durable[at] ^= bit;
        visible[at] ^= bit;
    }

    void cut(Dice dice) {
        durableSize = dice.between(0, durableSize);
        durable = Arrays.copyOf(durable, durableSize);
        showDurable();
    }

    boolean holds(byte[] bytes) {
        String sought = new String(bytes, StandardCharsets.ISO_8859_1);
        return new String(visible, 0, size, StandardCharsets.ISO_8859_1).contains(sought)
                || new String(durable, 0, durableSize, StandardCharsets.ISO_8859_1).contains(sought);
    }

    Inode durableCopy() {
        Inode copy = new Inode();
        copy.persist(0, Arrays.copyOf(durable, durableSize));
        copy.showDurable();
        return copy;
    }

    private void persist(int offset, byte[] bytes) {
        durable = laid(durable, offset, bytes);
        durableSize = Math.max(durableSize, offset + bytes.length);
    }

    private void showDurable() {
        visible = Arrays.copyOf(durable, durableSize);
        size = durableSize;
    }

    private static byte[] laid(byte[] under, int offset, byte[] bytes) {
        int end = offset + bytes.length;
        byte[] result = end <= under.length ? under : Arrays.copyOf(under, Math.max(end, 2 * under.length));
        System.arraycopy(bytes, 0, result, offset, bytes.length);
        return result;
    }
}
