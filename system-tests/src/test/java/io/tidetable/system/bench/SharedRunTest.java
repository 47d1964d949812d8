package io.tidetable.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Script;
import io.tidetable.bench.Share;
import io.tidetable.bench.drive.Threads;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Report;
import io.tidetable.bench.scenario.ScratchCluster;
import io.tidetable.client.ClientOptions;
import io.tidetable.tools.cluster.LocalCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SharedRunTest {
    private static final int SHARES = 3;
    private static final Plan PLAN = new Plan(
            Load.VIRAL,
            11,
            new Plan.Keys(5000, 500),
            new Plan.Rates(2000, 200, 100),
            Plan.Burst.NONE,
            new Plan.Clients(4, SHARES, SHARES, 1, SHARES),
            0,
            3,
            1000,
            true);

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void threeSharesCheckEveryRowOnceAndPrintOneVerdict(@TempDir Path dir) throws Exception {
        try (ScratchCluster scratch = new ScratchCluster(dir, Optional.empty())) {
            ClientOptions client = scratch.start(LocalCluster.Options.DEFAULTS.with("partitions", 32))
                    .clientOptions();
            InetSocketAddress collector;
            try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                collector = (InetSocketAddress) free.getLocalSocketAddress();
            }

            List<Report> reports = Threads.all(IntStream.range(0, SHARES)
                    .mapToObj(index -> new Bench(client, PLAN, new Share(index, collector), _ -> {}))
                    .<Callable<Report>>map(bench -> () -> bench.preload().run(Script.NONE))
                    .toList());

            Report report = reports.getFirst();
            assertThat(reports).containsOnly(report);
            assertThat(report.check().wrong().examples()).isEmpty();
            assertThat(report.check().gaps().examples()).isEmpty();
            assertThat(report.check().rowsChecked()).isEqualTo(5500);
            assertThat(report.check().readsChecked()).isPositive();
        }
    }
}
