package io.tidetable.backup.store;

import io.tidetable.storage.io.Durably;
import io.tidetable.storage.io.Presence;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Only their owner can read its files, since they hold rows and a job's parameters. */
record FolderStore(Path path) implements BackupStore {
    @Override
    public BackupStore folder(String name) {
        return new FolderStore(resolve(name));
    }

    @Override
    public void requireReachable() throws IOException {
        if (Presence.attributes(path).filter(found -> !found.isDirectory()).isPresent())
            throw new IOException(path
                    + " is a file, and a backup is a folder. Unpack an archive first, or load an export with import.");
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        Path file = resolve(name);
        Path folder = Durably.createFolder(
                Objects.requireNonNull(file.getParent()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path draft = Files.createTempFile(folder, ".draft", "");
        try {
            Durably.replace(file, Files.write(draft, bytes));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public InputStream open(String name) throws IOException {
        return Files.newInputStream(resolve(name));
    }

    @Override
    public boolean has(String name) throws IOException {
        return Presence.exists(path) && Presence.exists(resolve(name));
    }

    @Override
    public NavigableSet<String> list() throws IOException {
        NavigableSet<String> names = new TreeSet<>();
        if (!Presence.exists(path)) return names;
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
            for (Path entry : entries) names.add(entry.getFileName() + (isRealFolder(entry) ? "/" : ""));
        } catch (DirectoryIteratorException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return names;
    }

    private static boolean isRealFolder(Path entry) throws IOException {
        return Presence.attributes(entry, LinkOption.NOFOLLOW_LINKS)
                .filter(BasicFileAttributes::isDirectory)
                .isPresent();
    }

    @Override
    public void delete(String name) throws IOException {
        try {
            Files.deleteIfExists(resolve(name));
            for (Path above = Path.of(name).getParent();
                    above != null && isRealFolder(path.resolve(above));
                    above = above.getParent()) Files.deleteIfExists(path.resolve(above));
        } catch (DirectoryNotEmptyException _) {
            // That folder and those above it stay.
        }
    }

    /** Names come from a backup's own files, which anybody may have edited. */
    private Path resolve(String name) {
        if (name.startsWith("/") || ("/" + name + "/").contains("/../"))
            throw new IllegalArgumentException("'" + name + "' lies outside the backup's folder");
        return path.resolve(name);
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
