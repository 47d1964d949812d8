package io.tidetable.storage.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;

/** Changes of names that survive a power cut. Syncing a file does not sync its entry in the folder. */
public final class Durably {
    private Durably() {}

    /** Makes the folder, and those above it that are missing. */
    public static Path createFolder(Path path, FileAttribute<?>... attributes) throws IOException {
        Path parent = path.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createFolder(parent, attributes);
            Files.createDirectories(path, attributes);
            sync(parent);
        }
        return path;
    }

    /** Whenever the power fails, the file has its old content or all of the draft's. */
    public static void replace(Path file, Path draft) throws IOException {
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.toAbsolutePath().resolveSibling("."));
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (var channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }
}
