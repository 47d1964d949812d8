package io.tidetable.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.storage.io.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * Tells whether other places may use a place's data folder. A link may have been copied to anywhere, so nobody can list those places.
 * The place that holds the folder itself sees no link, so each place leaves a note there before it writes a backup.
 */
record DataSharers(Path place) {
    /** Starts the name of a note that holds a place's path. */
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
        // Only while the original exists does it show that the note came along in a copy, and not in a move.
        else if (data.has(LINKED) && !showsSharer(LINKED, data)) data.delete(LINKED);
    }

    /** Why the data folder may have other users, and what to do about that. Empty if it is this place's alone. */
    Optional<String> sign() throws IOException {
        Path folder = dataOf(place);
        if (Files.isSymbolicLink(folder)) return Optional.of(linkAt(folder));
        BackupStore data = BackupStore.of(folder);
        for (String entry : data.list()) {
            Path file = folder.resolve(entry);
            if (Files.isSymbolicLink(file)) return Optional.of(linkAt(file));
            if (isNote(entry) && showsSharer(entry, data))
                return Optional.of(file + " shows that another destination has used that folder. Give each destination"
                        + " its own data, and then delete that file");
        }
        return Optional.empty();
    }

    private static String linkAt(Path link) {
        return link + " is a link, so a copy of this destination may need the same files. Copy the destination with"
                + " cp -rL, delete data/" + LINKED
                + " in the copy, and go on there. To use another disk, link the whole destination";
    }

    /** A note may have come along in a copy of the data folder. */
    private boolean showsSharer(String note, BackupStore data) throws IOException {
        Path named = Path.of(new String(data.read(note), UTF_8).replace("\0", ""));
        if (note.equals(LINKED)) return !Files.exists(named) || Files.isSameFile(named, dataOf(place));
        return Presence.attributes(dataOf(named)).isPresent()
                && Files.isSameFile(dataOf(named), dataOf(place))
                && !Files.isSameFile(named, place);
    }

    private static Path dataOf(Path place) {
        return place.resolve(BackupSeries.DATA_LINK);
    }
}
