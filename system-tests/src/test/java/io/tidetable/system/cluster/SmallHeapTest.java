package io.tidetable.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The shipped JVM options must not assume the shipped size of the heap. */
@Timeout(180)
class SmallHeapTest {
    @Test
    void nodesStartAndServeWithAHeapOfHalfAGigabyte(@TempDir Path dir) throws IOException {
        // The JVM reads this variable after its command line.
        List<String> launcher = List.of("env", "_JAVA_OPTIONS=-Xmx512m");
        try (LocalCluster cluster =
                LocalCluster.start(dir, LocalCluster.Options.DEFAULTS.with("partitions", 8), launcher)) {
            Run.on(cluster, "update", "viewers", "ann", "--add", "strikes=3").json();

            assertThat(Run.on(cluster, "get", "viewers", "ann", "--sync")
                            .json()
                            .at("/rows/0/strikes")
                            .asInt())
                    .isEqualTo(3);
            assertThat(Files.readString(cluster.node("n1").log())).contains("-Xmx512m");
        }
    }
}
