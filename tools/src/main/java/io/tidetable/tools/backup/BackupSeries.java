package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.backup.BackupTask;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The backups in one place. A backup's name is its number, its time and some random letters.
 *
 * <pre>
 * NAME/        the backup's own files. Its manifest is written last, and makes it a finished one.
 * data/NAME/   the files of the parts that it wrote, which later backups may reuse
 * </pre>
 */
public record BackupSeries(BackupStore store) {
    private static final String DATA = "data/";
    public static final String DATA_LINK = "data";

    /** The files that a backup writes under its name. No others are ever deleted there. */
    private static final Pattern OWN_FILE = Pattern.compile(
            "[^/]+/(jobs/[^/]+/)?((backup|catalog|checksums|jobs|parts|resources)\\.json|job\\.jar|unfed-[^/]+\\.gz|\\.draft\\d+)");

    /** The same for its data folder. */
    private static final Pattern DATA_FILE = Pattern.compile(
            "data/[^/]+/(" + BackupTask.Save.MARKER + "|[0-9a-f]{16}\\.(\\d+|hashes|live)|\\.draft\\d+)");

    private static final int NUMBER_DIGITS = 6;
    private static final Pattern NAME = Pattern.compile("\\d{6}-\\d{8}T\\d{6}Z-[0-9a-f]{4}");
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public static String dataFolder(String backup) {
        return DATA + backup;
    }

    /** The newest backup that is finished. */
    Optional<String> newest() throws IOException {
        for (String name : names().reversed()) if (isFinished(name)) return Optional.of(name);
        return Optional.empty();
    }

    /** For a place without finished backups. It may be another place's data folder, or its own data folder may be another place. */
    public void requireOnlyLeftovers() throws IOException {
        NavigableSet<String> begun = begun();
        if (begun.isEmpty()
                && !(Set.of(DATA_LINK).containsAll(entriesIn(store))
                        && store.folder(DATA).list().stream().allMatch(DataSharers::isNote))) throw notEmpty();
        for (String name : begun)
            if (!filesUnder(name + "/").stream().allMatch(OWN_FILE.asMatchPredicate())
                    || !filesUnder(dataFolder(name) + "/").stream().allMatch(DATA_FILE.asMatchPredicate()))
                throw notEmpty();
    }

    private IOException notEmpty() {
        return new IOException(store + " is not an empty folder, and holds no backups that this release can add to");
    }

    /** Returns the new backup's name. */
    public String begin() throws IOException {
        NavigableSet<String> begun = begun();
        int number = begun.isEmpty() ? 1 : Integer.parseInt(begun.getLast().substring(0, NUMBER_DIGITS)) + 1;
        String name = String.format(
                Locale.ROOT,
                "%06d-%s-%04x",
                number,
                TIME.format(Instant.now()),
                ThreadLocalRandom.current().nextInt(1 << 16));
        store.write(marker(name), new byte[] {'\n'});
        Optional<Path> place = store.localPath();
        if (place.isPresent()) new DataSharers(place.get()).join();
        return name;
    }

    /** Writes the manifest and then looks for the marker. {@link #stopUnlessFinished} does the reverse, so one of them sees the other. */
    public void finish(String name, BackupManifest manifest) throws IOException {
        requireRunning(name);
        manifest.write(store.folder(name));
        try {
            requireRunning(name);
        } catch (IOException e) {
            store.delete(name + "/" + BackupManifest.FILE);
            throw e;
        }
    }

    private void requireRunning(String name) throws IOException {
        if (!store.has(marker(name))) throw filesHaveGone();
    }

    /** Whether the backup is unfinished. If it is still running, it will then fail. */
    public boolean stopUnlessFinished(String name) throws IOException {
        if (isFinished(name)) return false;
        store.delete(marker(name));
        return !isFinished(name);
    }

    private static String marker(String name) {
        return dataFolder(name) + "/" + BackupTask.Save.MARKER;
    }

    public void requireFilesOf(List<BackupPart> parts) throws IOException {
        Set<String> files = new HashSet<>();
        for (String folder : parts.stream()
                .flatMap(BackupPart::files)
                .map(file -> file.substring(0, file.lastIndexOf('/') + 1))
                .collect(Collectors.toSet())) files.addAll(filesUnder(folder));
        if (!parts.stream().flatMap(BackupPart::files).allMatch(files::contains)) throw filesHaveGone();
    }

    private IOException filesHaveGone() {
        return new IOException(
                "files of this backup have gone from " + store + ". Run only one backup at a time there");
    }

    public List<String> ownFiles(String name) throws IOException {
        return filesUnder(name + "/").stream()
                .filter(OWN_FILE.asMatchPredicate())
                .toList();
    }

    public List<String> dataFiles(String name) throws IOException {
        return filesUnder(dataFolder(name) + "/").stream()
                .filter(DATA_FILE.asMatchPredicate())
                .toList();
    }

    /** See {@link DataSharers#sign}. */
    public Optional<String> signOfSharedData() throws IOException {
        Optional<Path> place = store.localPath();
        return place.isPresent() ? new DataSharers(place.get()).sign() : Optional.empty();
    }

    boolean hasData() throws IOException {
        return entriesIn(store).contains(DATA_LINK);
    }

    /** The backups that have written to this place's data folder. */
    public NavigableSet<String> namesWithData() throws IOException {
        return namesIn(store.folder(DATA));
    }

    /** Whether the data folder is the one of the finished backup at that path, as far as its files are left. */
    boolean hasDataOf(String backup) throws IOException {
        if (namesWithData().contains(backup)) return true;
        List<String> files = FinishedBackup.read(store.folder(backup)).dataFiles();
        for (String file : files) if (store.has(file)) return true;
        return files.isEmpty();
    }

    public boolean isFinished(String name) throws IOException {
        return store.folder(name).has(BackupManifest.FILE);
    }

    /** The backups that have a folder of their own. */
    public NavigableSet<String> names() throws IOException {
        return namesIn(store);
    }

    /** Those, and the backups that have only data. */
    public NavigableSet<String> begun() throws IOException {
        NavigableSet<String> names = names();
        names.addAll(namesWithData());
        return names;
    }

    private static NavigableSet<String> namesIn(BackupStore folder) throws IOException {
        return entriesIn(folder).stream().filter(BackupSeries::isName).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Without slashes, so that a link to a folder counts as that folder. */
    private static List<String> entriesIn(BackupStore folder) throws IOException {
        return folder.list().stream().map(entry -> entry.replaceFirst("/$", "")).toList();
    }

    /** @param folder ends in a slash */
    private List<String> filesUnder(String folder) throws IOException {
        List<String> files = new ArrayList<>();
        for (String entry : store.folder(folder).list())
            files.addAll(entry.endsWith("/") ? filesUnder(folder + entry) : List.of(folder + entry));
        return files;
    }
}
