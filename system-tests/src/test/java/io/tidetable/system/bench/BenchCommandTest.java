package io.tidetable.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.scenario.ScratchCluster;
import io.tidetable.cli.Main;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
    private static final String PLAN = "bench --seed 5 --viewers 5000 --videos 500 --scale 0.001 --streams 2 "
            + "--readers 2 --moderators 2 --warmup 0 --seconds 25 --faults ";

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void runsOnRowsLoadedEarlierAndTimesADeathThatOthersCause(@TempDir Path dir) throws Exception {
        try (ScratchCluster scratch = new ScratchCluster(dir, Optional.empty())) {
            LocalCluster cluster = scratch.start(LocalCluster.Options.DEFAULTS.with("partitions", 32));
            var loading = new StringWriter();
            assertThat(bench(cluster, "--only rows", loading)).isZero();
            assertThat(loading.toString()).contains("Loading").doesNotContain("Checked");

            var running = new StringWriter();
            var exitCode = CompletableFuture.supplyAsync(() -> bench(cluster, "--only run --victims n5", running));
            while (!exitCode.isDone() && !running.toString().contains("expecting the death of n5")) Thread.sleep(50);
            assertThat(running.toString()).doesNotContain("removed");
            cluster.node("n5").kill();

            assertThat(exitCode.get()).as(running.toString()).isZero();
            assertThat(running.toString())
                    .doesNotContain("Loading")
                    .containsSubsequence("removed n5", "every partition serves again", "0 wrong answers");
        }
    }

    private static int bench(LocalCluster cluster, String flags, StringWriter output) {
        return Main.commandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(Stream.concat(
                                Stream.of((PLAN + flags).split(" ")),
                                Stream.of("--dir", cluster.dir().toString()))
                        .toArray(String[]::new));
    }
}
