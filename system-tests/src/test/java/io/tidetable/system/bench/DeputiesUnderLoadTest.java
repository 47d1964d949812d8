package io.tidetable.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Share;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Report;
import io.tidetable.bench.scenario.Faults;
import io.tidetable.bench.scenario.ScratchCluster;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nine owners form a grid, so relays pass blocks on too. */
class DeputiesUnderLoadTest {
    private static final Plan PLAN = new Plan(
            Load.STANDARD,
            7,
            new Plan.Keys(5000, 500),
            new Plan.Rates(2000, 200, 100),
            Plan.Burst.NONE,
            new Plan.Clients(3, 2, 2, 1, 1),
            0,
            25,
            1,
            true);

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void nineNodesWithDeputiesLoseNothingWithTheControllerAndAnotherNode(@TempDir Path dir) throws Exception {
        try (ScratchCluster scratch = new ScratchCluster(dir, Optional.empty())) {
            LocalCluster cluster = scratch.start(LocalCluster.Options.DEFAULTS
                    .withNodes(9)
                    .with("partitions", 36)
                    .with("deputies-above", 4));

            Report report = new Bench(cluster.clientOptions(), PLAN, Share.ONLY, _ -> {})
                    .preload()
                    .run(stage -> {
                        stage.sleepUntil(3);
                        Status status = Faults.status(stage);
                        String other = Faults.ordinaryNodes(status, 1).getFirst();
                        Faults.destroy(stage, scratch, List.of(status.controller(), other));
                        cluster.revive();
                        Faults.awaitCopies(stage, scratch);
                    });

            assertThat(report.check().wrong().examples()).isEmpty();
            assertThat(report.check().gaps().examples()).isEmpty();
            assertThat(report.check().rowsChecked()).isEqualTo(5500);
            assertThat(report.check().readsChecked()).isPositive();
            assertThat(report.updatesPerS()).isPositive();
        }
    }
}
