package io.tidetable.backup.store;

import io.tidetable.wire.backup.BackupPlace;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Optional;

/** A folder of files that are written whole. Names are relative to it, with slashes. Its text says where it is. Any thread; the calls block. */
public sealed interface BackupStore permits FolderStore, S3Store {
    static BackupStore of(BackupPlace place) {
        return switch (place) {
            case BackupPlace.Folder folder -> of(Path.of(folder.path()));
            case BackupPlace.Bucket bucket -> new S3Store(bucket);
        };
    }

    static BackupStore of(Path folder) {
        return new FolderStore(folder);
    }

    /** The folder of that name in this one. It need not exist. */
    BackupStore folder(String name);

    /** Fails soon if the store cannot be read, where the other calls would wait out an outage. */
    void requireReachable() throws IOException;

    /** The file appears whole or not at all, and is durable when this returns. */
    void write(String name, byte[] bytes) throws IOException;

    /** @throws NoSuchFileException if there is none */
    InputStream open(String name) throws IOException;

    default byte[] read(String name) throws IOException {
        try (InputStream in = open(name)) {
            return in.readAllBytes();
        } catch (NoSuchFileException e) {
            throw new IOException(describe(name) + " is missing from the backup", e);
        }
    }

    /** @throws IOException if the store cannot tell */
    boolean has(String name) throws IOException;

    /** The names of what lies directly in this folder. A folder's name ends in a slash, and a link's does not. */
    NavigableSet<String> list() throws IOException;

    /** Deletes a file if it is there, and the folders that this leaves empty. */
    void delete(String name) throws IOException;

    /** Empty unless it is a folder of this machine. */
    default Optional<Path> localPath() {
        return this instanceof FolderStore local ? Optional.of(local.path()) : Optional.empty();
    }

    /** Where that file is, for messages. */
    default String describe(String name) {
        return this + "/" + name;
    }
}
