package io.tidetable.storage.io;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/** Tells a file's absence from a failure to look. {@link Files#exists} and its like answer "no" to both. */
public final class Presence {
    private Presence() {}

    /** @throws IOException also for a link that leads nowhere, as to a disk that is not mounted */
    public static boolean exists(Path path) throws IOException {
        if (attributes(path).isPresent()) return true;
        if (attributes(path, LinkOption.NOFOLLOW_LINKS)
                .filter(BasicFileAttributes::isSymbolicLink)
                .isPresent())
            throw new FileSystemException(
                    path.toString(), Files.readSymbolicLink(path).toString(), "the link leads nowhere");
        return false;
    }

    /** Empty if there is no such file. */
    public static Optional<BasicFileAttributes> attributes(Path path, LinkOption... options) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
