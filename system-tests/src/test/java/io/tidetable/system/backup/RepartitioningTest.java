package io.tidetable.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's steps for another number of partitions, while a service goes on updating. */
@Timeout(300)
class RepartitioningTest {
    @TempDir
    Path folder;

    @Test
    void theNewClusterHasEveryAcknowledgedUpdate() throws IOException {
        Path open = folder.resolve("open");
        Path closed = folder.resolve("closed");
        try (var old = start("old", 2)) {
            Run.on(old, "job", "pause", "main").json();
            Run.on(old, "backup", open).json();
            Run.on(old, "update", "viewers", "ann", "--set", "banned=true").json();

            Run.on(old, "job", "pause", "main", "--updates").json();
            Run.on(old, "backup", closed).json();
        }
        try (var next = start("next", 4)) {
            assertThat(Run.on(next, "restore", open).error()).contains("--updates", "--accept-lost-updates");

            Run.on(next, "restore", closed).json();
            Run.on(next, "job", "resume", "main").json();
            Run.on(next, "update", "viewers", "ann", "--set", "strikes=1").json();
            assertThat(Run.on(next, "get", "viewers", "ann")
                            .json()
                            .at("/rows/0/banned")
                            .asBoolean())
                    .isTrue();
        }
    }

    private LocalCluster start(String name, int partitions) throws IOException {
        return LocalCluster.start(folder.resolve(name), LocalCluster.Options.DEFAULTS.with("partitions", partitions));
    }
}
