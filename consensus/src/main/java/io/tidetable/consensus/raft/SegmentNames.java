package io.tidetable.consensus.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Ratis syncs the entries in a segment of its log, but not the folder that names the segment. After a power cut a file system
 * may then lack the whole file. So the folder is synced whenever its names have changed, before any entry in it is relied on.
 */
final class SegmentNames {
    interface Sync {
        void folder(Path folder) throws IOException;
    }

    private final Path folder;
    private final Sync sync;
    private List<Path> synced = List.of();

    SegmentNames(Path folder, Sync sync) {
        this.folder = folder;
        this.sync = sync;
    }

    /** Call after Ratis has synced an entry. Any thread. */
    synchronized void sync() throws IOException {
        List<Path> names = CheckedFile.list(folder);
        if (names.equals(synced)) return;
        sync.folder(folder);
        synced = names;
    }
}
