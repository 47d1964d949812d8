package io.tidetable.storage.io;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The disk's buffers of one step each, made when first needed. Any thread. */
public final class Buffers {
    private final Disk disk;
    private final int stepBytes;
    private final Queue<ByteBuffer> free = new ConcurrentLinkedQueue<>();

    public Buffers(Disk disk, Sizes sizes) {
        this.disk = disk;
        this.stepBytes = (int) Frame.roundUp(sizes.stepBytes(), disk.blockBytes());
    }

    int blockBytes() {
        return disk.blockBytes();
    }

    ByteBuffer take() {
        ByteBuffer buffer = free.poll();
        return buffer != null ? buffer.clear() : disk.allocate(stepBytes);
    }

    void giveBack(ByteBuffer buffer) {
        free.add(buffer);
    }
}
