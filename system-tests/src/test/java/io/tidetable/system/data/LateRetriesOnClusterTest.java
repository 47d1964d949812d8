package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Tidetable;
import io.tidetable.client.TimedKey;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A key's fingerprint goes into a backup, and from there into a cluster with other partitions. */
@Timeout(300)
class LateRetriesOnClusterTest {
    @Test
    void aRetryAfterItsLifetimeIsRefusedAlsoByARestoredCluster(@TempDir Path folder) throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("interval", "100ms")
                .with("key-lifetime", "1s")
                .with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        List<String> keys = List.of("case-17", TimedKey.next());
        Path backup = folder.resolve("backup");
        try (var first = LocalCluster.start(folder.resolve("first"), options.with("partitions", 4))) {
            keys.forEach(key -> addOne(first, key).json());
            addOne(first, "bob", "case-17").json();
            Run.on(first, "erase", "totals", "bob").json();
            // Keys age only while epochs commit.
            for (int epoch = 0; epoch < 30; epoch++)
                Run.on(first, "update", "totals", "ann", "--add", "sum=0").json();
            keys.forEach(key -> assertThat(addOne(first, key).error()).contains("its answer has expired"));
            Run.on(first, "backup", backup).json();
        }
        try (var second = LocalCluster.start(folder.resolve("second"), options.with("partitions", 7))) {
            Run.on(second, "restore", backup).json();

            keys.forEach(key -> assertThat(addOne(second, key).error()).contains("its answer has expired"));
            assertThat(addOne(second, "bob", "case-17").error()).contains("before an erasure");
            addOne(second, "case-18").json();
            assertThat(Run.on(second, "get", "totals", "ann", "--sync")
                            .json()
                            .at("/rows/0/sum")
                            .asInt())
                    .isEqualTo(3);
            assertThat(Run.on(second, "status")
                            .json()
                            .get("keys_known_since_millis")
                            .asLong())
                    .isZero();
        }
    }

    /** An erasure looks for a row's keys in the row's partition alone. */
    @Test
    void aRestoreIntoMorePartitionsPutsALiveKeyOnlyWhereItsRowIs(@TempDir Path folder) throws IOException {
        var options = LocalCluster.Options.DEFAULTS.with("job", LedgerJob.writeJar(folder.resolve("job.jar")));
        Path backup = folder.resolve("backup");
        try (var first = LocalCluster.start(folder.resolve("first"), options.with("partitions", 2))) {
            addOne(first, "case-17").json();
            Run.on(first, "backup", backup).json();
        }
        int partitions = 7;
        try (var second = LocalCluster.start(folder.resolve("second"), options.with("partitions", partitions));
                Tidetable client = second.connect()) {
            Run.on(second, "restore", backup).json();
            addOne(second, "case-17").json();
            var read = Run.on(second, "get", "totals", "ann", "--sync").json();

            assertThat(read.at("/rows/0/sum").asInt()).isOne();
            assertThat(IntStream.range(0, partitions)
                            .map(partition -> client.admin()
                                    .usedKeys(partition, 0, read.get("epoch").asLong(), 0)
                                    .join()
                                    .used()
                                    .keys()
                                    .size())
                            .sum())
                    .isOne();
        }
    }

    private static Run addOne(LocalCluster cluster, String key) {
        return addOne(cluster, "ann", key);
    }

    private static Run addOne(LocalCluster cluster, String row, String key) {
        return Run.on(cluster, "update", "totals", row, "--add", "sum=1", "--id", key);
    }
}
