package io.tidetable.storage.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat folder of files. A power cut may drop or tear any write that was not synced, and undo any creation, renaming
 * or deletion since the last {@link #syncFolder}.
 */
public interface Disk extends Closeable {
    /** Reads and writes start and end on block boundaries, and use buffers from {@link Disk#allocate}. */
    interface File extends Closeable {
        long size() throws IOException;

        /** Fills the buffer up to its limit, or as far as the file goes. */
        void read(ByteBuffer into, long offset) throws IOException;

        /** Writes all that remains in the buffer. */
        void write(ByteBuffer from, long offset) throws IOException;

        void sync() throws IOException;
    }

    /** The size of a file system, and what this process may still write to it. */
    record Capacity(long freeBytes, long totalBytes) {
        public static final Capacity UNKNOWN = new Capacity(0, 0);
    }

    Capacity capacity() throws IOException;

    /** A power of two, 8 or more. */
    int blockBytes();

    /** A buffer of whole blocks. */
    ByteBuffer allocate(int bytes);

    /** The names of the files, sorted. */
    List<String> list() throws IOException;

    /** Makes the file if it is missing. */
    File open(String name) throws IOException;

    /** Atomic. A file that is open stays so. */
    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    void syncFolder() throws IOException;
}
