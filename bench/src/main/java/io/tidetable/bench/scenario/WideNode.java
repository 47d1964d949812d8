package io.tidetable.bench.scenario;

import io.tidetable.bench.Bench;
import io.tidetable.bench.Patience;
import io.tidetable.bench.Stage;
import io.tidetable.bench.load.Load;
import io.tidetable.client.Tidetable;
import io.tidetable.core.config.Tuning;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.tools.settings.Settings;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The death of a node that holds 8 GB of wide rows in 16 partitions, with old checkpoints. Its followers own one partition each. */
final class WideNode {
    private static final int HELD = 16;
    private static final int VIEWERS_PER_PARTITION = 125_000;
    /** The scale at which that node takes 50,000 events a second. */
    private static final double HELD_SCALE = 0.025;

    /** The node that dies always has this much. A flag can give its followers less. */
    private static final String AMPLE_MEMORY = "16GiB";

    private static final int AFTERMATH_SECONDS = 150;
    private static final Duration LIMIT = Duration.ofMinutes(10);

    private WideNode() {}

    static Scenario withFollowers(String name, int followers) {
        int partitions = HELD + followers;
        return Scenario.of(
                        name,
                        "A node with 8 GB and " + followers + " followers dies, ten minutes after its checkpoints.")
                .onNodes(1 + followers)
                .withFaults()
                .withLoad("load", Load.WIDE)
                .withLoad("viewers", VIEWERS_PER_PARTITION * partitions)
                .withLoad("videos", 200_000)
                .withLoad("scale", HELD_SCALE / HELD * partitions)
                .withLoad("warmup", 600 - AFTERMATH_SECONDS)
                .withLoad("seconds", 2 * AFTERMATH_SECONDS)
                .withSetting("partitions", partitions)
                .withSetting("heir-spread", HELD)
                .withSetting("param", "N=1024")
                .withSetting("memory-limit", AMPLE_MEMORY)
                .withSetting("bulk-rate", "1GiB/s")
                .withSetting("checkpoint-age", "20s")
                .withSetting("lineage-size", "256MiB")
                .arranged(WideNode::arrange)
                .acting(WideNode::kill);
    }

    /** Loads and checkpoints the rows, and then restarts the nodes with limits that let the checkpoints grow old. */
    private static void arrange(ScratchCluster scratch, Bench bench) throws IOException, InterruptedException {
        LocalCluster cluster = scratch.cluster();
        LocalNode heavy = cluster.nodes().getLast();
        int held;
        try (Tidetable client = cluster.connect()) {
            held = held(client.status().join());
        }
        // Founded anew, since only the first placement follows the weights to the last partition.
        cluster.stop();
        scratch.deleteData(cluster.nodes().stream().map(LocalNode::id).toList());
        cluster.foundAnew();
        heavy.configure(Settings.NONE.with("weight", held).with("memory-limit", AMPLE_MEMORY));
        scratch.start(LocalCluster.Options.DEFAULTS.with("balance", false));
        awaitHolding(cluster, heavy, _ -> true);

        bench.preload();
        long loaded = System.nanoTime();
        awaitHolding(cluster, heavy, load -> load.oldestCheckpointMillis() < (System.nanoTime() - loaded) / 1_000_000);
        cluster.stop();
        scratch.start(LocalCluster.Options.DEFAULTS
                .with("bulk-rate", Tuning.DEFAULTS.bulkBytesPerSecond() + "B/s")
                .with("checkpoint-age", "1h")
                .with("replay-debt", "1h")
                .with("lineage-size", "16GiB"));
        awaitHolding(cluster, heavy, _ -> true);
    }

    private static void kill(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException {
        stage.sleepUntil(Math.max(stage.seconds() - AFTERMATH_SECONDS, stage.seconds() / 2));
        String id = scratch.cluster().nodes().getLast().id();
        stage.note(describe(Faults.status(stage), id));
        Faults.destroy(stage, scratch, List.of(id));
        Faults.awaitCopies(stage, scratch);
    }

    private static void awaitHolding(LocalCluster cluster, LocalNode heavy, Predicate<Status.NodeLoad> load)
            throws IOException, InterruptedException {
        try (Tidetable client = cluster.connect()) {
            Patience.awaitStatus(
                    client,
                    heavy.id() + " to hold its partitions",
                    LIMIT,
                    status -> Faults.isWhole(status)
                            && status.partitions().moving() == 0
                            && Faults.owned(status, heavy.id()) >= held(status)
                            && status.nodes().stream().allMatch(node -> load.test(node.load())));
        }
    }

    /** Flags may have changed the numbers of partitions and nodes. */
    private static int held(Status status) {
        return status.partitions().total() - (status.nodes().size() - 1);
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
