package io.tidetable.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.consensus.voters.Phase;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When no quorum is left. Every commit also checks that all earlier records are there, once and in order. */
final class QuorumRecoveryTest {
    private static final int[] ALL = {0, 1, 2, 3, 4};

    @TempDir
    Path root;

    @Test
    void threeRestartedVotersRecoverTheQuorumWithTheOtherTwo() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            cluster.kill(0, 2, 4);
            cluster.start(0, 2, 4);
            cluster.commit("regrouped");
            cluster.awaitVoters(ALL);
            assertThat(cluster.report(1).ledger().known().quorumId()).isGreaterThan(1);
        }
    }

    @Test
    void aGroupThatIsFoundedWithoutTwoSeedsTakesThemInLater() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.start(1, 2, 4);
            List<String> seeds = Arrays.stream(ALL).mapToObj(cluster::address).toList();
            var absent = Map.of(cluster.address(0), "n0", cluster.address(3), "n3");
            try (var founding = new NewCluster(seeds, absent, Optional.empty())) {
                assertThat(founding.found(Duration.ofSeconds(60))).isEqualTo(NewCluster.Outcome.FOUNDED);
            }
            cluster.commit("on three");
            cluster.kill(1, 2, 4);
            cluster.start(ALL);
            cluster.commit("on five");
            cluster.awaitVoters(ALL);
        }
    }

    @Test
    void aStateThatFitsInNoCallOutlivesARestartOfAll() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            cluster.largestCall = 9 << 20;
            byte[] large = new byte[10 << 20];
            Arrays.fill(large, Lines.KEPT);
            cluster.commit(large);
            cluster.kill(ALL);
            cluster.start(ALL);
            cluster.commit("regrouped");
        }
    }

    /** The second snapshot is encoded from a copy, while later records commit. */
    @Test
    void recordsThatCommitDuringALargeSnapshotOutliveARestartOfAll() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            byte[] large = new byte[9 << 20];
            Arrays.fill(large, Lines.KEPT);
            for (int count = 1; count <= 3; count++) cluster.commit(Arrays.copyOf(large, large.length - count));
            for (int record = 0; largestSnapshot(cluster.folder(0)) < large.length * 3L / 2; record++) {
                assertThat(record).isLessThan(2000);
                cluster.commit("meanwhile " + record);
            }
            cluster.kill(ALL);
            cluster.start(ALL);
            cluster.commit("regrouped");
        }
    }

    private static long largestSnapshot(Path folder) {
        return Arrays.stream(Objects.requireNonNull(folder.toFile().listFiles()))
                .map(seat -> new File(seat, "snapshots").listFiles())
                .filter(Objects::nonNull)
                .flatMap(Arrays::stream)
                .mapToLong(File::length)
                .max()
                .orElse(0);
    }

    @Test
    void allRestartWithOneDiskOldAndOneEmpty() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            cluster.kill(3, 4);
            copy(cluster.folder(0), root.resolve("old"));
            cluster.commit("on three disks only");
            cluster.kill(0, 1, 2);
            cluster.wipe(0, 1);
            Files.move(root.resolve("old"), cluster.folder(0));
            cluster.start(ALL);
            cluster.commit("from the one true copy");
        }
    }

    @Test
    void powerIsCutAgainAndAgainWhileTheyRecoverTheQuorum() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            for (int round = 0; round < 3; round++) {
                cluster.kill(ALL);
                cluster.start(ALL);
                int watched = round;
                TestCluster.await().until(() -> cluster.report(watched).phase() != Phase.FREE);
            }
            cluster.commit("at last");
            cluster.awaitVoters(ALL);
        }
    }

    @Test
    void flippedAndCutFilesOnTwoDisksLoseNothing() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            for (String part : List.of("log_", "snapshots", "promise", "ledger")) {
                cluster.commit("before damage to " + part);
                cluster.awaitVoters(ALL);
                cluster.kill(ALL);
                damage(cluster.folder(0), part, bytes -> {
                    bytes[bytes.length / 2] ^= 1;
                    return bytes;
                });
                damage(cluster.folder(1), part, bytes -> Arrays.copyOf(bytes, bytes.length / 2));
                cluster.start(ALL);
            }
            cluster.commit("after all of it");
        }
    }

    @Test
    void theyWaitForAMissingMachineUntilAnyNodeRetiresIt() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 6)) {
            cluster.kill(0, 1, 2, 3, 4, 5);
            cluster.start(0, 1, 2, 3, 5);
            cluster.awaitProblem(0, "n4 (" + cluster.address(4) + "), which does not answer");
            assertThat(cluster.leaders()).isEmpty();
            cluster.retire(5, "n4");
            cluster.commit("without it");

            cluster.kill(0, 1, 2, 3);
            cluster.start(0, 1, 2, 3);
            cluster.commit("retired for good");
        }
    }

    @Test
    void aRetirementIsKeptByNameThroughRestartsAlsoOfTheRetiredMachine() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            cluster.kill(ALL);
            cluster.start(0);
            cluster.retire(0, "n4");
            cluster.kill(0);
            cluster.start(ALL);
            cluster.commit("while it runs");
            assertThat(cluster.node(2).log.retired()).containsExactly("n4");
            assertThat(cluster.report(4).phase()).isEqualTo(Phase.FREE);
            cluster.kill(ALL);
            cluster.start(0, 1, 2, 3);
            cluster.commit("without it");
        }
    }

    @Test
    void aNodeOfNoClusterPassesARetirementOnAndKeepsNone() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 6)) {
            cluster.kill(0, 1, 2, 3, 4, 5);
            cluster.wipe(5);
            cluster.start(0, 1, 5);

            cluster.retire(5, "n4");

            TestCluster.await().until(() -> cluster.report(0).ledger().retired().contains("n4"));
            assertThat(cluster.report(5).ledger().retired()).isEmpty();
            cluster.kill(0, 1, 5);
            cluster.start(5);
            assertThat(cluster.report(5).ledger().retired()).isEmpty();
        }
    }

    @Test
    void votersThatAreNoSeedsFindEachOtherAtNewAddresses() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 7)) {
            cluster.candidates(2, 3, 4, 5, 6);
            cluster.awaitVoters(2, 3, 4, 5, 6);
            cluster.commit("on the added nodes");
            cluster.kill(0, 1, 2, 3, 4, 5, 6);
            cluster.move(5, 6);
            cluster.start(0, 1, 2, 3, 5, 6);
            cluster.awaitProblem(5, "waiting for n4 (" + cluster.address(4) + ")");
            TestCluster.await().until(() -> !cluster.node(5).log.problem().contains("n6"));
            cluster.start(4);
            cluster.commit("regrouped");
        }
    }

    @Test
    void threeLostDisksAreRefusedAndFoundNoSecondCluster() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            cluster.kill(0, 1, 2);
            cluster.wipe(0, 1);
            cluster.start(0, 1);
            cluster.awaitProblem(3, "waiting for n2");
            cluster.retire(0, "n2");
            for (int i : new int[] {0, 3}) cluster.awaitProblem(i, "committed records may be lost", "n0", "n1", "n2");
            assertThat(cluster.leaders()).isEmpty();

            cluster.start(2);
            cluster.commit("the third disk is back");
        }
    }

    @Test
    void aNewClusterWaitsForAllFiveSeeds() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 6)) {
            cluster.start(0, 1, 2, 3, 5);
            cluster.awaitProblem(0, "first five seeds; waiting for " + cluster.address(4));
            assertThat(cluster.found(Duration.ZERO)).isEqualTo(NewCluster.Outcome.WAITING);
            assertThat(cluster.leaders()).isEmpty();
            cluster.start(4);
            assertThat(cluster.found(Duration.ofSeconds(60))).isEqualTo(NewCluster.Outcome.FOUNDED);
            cluster.commit("formed");
        }
    }

    @Test
    void seedsThatRestartOnEmptyFoldersFoundNothingAndGoOnOnceTheFoldersAreBack() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            assertThat(cluster.found(Duration.ZERO)).isEqualTo(NewCluster.Outcome.NOT_NEW);
            cluster.kill(0, 1, 2, 3, 4);
            for (int seed = 0; seed < 5; seed++) Files.move(cluster.folder(seed), root.resolve("unmounted-" + seed));

            cluster.start(0, 1, 2, 3, 4);
            cluster.awaitProblem(0, "have empty data folders");
            assertThat(cluster.leaders()).isEmpty();

            cluster.kill(0, 1, 2, 3, 4);
            for (int seed = 0; seed < 5; seed++) {
                cluster.wipe(seed);
                Files.move(root.resolve("unmounted-" + seed), cluster.folder(seed));
            }
            cluster.start(0, 1, 2, 3, 4);
            cluster.commit("on top of the first record");
        }
    }

    @Test
    void aSeedThatCouldNotRunANewClusterKeepsItFromBeingFounded() throws IOException {
        try (TestCluster cluster = new TestCluster(root, 5)) {
            cluster.objections.put(3, "cannot run the job");
            cluster.start(ALL);
            assertThat(cluster.found(Duration.ofSeconds(60))).isEqualTo(NewCluster.Outcome.REFUSED);
            cluster.objections.clear();
            assertThat(cluster.found(Duration.ofSeconds(60))).isEqualTo(NewCluster.Outcome.FOUNDED);
        }
    }

    /** Its node may join this cluster before it learns that the folder is foreign, and tells the controller what this gives. */
    @Test
    void theRetirementsInAnotherClustersFolderAreNotPassedOn() throws IOException {
        try (TestCluster other = TestCluster.formed(root.resolve("other"), 5);
                TestCluster cluster = new TestCluster(root.resolve("own"), 6)) {
            other.retire(0, "n3");
            other.kill(ALL);
            Files.createDirectories(cluster.folder(5).getParent());
            copy(other.folder(0), cluster.folder(5));
            cluster.start(5);
            assertThat(cluster.report(5).ledger().retired()).containsExactly("n3");
            assertThat(cluster.node(5).log.retired()).isEmpty();
        }
    }

    @Test
    void aNodeWithAnotherClustersFolderStops() throws IOException {
        try (TestCluster other = TestCluster.formed(root.resolve("other"), 5);
                TestCluster cluster = TestCluster.formed(root.resolve("own"), 5)) {
            other.kill(0);
            cluster.kill(0);
            cluster.wipe(0);
            copy(other.folder(0), cluster.folder(0));
            cluster.start(0);
            assertThat(cluster.awaitFatal(0)).hasMessageContaining("folder of n0 belongs to another cluster");
            cluster.commit("unharmed");
            other.commit("unharmed too");
        }
    }

    @Test
    void aVoterWhoseDiskFailsLeavesAndRejoinsWhenItWorks() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            int failing = (cluster.leader() + 1) % 5;
            Path folder = cluster.folder(failing);
            // With a file in the folder's place nothing new can be made, which the next term needs.
            Files.move(folder, root.resolve("unmounted"));
            Files.createFile(folder);
            cluster.kill((failing + 4) % 5);
            cluster.start((failing + 4) % 5);
            cluster.awaitProblem(failing, "disk on n" + failing + " fails");
            cluster.commit("without the disk");

            Files.delete(folder);
            cluster.awaitVoters(ALL);
            cluster.commit("with it");
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) Files.copy(file, to.resolve(from.relativize(file)));
        }
    }

    private static void damage(Path folder, String part, UnaryOperator<byte[]> harm) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            List<Path> victims = files.filter(Files::isRegularFile)
                    .filter(file -> folder.relativize(file).toString().contains(part))
                    .toList();
            assertThat(victims).isNotEmpty();
            for (Path file : victims) Files.write(file, harm.apply(Files.readAllBytes(file)));
        }
    }
}
