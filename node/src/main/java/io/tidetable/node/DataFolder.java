package io.tidetable.node;

import io.tidetable.node.process.Ballast;
import io.tidetable.node.process.CrashReports;
import io.tidetable.node.process.NativeFolder;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.storage.folder.FormatMark;
import io.tidetable.storage.io.Presence;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder. It may be a mount point that is open to all, and not the node's to change, so the data lies in
 * private folders within it.
 *
 * @param mayBeInMemory whether a file system that keeps nothing through a restart of the machine will do
 */
public record DataFolder(Path root, boolean mayBeInMemory) {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String DEV_MARK = "one-copy";
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");

    /** What to tell a user about a folder that lies in memory; empty if it is on a disk. */
    public static Optional<String> inMemory(Path folder) throws IOException {
        return Optional.of(Files.getFileStore(folder.toRealPath()).type())
                .filter(MEMORY_FILE_SYSTEMS::contains)
                .map(type -> folder + " is in memory (" + type
                        + "), so all that is saved there is lost when the machine stops");
    }

    /** Whether a node has run on it before. */
    public boolean isUsed() throws IOException {
        return Presence.exists(store());
    }

    /** Whether it is a development server's. */
    public boolean isForDev() throws IOException {
        return Presence.exists(root.resolve(DEV_MARK));
    }

    public void markForDev() throws IOException {
        if (isForDev()) return;
        PrivateFiles.createFolder(root);
        PrivateFiles.write(
                root.resolve(DEV_MARK),
                "This folder holds the only copy of a development server's data. It cannot join a cluster.\n");
    }

    /** A real cluster would take a development server's one copy for enough. */
    public void refuseIfForDev() throws IOException {
        if (isForDev())
            throw new IOException(root + " belongs to 'tidetable dev', and cannot be part of a real cluster");
    }

    /** Call it before any file is changed. The node can then go on with the later release as if it had only been stopped. */
    private void refuseIfFinalizedLater() throws IOException {
        if (!isUsed()) return;
        try (Stream<Path> files = Files.list(store())) {
            FormatMark.check(files.map(file -> file.getFileName().toString()).toList());
        }
    }

    Path store() {
        return root.resolve("store");
    }

    /** Holds what does not fit in memory, and nothing that a restart needs. */
    Path spill() {
        return root.resolve("spill");
    }

    /** As {@link NativeFolder#choose}, with a spare folder in this one. */
    public void chooseNativeFolder() throws IOException {
        refuseIfFinalizedLater();
        Path spare = root.resolve("native");
        NativeFolder.clear(spare);
        NativeFolder.choose(spare);
    }

    Ballast ballast() {
        return new Ballast(root, store());
    }

    Path stopwatch() {
        return root.resolve("stopwatch");
    }

    Path control() {
        return root.resolve("control");
    }

    /** Makes what is missing, and keeps other nodes out until the result is closed. */
    FileChannel lock() throws IOException {
        refuseIfFinalizedLater();
        PrivateFiles.createFolder(root);
        for (Path part : List.of(store(), control())) {
            Optional<String> danger = inMemory(PrivateFiles.closeFolder(part));
            if (danger.isPresent() && !mayBeInMemory)
                throw new IOException(
                        danger.get() + ": set data to a folder on a disk, or set data-in-memory for a trial");
            danger.ifPresent(LOG::warn);
        }
        PrivateFiles.closeFolder(CrashReports.in(root).folder());
        FileChannel file = FileChannel.open(PrivateFiles.closeFile(root.resolve("lock")), StandardOpenOption.WRITE);
        if (file.tryLock() != null) {
            // The control log cannot start on a full disk.
            ballast().tend();
            return file;
        }
        file.close();
        throw new IOException("another node is running on " + root);
    }
}
