package io.tidetable.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.storage.io.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The places that use one data folder through links. Each leaves its path in that folder before it writes a backup. */
record DataSharers(Path place) {
    private static final String NOTE = "place-";

    static boolean isNote(String file) {
        return file.matches(NOTE + "[0-9a-f-]{36}");
    }

    void join() throws IOException {
        byte[] path = place.toRealPath().toString().getBytes(UTF_8);
        BackupStore.of(dataOf(place)).write(NOTE + UUID.nameUUIDFromBytes(path), path);
    }

    /** A note may have come along in a copy of the data folder, or have outlived its place. */
    List<BackupStore> others() throws IOException {
        BackupStore data = BackupStore.of(dataOf(place));
        List<BackupStore> others = new ArrayList<>();
        for (String file : data.list()) {
            if (!isNote(file)) continue;
            Path other = Path.of(new String(data.read(file), UTF_8).replace("\0", ""));
            if (Presence.attributes(dataOf(other)).isPresent()
                    && Files.isSameFile(dataOf(other), dataOf(place))
                    && !Files.isSameFile(other, place)) others.add(BackupStore.of(other));
        }
        return others;
    }

    private static Path dataOf(Path place) {
        return place.resolve(BackupSeries.DATA_LINK);
    }
}
