package io.tidetable.storage.io;

/** How a real folder is read and written. The files, and the syncs that make them durable, are the same either way. */
public enum DiskIo {
    /**
     * Past the page cache. That spares the cost of fresh pages, leaves the memory to the tables, and means that a read never
     * shows what a failed sync lost.
     */
    DIRECT,
    /** Through the page cache, for file systems that have no direct I/O. */
    BUFFERED
}
