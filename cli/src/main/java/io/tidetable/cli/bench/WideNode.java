package io.tidetable.cli.bench;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Patience;
import io.tidetable.bench.load.Load;
import io.tidetable.cli.cluster.LocalCluster;
import io.tidetable.cli.cluster.LocalNode;
import io.tidetable.cli.node.Settings;
import io.tidetable.client.Tidetable;
import io.tidetable.core.Tuning;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The death of a node that holds 8 GB of wide rows in 16 partitions, with old checkpoints. The other nodes share two
 * more partitions, so that one machine has room for three copies of it all.
 */
final class WideNode {
    private static final int PARTITIONS = 18;
    private static final int HELD = 16;
    private static final int AFTERMATH_SECONDS = 150;
    private static final Duration LIMIT = Duration.ofMinutes(10);

    static final Scenario SCENARIO = Scenario.of(
                    "dead-wide-node", "A node with 8 GB in 16 partitions dies, ten minutes after its checkpoints.")
            .onNodes(9)
            .withFaults()
            .withLoad("load", Load.WIDE)
            .withLoad("viewers", 2_000_000 / HELD * PARTITIONS)
            .withLoad("videos", 200_000)
            .withLoad("scale", 0.025 / HELD * PARTITIONS)
            .withLoad("warmup", 600 - AFTERMATH_SECONDS)
            .withLoad("seconds", 2 * AFTERMATH_SECONDS)
            .withSetting("partitions", PARTITIONS)
            .withSetting("heir-spread", HELD)
            .withSetting("param", "N=1024")
            .withSetting("memory-limit", "16GiB")
            .withSetting("lineage-size", "2GiB")
            .withSetting("bulk-rate", "1GiB/s")
            .withSetting("checkpoint-age", "10s")
            .arranged(WideNode::arrange)
            .acting((stage, scratch) -> {
                stage.sleepUntil(Math.max(stage.seconds() - AFTERMATH_SECONDS, stage.seconds() / 2));
                String id = scratch.cluster().nodes().getLast().id();
                stage.note(describe(Faults.status(stage), id));
                Faults.destroy(stage, scratch, List.of(id));
                Faults.awaitCopies(stage, scratch);
            });

    private WideNode() {}

    /** Loads and checkpoints the rows, and then restarts the nodes with limits that let the checkpoints grow old. */
    private static void arrange(ScratchCluster scratch, Bench bench) throws IOException, InterruptedException {
        LocalCluster cluster = scratch.cluster();
        LocalNode heavy = cluster.nodes().getLast();
        // A node whose share is under one partition owns none, so two of the others get a whole share.
        List<LocalNode> holders = cluster.nodes().subList(0, PARTITIONS - HELD);
        for (LocalNode holder : holders) reweigh(scratch, holder, 4.5);
        reweigh(scratch, heavy, 4 * HELD);
        awaitHolding(cluster, heavy, _ -> true);
        bench.preload();
        long loaded = System.nanoTime();
        awaitHolding(cluster, heavy, load -> load.oldestCheckpointMillis() < (System.nanoTime() - loaded) / 1_000_000);
        cluster.stop();
        // The heirs are alike, and must inherit alike. Without the balancer those two keep their partitions.
        for (LocalNode holder : holders) holder.configure(Settings.NONE);
        scratch.start(LocalCluster.Options.DEFAULTS
                .with("balance", false)
                .with("bulk-rate", Tuning.DEFAULTS.bulkBytesPerSecond() + "B/s")
                .with("checkpoint-age", "1h")
                .with("replay-debt", "1h")
                .with("lineage-size", "16GiB"));
        awaitHolding(cluster, heavy, _ -> true);
    }

    private static void reweigh(ScratchCluster scratch, LocalNode node, double weight)
            throws IOException, InterruptedException {
        node.configure(Settings.NONE.with("weight", weight));
        node.kill();
        scratch.launch(node.id());
    }

    private static void awaitHolding(LocalCluster cluster, LocalNode heavy, Predicate<Status.NodeLoad> load)
            throws IOException, InterruptedException {
        try (Tidetable client = cluster.connect()) {
            Patience.awaitStatus(
                    client,
                    heavy.id() + " to hold " + HELD + " partitions",
                    LIMIT,
                    status -> Faults.isWhole(status)
                            && status.partitions().moving() == 0
                            && Faults.owned(status, heavy.id()) >= HELD - 1
                            && status.nodes().stream().allMatch(node -> load.test(node.load())));
        }
    }

    private static String describe(Status status, String id) {
        Status.NodeStatus node = status.nodes().stream()
                .filter(each -> each.id().equals(id))
                .findFirst()
                .orElseThrow();
        return id + " holds " + node.load().memoryBytes() / 1_000_000 + " MB in " + node.owned()
                + " partitions; its oldest checkpoint is " + node.load().oldestCheckpointMillis() / 1000 + " s old";
    }
}
