package io.tidetable.simulator.disk;

import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One incarnation's use of a {@link Drive}. It can be made to end between any two calls, as a crash would. */
public final class Mount implements Disk {
    private static final class InjectedException extends IOException {
        InjectedException(String message) {
            super(message);
        }
    }

    private final Drive drive;
    private final int blockBytes;
    private long changesLeft = Long.MAX_VALUE;

    Mount(Drive drive, int blockBytes) {
        this.drive = drive;
        this.blockBytes = blockBytes;
    }

    /** Whether the simulator caused the failure, and not a bug. */
    public static boolean injected(@Nullable Throwable failure) {
        return failure != null && (failure instanceof InjectedException || injected(failure.getCause()));
    }

    /** The same for a failure of which only the text is left. */
    public static boolean namesInjected(String text) {
        return text.contains(InjectedException.class.getSimpleName());
    }

    public void endAfter(int changes) {
        changesLeft = changes;
    }

    @Override
    public Capacity capacity() {
        return drive.capacity();
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(Math.ceilDiv(bytes, blockBytes) * blockBytes);
    }

    @Override
    public List<String> list() {
        return drive.names();
    }

    @Override
    public File open(String name) throws IOException {
        change();
        return new OpenFile(name, drive.open(name));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        change();
        if (!drive.rename(from, to)) throw new NoSuchFileException(from);
    }

    @Override
    public void delete(String name) throws IOException {
        rename(name, "");
    }

    @Override
    public void syncFolder() throws IOException {
        change();
        drive.syncFolder();
    }

    @Override
    public void close() {
        endAfter(0);
    }

    private void change() throws IOException {
        if (changesLeft-- <= 0) throw new InjectedException("the process has ended");
    }

    private final class OpenFile implements File {
        private final String name;
        private final Inode inode;

        OpenFile(String name, Inode inode) {
            this.name = name;
            this.inode = inode;
        }

        @Override
        public long size() {
            return inode.size();
        }

        @Override
        public void read(ByteBuffer into, long offset) {
            inode.read(into, aligned(into, offset));
        }

        @Override
        public void write(ByteBuffer from, long offset) throws IOException {
            change();
            if (drive.failsWrites(name)) throw new InjectedException("input/output error");
            if (!drive.hasRoomFor(offset + from.remaining() - inode.size()))
                throw new InjectedException("no space left on device");
            inode.write(from, aligned(from, offset));
        }

        @Override
        public void sync() throws IOException {
            change();
            if (!drive.sync(inode)) throw new InjectedException("input/output error");
        }

        @Override
        public void close() {}

        private int aligned(ByteBuffer buffer, long offset) {
            if (offset % blockBytes != 0 || buffer.remaining() % blockBytes != 0)
                throw new IllegalArgumentException("a transfer that is not of whole blocks");
            return Math.toIntExact(offset);
        }
    }
}
