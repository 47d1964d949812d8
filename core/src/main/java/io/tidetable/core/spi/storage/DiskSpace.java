package io.tidetable.core.spi.storage;

/**
 * The room on the file system of a node's store, which named jobs and other programs share.
 *
 * @param storeBytes what this job's store takes
 */
public record DiskSpace(long freeBytes, long totalBytes, long storeBytes) {
    public static final DiskSpace UNKNOWN = new DiskSpace(0, 0, 0);

    private static final long LEAST_RESERVE_BYTES = 256L << 20;

    /**
     * What input must leave free. Only a checkpoint frees lineage, and it needs room first, so the reserve grows with the store.
     * Of the jobs that share a disk, the largest is therefore the first to wait.
     */
    public long reserveBytes() {
        return Math.max(Math.min(LEAST_RESERVE_BYTES, totalBytes / 5), Math.min(storeBytes / 4, totalBytes / 10));
    }

    public boolean isShort() {
        return freeBytes < reserveBytes();
    }

    /** Whether updates, which go on after events have stopped, have used up their half of the reserve. */
    public boolean isExhausted() {
        return freeBytes < reserveBytes() / 2;
    }

    /** What it could take from another node, and still be far from short. */
    public long spareBytes() {
        return Math.max(0, freeBytes - 2 * reserveBytes());
    }
}
