package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeedsTest {
    @Test
    void everyPromiseHoldsInThreeHundredSeeds() throws InterruptedException {
        var report = new ByteArrayOutputStream();
        int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

        boolean passed = new Sweep(new PrintStream(report, true, StandardCharsets.UTF_8)).run(0, 300, threads, 5);

        String text = report.toString(StandardCharsets.UTF_8);
        assertThat(passed).as(text).isTrue();
        assertThat(text).contains("disks harmed", "runs that lost data and said so", "writes to a minority");
    }

    @Test
    void aClusterSettlesAfterMostVotersWereFenced() {
        assertThat(Run.of(1791, null).failure()).isNull();
    }

    @Test
    void aSyncWaitsForUpdatesWhoseEpochHasNoRoomToRun() {
        assertThat(Run.of(13876, null).failure()).isNull();
        assertThat(Run.of(20404, null).failure()).isNull();
    }

    @Test
    void aSeedRepeatsExactlyWithOrWithoutItsTrace() {
        Set<Long> hashes = new HashSet<>();
        for (long seed = 1000; seed < 1008; seed++) {
            Outcome first = Run.of(seed, null);
            Outcome second = Run.of(seed, seed == 1004 ? _ -> {} : null);
            assertThat(second.traceHash()).as("seed %d", seed).isEqualTo(first.traceHash());
            hashes.add(first.traceHash());
        }
        assertThat(hashes).hasSize(8);
    }

    @Test
    void theScaleRunCountsTheShuffle() {
        var report = new ByteArrayOutputStream();

        try (Scale scale = new Scale(new Scale.Shape(6, 12, 6, 20_000))) {
            scale.measure(new PrintStream(report, true, StandardCharsets.UTF_8));
        }

        assertThat(report.toString(StandardCharsets.UTF_8)).containsPattern("Shuffles +5\\.0 ");
    }
}
