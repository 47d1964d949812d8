package io.tidetable.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.DamageLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ControlScrubTest {
    @TempDir
    Path root;

    @Test
    void votersWhoseFilesAreOverwrittenMakeThemAnewSoARestartOfAllLosesNothing() throws IOException {
        try (TestCluster cluster = TestCluster.formed(root, 5)) {
            for (int node = 0; node < 5; node++) cluster.scrub(node);
            assertThat(cluster.damage.count()).isZero();

            for (int node = 0; node < 3; node++) {
                int voter = node;
                long voterId = cluster.report(voter).self().id();
                overwrite(
                        cluster.folder(voter), List.of("ledger", "log_", "0000").get(node));
                overwrite(
                        cluster.folder(voter),
                        List.of("promise", "log_", "0000").get(node));
                cluster.scrub(voter);
                TestCluster.await().until(() -> cluster.report(voter).self().id() != voterId);
                cluster.awaitVoters(0, 1, 2, 3, 4);
                cluster.commit("after " + voter);
            }
            for (int node = 0; node < 5; node++) cluster.scrub(node);
            assertThat(cluster.damage.count(DamageLog.Kind.CONTROL_LOG)).isEqualTo(4);

            cluster.kill(0, 1, 2, 3, 4);
            cluster.wipe(3);
            cluster.wipe(4);
            cluster.start(0, 1, 2, 3, 4);
            cluster.commit("on top of all records");
        }
    }

    private static void overwrite(Path folder, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            List<Path> victims = files.filter(file -> Files.isRegularFile(file)
                            && file.getFileName().toString().startsWith(prefix))
                    .toList();
            assertThat(victims).isNotEmpty();
            for (Path file : victims) Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
        }
    }
}
