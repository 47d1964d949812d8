package io.tidetable.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.BackupParts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a backup may delete and reuse in its place, and which backup a restore takes from there. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class BackupSeriesTest extends LedgerCluster {
    @BeforeAll
    static void fill() throws IOException {
        run(
                        "ingest",
                        file(IntStream.range(0, 200)
                                .mapToObj(i -> payment("user" + i, i))
                                .collect(Collectors.joining())))
                .json();
    }

    @Test
    void aPlaceAndItsDataFolderCannotBothTakeBackups() {
        Path inner = backUp(folder.resolve("above/data"));
        assertThat(run("backup", folder.resolve("above")).error()).contains("is not an empty folder");
        assertWhole(inner);

        Path outer = backUp(folder.resolve("outer"));
        assertThat(run("backup", folder.resolve("outer/data")).error()).contains("is not an empty folder");
        assertWhole(outer);
    }

    @Test
    void filesThatNoBackupWroteStay() throws IOException {
        Path place = folder.resolve("annotated");
        Path first = backUp(place);
        Path notes = Files.writeString(first.resolve("notes.txt"), "mine");
        backUp(place, "--keep=1", "--full");
        assertThat(first.toFile().list()).containsExactly(String.valueOf(notes.getFileName()));
        assertThat(dataOf(first)).doesNotExist();
    }

    @Test
    void aFileWithOneFlippedBitIsNotReused() throws IOException {
        Path place = folder.resolve("flipped");
        Path file =
                place.resolve(BackupParts.read(Backups.mainJob(backUp(place)).folder())
                        .of("totals")
                        .getFirst()
                        .layers()
                        .getFirst()
                        .dataFile(0));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertWhole(backUp(place, "--keep=1"));
    }

    @Test
    void aBackupThatCannotBeLookedAtIsNeitherDeletedNorPassedOver() throws IOException {
        Path place = folder.resolve("unreadable");
        backUp(place);
        Path second = backUp(place, "--full");
        Path manifest = second.resolve("backup.json");
        byte[] content = makeUnreadable(manifest);

        assertThatIOException().isThrownBy(() -> Backups.mainJob(place)).withMessageContaining(second.toString());
        Run third = run("backup", place, "--full");
        third.json();
        assertThat(third.err()).contains("have not been deleted", second.toString());

        Files.delete(manifest);
        Files.write(manifest, content);
        assertWhole(second);
    }

    @Test
    void aPlaceIsRefusedWhileItsOwnerCannotBeRead() throws IOException {
        Path place = folder.resolve("unknown-owner");
        Path only = backUp(place);
        makeUnreadable(only.resolve("parts.json"));
        assertThat(run("backup", place, "--keep=1").error()).contains("cannot tell whose");
        assertThat(only.resolve("backup.json")).exists();
    }

    @Test
    void aDamagedBackupNeitherStopsTheNextNorStaysForGood() throws IOException {
        Path place = folder.resolve("damaged");
        Path first = backUp(place);
        Files.writeString(first.resolve("backup.json"), "");
        assertWhole(backUp(place, "--keep=1"));
        assertThat(first).doesNotExist();
    }

    @Test
    void aRenamedBackupKeepsItsRowsAndCanBeRead() throws IOException {
        Path place = folder.resolve("renamed");
        Path renamed = Files.move(backUp(place), place.resolve("before-upgrade"));
        backUp(place, "--keep=1", "--full");
        assertWhole(renamed);
    }

    @Test
    void aLinkedDataFolderStaysAndMayBeShared() throws IOException {
        Path daily = folder.resolve("daily");
        Path first = backUp(daily);
        Path disk = Files.move(daily.resolve("data"), folder.resolve("larger-disk"));
        Files.createSymbolicLink(daily.resolve("data"), disk);
        failToPrune(daily, "is a link");
        assertWhole(first);

        Path weekly = Files.createDirectory(folder.resolve("weekly"));
        Files.createSymbolicLink(weekly.resolve("data"), disk);
        assertWhole(backUp(weekly));
        assertWhole(daily);
    }

    @Test
    void aPlaceThatIsCopiedWithItsDataLinkSharesNoFateWithItsOriginal() throws Exception {
        Path original = folder.resolve("original");
        Path first = backUp(original);
        Path disk = Files.move(original.resolve("data"), folder.resolve("disk-of-both"));
        Files.createSymbolicLink(original.resolve("data"), disk);
        Path copy = folder.resolve("copy");
        copy(original, copy);

        failToPrune(copy, "is a link");
        assertWhole(first);
        failToPrune(original, "is a link");
        assertWhole(copy.resolve(first.getFileName()));
    }

    @ParameterizedTest
    @CsvSource({"beside, data", "far/away, data", "far/from-a-part, data/NAME"})
    void norDoesACopyThatHasTakenNoBackup(String where, String linked) throws Exception {
        Path copy = folder.resolve(where);
        Path original = folder.resolve(copy.getFileName() + "-original");
        String first = String.valueOf(backUp(original).getFileName());
        Path link = original.resolve(linked.replace("NAME", first));
        Files.createSymbolicLink(link, Files.move(link, Path.of(original + "-disk")));
        Files.createDirectories(copy.resolveSibling(""));
        copy(original, copy);
        failToPrune(original, link + " is a link");
        assertWhole(copy);

        Files.delete(original.resolve(first).resolve("backup.json"));
        backUp(original, "--full");
        assertWhole(copy);
    }

    @Test
    void aPlaceThatIsALinkAsAWholeIsPruned() throws IOException {
        Path place =
                Files.createSymbolicLink(folder.resolve("whole"), Files.createDirectory(folder.resolve("whole-disk")));
        Path first = backUp(place);
        assertWhole(backUp(place, "--keep=1", "--full"));
        assertThat(dataOf(first)).doesNotExist();
    }

    /** The backup itself is taken. */
    private static void failToPrune(Path place, String cause) throws IOException {
        Path before = Backups.mainJob(place).folder().localPath().orElseThrow();
        assertThat(run("backup", place, "--keep=1", "--full").error()).contains("is complete", cause);
        assertThat(Backups.mainJob(place).folder().localPath().orElseThrow()).isNotEqualTo(before);
        assertWhole(place);
    }

    private static void copy(Path from, Path to) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    @Test
    void aPlaceKeepsTheRowsOfAnotherThatLinksToItsDataFolder() throws IOException {
        Path host = folder.resolve("host");
        backUp(host);
        Path guest = Files.createDirectory(folder.resolve("guest"));
        Files.createSymbolicLink(guest.resolve("data"), host.resolve("data"));
        Path guests = backUp(guest);
        failToPrune(host, "another destination");
        assertWhole(guests);

        Path moved =
                Files.move(guest, Files.createDirectory(folder.resolve("attic")).resolve("guest"));
        Path last = backUp(host, "--full");
        failToPrune(host, host.resolve("data/linked") + " shows");
        assertWhole(moved);

        Files.delete(host.resolve("data/linked"));
        backUp(host, "--keep=1", "--full");
        assertThat(dataOf(last)).doesNotExist();
    }

    @Test
    void aRenamedPlaceKeepsTheFilesThatItReusesFromItsNeighbour() throws Exception {
        Path host = folder.resolve("lender");
        Path first = backUp(host);
        Path guest = Files.createDirectory(folder.resolve("borrower"));
        Files.createSymbolicLink(guest.resolve("data"), host.resolve("data"));
        Files.move(first, guest.resolve(first.getFileName()));
        backUp(guest);
        Path renamed = Files.move(guest, folder.resolve("borrower-2026"));
        copy(renamed.resolve(first.getFileName()), first);
        failToPrune(host, "another destination");
        assertWhole(renamed);

        Path alone = folder.resolve("lender-copy");
        copy(host, alone);
        backUp(alone, "--keep=1", "--full");
        assertThat(dataOf(alone.resolve(first.getFileName())))
                .as("what a copy of the data folder does not need")
                .doesNotExist();

        Files.move(host, folder.resolve("lender-retired"));
        Path pruned = backUp(alone, "--full");
        backUp(alone, "--keep=1", "--full");
        assertThat(pruned).as("once the original has gone").doesNotExist();
        failToPrune(folder.resolve("lender-retired"), "another destination");
    }

    @Test
    void aBackupInASubfolderKeepsItsRowsAndCanBeRead() throws IOException {
        Path place = folder.resolve("sorted");
        Path year = Files.createDirectories(backUp(place).resolveSibling("archive/2027"));
        Path named = backUp(place, "--full");
        Path moved = Files.move(named, year.resolve(named.getFileName()));
        Path renamed = Files.move(backUp(place, "--full"), year.resolve("may"));
        Files.writeString(year.resolve("notes.txt"), "mine");
        Path old = backUp(place);
        backUp(place, "--keep=1", "--full");
        assertThat(old).doesNotExist();
        assertWhole(moved);
        assertWhole(year);
        assertWhole(renamed);
    }

    @Test
    void aBackupKeepsItsRowsInASubfolderThatIsADestinationToo() throws IOException {
        Path place = folder.resolve("nested");
        Path first = backUp(place);
        Path monthly = Files.createDirectory(place.resolve("monthly"));
        Path movedBefore = Files.move(first, monthly.resolve(first.getFileName()));
        Path own = Files.move(backUp(monthly), monthly.resolve("own"));
        Path movedAfter = Files.move(backUp(place, "--full"), monthly.resolve("may"));
        Path newest = backUp(monthly);
        backUp(place, "--keep=1", "--full");
        for (Path backup : List.of(movedBefore, movedAfter, own, newest)) assertWhole(backup);
    }

    @Test
    void aBackupKeepsItsRowsInASubfolderThatLinksToItsData() throws IOException {
        Path place = folder.resolve("linked-below");
        Path first = backUp(place);
        Path monthly = Files.createDirectory(place.resolve("monthly"));
        Files.createSymbolicLink(monthly.resolve("data"), Path.of("../data"));
        Path moved = Files.move(first, monthly.resolve(first.getFileName()));
        backUp(place, "--keep=1", "--full");
        assertWhole(moved);
    }

    @Test
    void aLinkKeepsItsBackupAndStopsNoPruningOnceThatIsDeleted() throws IOException {
        Path place = folder.resolve("with-latest");
        Path first = backUp(place);
        Path latest = Files.createSymbolicLink(place.resolve("latest"), first.getFileName());
        backUp(place, "--keep=1", "--full");
        assertWhole(latest);

        Files.delete(latest);
        Path third = backUp(place, "--keep=1", "--full");
        assertThat(first).doesNotExist();
        Files.createSymbolicLink(latest, first);
        backUp(place, "--keep=1", "--full");
        assertThat(third).doesNotExist();
    }

    @Test
    void aLinkedBackupCountsEvenWhileItsDiskIsAway() throws IOException {
        Path place = folder.resolve("linked");
        backUp(place);
        Path second = backUp(place, "--full");
        Path away = Files.move(second, folder.resolve("away"));
        Files.createSymbolicLink(second, folder.resolve("mounted"));
        assertThatIOException().isThrownBy(() -> Backups.mainJob(place)).withMessageContaining(second.toString());
        backUp(place, "--full");
        Files.move(away, folder.resolve("mounted"));
        backUp(place, "--keep=1", "--full");
        assertWhole(second);
    }

    @Test
    void aBackupOfMainIsNotRestoredAsAnotherJob() {
        assertThat(run("restore", backUp(folder.resolve("of-main")), "--job", "other")
                        .error())
                .contains("has no job 'other'");
    }

    /** Every call fails on a link to itself, for root too. Returns what the file held. */
    private static byte[] makeUnreadable(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        Files.delete(file);
        Files.createSymbolicLink(file, file);
        return content;
    }

    private static Path backUp(Path place, String... options) {
        Object[] words =
                Stream.concat(Stream.of("backup", place), Stream.of(options)).toArray();
        return place.resolve(run(words).json().get("backup").asString());
    }

    private static Path dataOf(Path backup) {
        return backup.resolveSibling("data").resolve(backup.getFileName());
    }

    private static void assertWhole(Path backup) {
        assertThat(Backups.extracted(backup, "totals")).isNotEmptyFile();
    }
}
