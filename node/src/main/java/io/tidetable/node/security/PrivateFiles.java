package io.tidetable.node.security;

import io.tidetable.storage.Durably;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and folders that only their owner can read. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    public static void createFolder(Path folder) throws IOException {
        Durably.createFolder(folder, PosixFilePermissions.asFileAttribute(OWNER));
    }

    /** Readers find the old text or the new, never a part. */
    public static void write(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
        Durably.replace(file, Files.writeString(draft, text));
    }

    /** @throws IOException if others have any access to it */
    public static Path checked(Path file) throws IOException {
        if (!OWNER.containsAll(Files.getPosixFilePermissions(file)))
            throw new IOException(file + " is open to other users: run chmod 600 on it");
        return file;
    }
}
