package io.tidetable.storage.io;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real folder. */
public final class FileDisk implements Disk {
    /** Closing any descriptor of a file ends the process's lock on it, so a second opening must not get that far. */
    private static final Set<Path> LOCKED = ConcurrentHashMap.newKeySet();

    private static final OpenOption DIRECT = directOption();

    /** That of a huge page. */
    private static final int SLAB_BYTES = 2 << 20;

    private final Path folder;
    private final FileStore volume;
    private final int blockBytes;
    /** Null with direct I/O. */
    private final @Nullable LinuxFiles cache;

    private final Set<FileChannel> channels = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean closed = new AtomicBoolean();

    private final LongFunction<MemorySegment> memory;

    /** What is left of the memory from which buffers are cut. */
    private ByteBuffer slab = ByteBuffer.allocate(0);

    private FileDisk(Path folder, DiskIo io, LongFunction<MemorySegment> memory) throws IOException {
        this.memory = memory;
        this.cache = io == DiskIo.BUFFERED ? new LinuxFiles() : null;
        this.folder = folder;
        volume = Files.getFileStore(folder);
        blockBytes = (int) volume.getBlockSize();
    }

    /** By name, because javac warns of any direct use of this option and cannot be told not to. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Java runtime lacks the module jdk.unsupported", e);
        }
    }

    /** Makes the folder if it is missing, and keeps others out of it until closed. */
    public static FileDisk lock(Path path, DiskIo io) throws IOException {
        return lock(path, io, bytes -> Arena.ofAuto().allocate(bytes));
    }

    /** @param memory gives the memory for buffers. A direct write from a huge page takes a fifth less time. */
    public static FileDisk lock(Path path, DiskIo io, LongFunction<MemorySegment> memory) throws IOException {
        Path folder = Durably.createFolder(path).toRealPath();
        var disk = new FileDisk(folder, io, memory);
        if (!LOCKED.add(folder)) throw new IOException(folder + " is already open in this process");
        try {
            var lock = FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            disk.channels.add(lock);
            if (lock.tryLock() == null) throw new IOException(folder + " is in use by another process");
            return disk;
        } catch (IOException e) {
            disk.close();
            throw e;
        }
    }

    @Override
    public Capacity capacity() throws IOException {
        return new Capacity(volume.getUsableSpace(), volume.getTotalSpace());
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public synchronized ByteBuffer allocate(int bytes) {
        int blocks = (int) Frame.roundUp(bytes, blockBytes);
        if (slab.remaining() < blocks)
            slab = memory.apply(Math.max(SLAB_BYTES, blocks + blockBytes))
                    .asByteBuffer()
                    .alignedSlice(blockBytes);
        ByteBuffer buffer = slab.slice(slab.position(), bytes);
        slab.position(slab.position() + blocks);
        return buffer;
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** For reading and writing. It makes the file if that is missing. */
    public static FileChannel openChannel(Path file, DiskIo io) throws IOException {
        Set<OpenOption> options =
                new HashSet<>(List.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
        if (io == DiskIo.DIRECT) options.add(DIRECT);
        return FileChannel.open(file, options);
    }

    @Override
    public File open(String name) throws IOException {
        FileChannel channel = openChannel(folder.resolve(name), cache == null ? DiskIo.DIRECT : DiskIo.BUFFERED);
        channels.add(channel);
        // A failed sync leaves its pages cached and marked clean: they would verify, and later syncs would pass them
        // over.
        if (cache != null && channel.size() > 0) {
            channel.force(false);
            cache.forgetCached(folder.resolve(name));
        }
        return new OpenFile(channel);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        Durably.sync(folder);
    }

    @Override
    public void close() throws IOException {
        if (closed.getAndSet(true)) return;
        try {
            for (FileChannel channel : channels) channel.close();
        } finally {
            LOCKED.remove(folder);
        }
    }

    private final class OpenFile implements File {
        private final FileChannel channel;

        OpenFile(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(ByteBuffer into, long offset) throws IOException {
            // A read that ends inside a block has met the end of the file.
            for (long at = offset; into.hasRemaining() && at % blockBytes == 0; ) {
                int read = channel.read(into, at);
                if (read <= 0) return;
                at += read;
            }
        }

        @Override
        public void write(ByteBuffer from, long offset) throws IOException {
            for (long at = offset; from.hasRemaining(); ) at += channel.write(from, at);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channels.remove(channel);
            channel.close();
        }
    }
}
