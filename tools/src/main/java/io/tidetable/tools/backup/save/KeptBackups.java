package io.tidetable.tools.backup.save;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupSeries;
import io.tidetable.tools.backup.FinishedBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The finished backups that use a place's data folder, and that {@code --keep} leaves alone: those that someone has renamed,
 * linked to or moved into a subfolder.
 */
final class KeptBackups {
    /** Only root may look into it. */
    private static final String LOST_AND_FOUND = "lost+found/";

    private final List<BackupStore> folders = new ArrayList<>();

    KeptBackups(BackupStore place) throws IOException {
        for (String entry : place.list()) if (!BackupSeries.isName(nameOf(entry))) search(place, entry);
    }

    List<String> dataFiles() throws IOException {
        List<String> files = new ArrayList<>();
        for (BackupStore folder : folders)
            files.addAll(FinishedBackup.read(folder).dataFiles());
        return files;
    }

    /** Whether the backup's folder is a link, or a link in the place leads to it. */
    boolean isLinked(BackupStore backup) throws IOException {
        Optional<Path> path = backup.localPath();
        if (path.isEmpty()) return false;
        if (Files.isSymbolicLink(path.get())) return true;
        for (BackupStore folder : folders)
            if (Files.isSameFile(folder.localPath().orElseThrow(), path.get())) return true;
        return false;
    }

    /** It enters no link, which may lead in a circle. In a folder that is a place too, it passes over the backups taken there. */
    private void search(BackupStore above, String entry) throws IOException {
        String name = nameOf(entry);
        BackupStore folder = above.folder(name);
        if (name.equals(BackupSeries.DATA_LINK) || entry.equals(LOST_AND_FOUND) || linksToDeletedNeighbour(folder))
            return;
        if (folder.has(BackupManifest.FILE)) folders.add(folder);
        else if (entry.endsWith("/") && !BackupSeries.isName(name)) {
            var below = new BackupSeries(folder);
            // Data behind a link may be this place's own.
            Set<String> takenThere = below.signOfSharedData().isPresent() ? Set.of() : below.namesWithData();
            for (String inner : folder.list()) if (!takenThere.contains(nameOf(inner))) search(folder, inner);
        }
    }

    /** Any other link that leads nowhere may lead to a disk that is not mounted. */
    private static boolean linksToDeletedNeighbour(BackupStore folder) throws IOException {
        Path link = folder.localPath().filter(Files::isSymbolicLink).orElse(null);
        if (link == null || Presence.attributes(link).isPresent()) return false;
        Path besideTarget = link.resolveSibling(Files.readSymbolicLink(link)).resolveSibling(".");
        return Presence.attributes(besideTarget).isPresent()
                && Files.isSameFile(besideTarget, link.resolveSibling("."));
    }

    private static String nameOf(String entry) {
        return entry.replaceFirst("/$", "");
    }
}
