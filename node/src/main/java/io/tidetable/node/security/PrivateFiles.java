package io.tidetable.node.security;

import io.tidetable.storage.io.Durably;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;

/** Files and folders that only their owner can read. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER = PosixFilePermissions.fromString("rwx------");

    private static final FileAttribute<Set<PosixFilePermission>> OWNER_FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private PrivateFiles() {}

    public static void createFolder(Path folder) throws IOException {
        Durably.createFolder(folder, PosixFilePermissions.asFileAttribute(OWNER));
    }

    /** Makes the folder, or closes one that is there. Whatever lies in it is then out of other users' reach. */
    public static Path closeFolder(Path folder) throws IOException {
        createFolder(folder);
        if (!Files.getPosixFilePermissions(folder).equals(OWNER)) Files.setPosixFilePermissions(folder, OWNER);
        return folder;
    }

    /** Makes the file if it is missing, or closes one that is there. */
    public static Path closeFile(Path file) throws IOException {
        return Files.exists(file)
                ? Files.setPosixFilePermissions(file, OWNER_FILE.value())
                : Files.createFile(file, OWNER_FILE);
    }

    /** Readers find the old text or the new, never a part. */
    public static void write(Path file, String text) throws IOException {
        write(file, text.getBytes(StandardCharsets.UTF_8));
    }

    public static void write(Path file, byte[] bytes) throws IOException {
        Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".draft", "");
        Durably.replace(file, Files.write(draft, bytes));
    }

    /**
     * Its group may read a file that is root's or read-only, since that is how Kubernetes hands a secret to a process.
     * On any other file, that right is more likely a slip.
     *
     * @throws IOException if others have any further access to it
     */
    public static Path checked(Path file) throws IOException {
        PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
        Set<PosixFilePermission> granted = new HashSet<>(attributes.permissions());
        if (attributes.owner().getName().equals("root") || !granted.contains(PosixFilePermission.OWNER_WRITE))
            granted.remove(PosixFilePermission.GROUP_READ);
        if (!OWNER.containsAll(granted)) throw new IOException(file + " is open to other users: run chmod 600 on it");
        return file;
    }
}
