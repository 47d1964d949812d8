package io.tidetable.tools.export;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.regex.Pattern;

/**
 * An export that is still being written, beside its target. The rows may be personal, so only its owner can read it, and it
 * goes when its process is interrupted. It is locked, so the next export can tell the file of a killed process, and delete it.
 */
record PartialFile(Path path, FileChannel channel) implements AutoCloseable {
    private static final String ENDING = ".partial";

    static PartialFile beside(Path target) throws IOException {
        Path folder = target.toAbsolutePath().resolveSibling(".");
        String start = target.getFileName() + ".";
        String name = Pattern.quote(start) + "\\d+" + Pattern.quote(ENDING);
        try (DirectoryStream<Path> others = Files.newDirectoryStream(
                folder, file -> file.getFileName().toString().matches(name))) {
            for (Path other : others) deleteIfAbandoned(other);
        } catch (AccessDeniedException _) {
            // A drop folder takes files, but may not be listed.
        }
        Path path = Files.createTempFile(folder, start, ENDING);
        path.toFile().deleteOnExit();
        FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
        channel.lock();
        return new PartialFile(path, channel);
    }

    private static void deleteIfAbandoned(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (channel.tryLock() != null) Files.delete(file);
        } catch (NoSuchFileException | AccessDeniedException | OverlappingFileLockException _) {
            // Its export has just finished, is another user's, or runs in this process.
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(path);
        }
    }
}
