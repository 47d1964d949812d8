package io.tidetable.node.rehearsal;

import io.tidetable.storage.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Leaves out all syncs. Files that are written through the page cache, and soon deleted, then take no time from the node's real disk. */
public record UnsyncedDisk(Disk disk) implements Disk {
    @Override
    public Capacity capacity() throws IOException {
        return disk.capacity();
    }

    @Override
    public int blockBytes() {
        return disk.blockBytes();
    }

    @Override
    public ByteBuffer allocate(int bytes) {
        return disk.allocate(bytes);
    }

    @Override
    public List<String> list() throws IOException {
        return disk.list();
    }

    @Override
    public File open(String name) throws IOException {
        return new UnsyncedFile(disk.open(name));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public void syncFolder() {}

    @Override
    public void close() throws IOException {
        disk.close();
    }

    private record UnsyncedFile(File file) implements File {
        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(ByteBuffer into, long offset) throws IOException {
            file.read(into, offset);
        }

        @Override
        public void write(ByteBuffer from, long offset) throws IOException {
            file.write(from, offset);
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
