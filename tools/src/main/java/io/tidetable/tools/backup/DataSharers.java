package io.tidetable.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.storage.io.Presence;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The places that use one data folder through links. Each leaves its path in that folder before it writes a backup. A copy of a
 * place and its link has left no such note, and nor has a place under a new name. Those are found only if they lie beside this place.
 */
record DataSharers(Path place) {
    private static final String NOTE = "place-";

    /** Says that some place has written to the folder through a link. It holds the folder's own path. */
    private static final String LINKED = "linked";

    static boolean isNote(String file) {
        return file.equals(LINKED) || file.matches(NOTE + "[0-9a-f-]{36}");
    }

    void join() throws IOException {
        byte[] path = place.toRealPath().toString().getBytes(UTF_8);
        BackupStore data = BackupStore.of(dataOf(place));
        data.write(NOTE + UUID.nameUUIDFromBytes(path), path);
        if (Files.isSymbolicLink(dataOf(place)))
            data.write(LINKED, dataOf(place).toRealPath().toString().getBytes(UTF_8));
    }

    /** Whether a link leads to the data folder, so that it may have users that cannot be found. A copy of such a folder has none. */
    boolean isLinked() throws IOException {
        if (Files.isSymbolicLink(dataOf(place))) return true;
        BackupStore data = BackupStore.of(dataOf(place));
        if (!data.has(LINKED)) return false;
        Path linked = pathIn(data, LINKED);
        return !Files.exists(linked) || Files.isSameFile(linked, dataOf(place));
    }

    private static Path pathIn(BackupStore data, String note) throws IOException {
        return Path.of(new String(data.read(note), UTF_8).replace("\0", ""));
    }

    /** A note may have come along in a copy of the data folder, or have outlived its place. */
    List<BackupStore> others() throws IOException {
        BackupStore data = BackupStore.of(dataOf(place));
        Set<Path> others = copiesBeside();
        for (String file : data.list()) {
            if (!isNote(file)) continue;
            Path other = pathIn(data, file);
            if (sharesDataWith(other)) others.add(other);
        }
        return others.stream().map(BackupStore::of).toList();
    }

    /** Whatever cannot be looked into is passed over, since it may be anybody's. */
    private Set<Path> copiesBeside() throws IOException {
        Set<Path> copies = new TreeSet<>();
        Path above = place.toRealPath().getParent();
        if (above == null || !isLinked() || !Files.isReadable(above)) return copies;
        try (DirectoryStream<Path> neighbours = Files.newDirectoryStream(above)) {
            for (Path other : neighbours)
                if (Files.isSymbolicLink(dataOf(other)) && Files.isDirectory(dataOf(other)) && sharesDataWith(other))
                    copies.add(other);
        }
        return copies;
    }

    private boolean sharesDataWith(Path other) throws IOException {
        return Presence.attributes(dataOf(other)).isPresent()
                && Files.isSameFile(dataOf(other), dataOf(place))
                && !Files.isSameFile(other, place);
    }

    private static Path dataOf(Path place) {
        return place.resolve(BackupSeries.DATA_LINK);
    }
}
