package io.tidetable.storage.io;

/**
 * How large files and transfers get. No format depends on them, so they may change between openings.
 *
 * @param journalBytes what is appended to the journal before it wants a snapshot
 * @param fileBytes the size at which a file of chunks is closed; a store with little in it goes down to a sixteenth
 * @param stepBytes the most that one read or write moves; a long write is synced every few steps
 * @param largeFileBytes the size from which a file is so slow to copy or delete that both are put off
 * @param listedFileBytes the size from which a file ends with a list of its chunks, and so is verified after the opening
 */
public record Sizes(int journalBytes, int fileBytes, int stepBytes, int largeFileBytes, int listedFileBytes) {
    private static final int LARGE_BYTES = 16 << 20;

    public static final Sizes DEFAULTS = new Sizes(16 << 20, 64 << 20, 256 << 10);

    public Sizes {
        if (journalBytes <= 0 || fileBytes <= 0 || stepBytes <= 0 || largeFileBytes <= 0 || listedFileBytes <= 0) {
            throw new IllegalArgumentException("storage sizes must be positive");
        }
    }

    public Sizes(int journalBytes, int fileBytes, int stepBytes) {
        this(journalBytes, fileBytes, stepBytes, LARGE_BYTES);
    }

    public Sizes(int journalBytes, int fileBytes, int stepBytes, int largeFileBytes) {
        this(journalBytes, fileBytes, stepBytes, largeFileBytes, LARGE_BYTES);
    }

    public Sizes listingFrom(int bytes) {
        return new Sizes(journalBytes, fileBytes, stepBytes, largeFileBytes, bytes);
    }
}
