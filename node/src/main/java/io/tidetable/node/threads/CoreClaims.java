package io.tidetable.node.threads;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cores that the nodes of one machine keep for their requests. A claim is a lock on one byte of an empty file, so the
 * claim ends with its process, and the nodes need not know of one another.
 */
final class CoreClaims implements Closeable {
    private final Path path;
    private final List<Integer> cores;
    private final List<FileLock> own = new ArrayList<>();
    private @Nullable FileChannel file;

    /** @param cores those that this node may use */
    CoreClaims(Path path, List<Integer> cores) {
        this.path = path;
        this.cores = cores;
    }

    List<Integer> own() {
        return own.stream().map(lock -> (int) lock.position()).toList();
    }

    /** The cores that no other node has claimed. */
    List<Integer> open() throws IOException {
        List<Integer> open = new ArrayList<>();
        for (int core : cores)
            try (FileLock probe = lock(core, true)) {
                if (probe != null || own().contains(core)) open.add(core);
            }
        return open;
    }

    /** Holds so many cores from now on, or none if too few are left. The choice is random, for nodes that do not share the file. */
    void hold(int count) throws IOException {
        List<Integer> candidates = new ArrayList<>(cores);
        Collections.shuffle(candidates);
        while (own.size() < count && !candidates.isEmpty()) {
            FileLock lock = lock(candidates.removeLast(), false);
            if (lock != null) own.add(lock);
        }
        int kept = own.size() < count ? 0 : count;
        while (own.size() > kept) own.removeLast().release();
    }

    @Override
    public void close() throws IOException {
        if (file != null) file.close();
    }

    private @Nullable FileLock lock(int core, boolean shared) throws IOException {
        if (file == null)
            file = FileChannel.open(
                    path,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    LinkOption.NOFOLLOW_LINKS);
        try {
            return file.tryLock(core, 1, shared);
        } catch (OverlappingFileLockException heldInThisProcess) {
            return null;
        }
    }
}
