package io.tidetable.storage;

import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A disk as unkind as {@link Disk} allows. It outlives {@link #close}, so storage can be
 * opened on it again. For one thread.
 */
public final class MemoryDisk implements Disk {
    private final RandomGenerator random;
    private final int blockBytes;
    private NavigableMap<String, MemoryFile> files = new TreeMap<>();
    private NavigableMap<String, MemoryFile> durableFiles = new TreeMap<>();
    private final List<Consumer<Map<String, MemoryFile>>> unsyncedChanges = new ArrayList<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long changesUntilFailure = -1;
    private long writtenBytes;
    private long readBytes;
    private boolean broken;

    MemoryDisk(RandomGenerator random, int blockBytes) {
        this.random = random;
        this.blockBytes = blockBytes;
    }

    /** Drops or tears unsynced writes, and undoes some of the folder's unsynced changes. Close the storage first. */
    public void cutPower() {
        for (var change : unsyncedChanges) {
            if (random.nextBoolean()) change.accept(durableFiles);
        }
        unsyncedChanges.clear();
        files = new TreeMap<>(durableFiles);
        for (MemoryFile file : files.values()) file.tear(random);
    }

    /** Lets that many more writes, syncs and folder changes pass, then fails them all until {@link #repair}. */
    void failAfter(long changes) {
        changesUntilFailure = changes;
    }

    /** Fails any write that would grow the files beyond this, until {@link #repair}. */
    void limitTo(long bytes) {
        capacityBytes = bytes;
    }

    void repair() {
        changesUntilFailure = -1;
        broken = false;
        capacityBytes = Long.MAX_VALUE;
    }

    public long readBytes() {
        return readBytes;
    }

    public long writtenBytes() {
        return writtenBytes;
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(MemoryFile::size).sum();
    }

    /** Every file as it reads now. With {@link #restore}, this makes old copies and foreign files. */
    public NavigableMap<String, byte[]> contents() {
        NavigableMap<String, byte[]> contents = new TreeMap<>();
        files.forEach((name, file) -> contents.put(name, file.content()));
        return contents;
    }

    /** Makes these the only files, durably. Close the storage first. */
    void restore(Map<String, byte[]> contents) {
        files = new TreeMap<>();
        contents.forEach((name, content) -> files.put(name, new MemoryFile(content)));
        durableFiles = new TreeMap<>(files);
        unsyncedChanges.clear();
    }

    /** Flips a bit of a random file, cuts it short or removes it, and says which. Close the storage first. */
    String damage() {
        NavigableMap<String, byte[]> contents = contents();
        contents.values().removeIf(content -> content.length == 0);
        if (contents.isEmpty()) return "nothing to damage";
        var victim = List.copyOf(contents.entrySet()).get(random.nextInt(contents.size()));
        String name = victim.getKey();
        byte[] content = victim.getValue();
        int at = random.nextInt(content.length);
        String what = List.of("flip", "cut", "remove").get(random.nextInt(3));
        switch (what) {
            case "flip" -> content[at] = (byte) (content[at] ^ (1 << random.nextInt(8)));
            case "cut" -> contents.put(name, Arrays.copyOf(content, at));
            default -> contents.remove(name);
        }
        restore(contents);
        return what + " " + name + " at " + at;
    }

    @Override
    public Capacity capacity() {
        return Capacity.UNKNOWN;
    }

    @Override
    public int blockBytes() {
        return blockBytes;
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File open(String name) throws IOException {
        if (!files.containsKey(name)) {
            var file = new MemoryFile(new byte[0]);
            changeFolder(folder -> folder.put(name, file));
        }
        return new Handle(Objects.requireNonNull(files.get(name)));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        MemoryFile file = files.get(from);
        if (file == null) throw new IOException("no such file: " + from);
        changeFolder(folder -> {
            folder.values().remove(file);
            folder.put(to, file);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        changeFolder(folder -> folder.remove(name));
    }

    @Override
    public void syncFolder() throws IOException {
        countChange();
        durableFiles = new TreeMap<>(files);
        unsyncedChanges.clear();
    }

    @Override
    public void close() {}

    private void changeFolder(Consumer<Map<String, MemoryFile>> change) throws IOException {
        countChange();
        change.accept(files);
        unsyncedChanges.add(change);
    }

    private void countChange() throws IOException {
        broken |= changesUntilFailure-- == 0;
        if (broken) throw new IOException("Input/output error");
    }

    private final class Handle implements File {
        private final MemoryFile file;
        private boolean closed;

        Handle(MemoryFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void read(ByteBuffer into, long offset) {
            checkUse(into, offset);
            readBytes += into.remaining();
            file.read(into, (int) offset);
        }

        @Override
        public void write(ByteBuffer from, long offset) throws IOException {
            checkUse(from, offset);
            countChange();
            long growth = offset + from.remaining() - file.size();
            if (growth > 0 && usedBytes() + growth > capacityBytes) throw new IOException("No space left on device");
            byte[] bytes = new byte[from.remaining()];
            from.get(bytes);
            file.write(bytes, (int) offset);
            writtenBytes += bytes.length;
        }

        /** One that fails loses writes, and a later one does not bring them back. */
        @Override
        public void sync() throws IOException {
            try {
                countChange();
            } catch (IOException e) {
                file.tear(random);
                throw e;
            }
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkUse(ByteBuffer buffer, long offset) {
            if (closed) throw new AssertionError("the file is closed");
            if (offset % blockBytes != 0 || buffer.remaining() % blockBytes != 0) {
                throw new AssertionError("not whole blocks: " + buffer.remaining() + " bytes at " + offset);
            }
        }
    }
}
