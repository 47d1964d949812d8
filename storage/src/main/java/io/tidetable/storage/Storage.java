package io.tidetable.storage;

import io.tidetable.core.port.ClusterMark;
import io.tidetable.core.port.Journal;
import io.tidetable.core.port.PieceStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One node's data folder: the update journal, the pieces and the cluster's mark. */
public final class Storage implements Closeable {
    private Storage() {}

    /** Opens a real folder, with threads of its own that end at {@link #close}. */
    public static Storage open(Path folder, Executor protocol, Consumer<Throwable> failed) throws IOException {
        throw new UnsupportedOperationException();
    }

    /**
     * Verifies all that the disk holds, and writes nothing. The disk is closed with the storage.
     *
     * @param seed random bits that tell a new disk's files from any other's
     */
    public static Storage open(Disk disk, Sizes sizes, Threads threads, long seed) throws IOException {
        throw new UnsupportedOperationException();
    }

    public Journal journal() {
        throw new UnsupportedOperationException();
    }

    public PieceStore pieces() {
        throw new UnsupportedOperationException();
    }

    public ClusterMark mark() {
        throw new UnsupportedOperationException();
    }

    /** Waits for the transfers under way, and drops the rest with their callbacks. */
    @Override
    public void close() throws IOException {}
}
