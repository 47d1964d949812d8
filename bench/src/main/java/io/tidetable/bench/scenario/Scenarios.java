package io.tidetable.bench.scenario;

import io.tidetable.bench.Stage;
import io.tidetable.bench.load.Load;
import io.tidetable.bench.load.Side;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.Snapshot;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The scenarios of docs/contributing/testing.md. */
public final class Scenarios {
    private static final int FAULT_SECOND = 15;
    private static final int GROWTH_SECONDS = 10;
    private static final int NEW_ROWS_PER_BATCH = 1000;

    private static final int PAUSE_SECONDS = 5;

    public static final List<Scenario> ALL = List.of(
            Scenario.of("viral", "One video, which keeps changing, takes 30% of events, reads and updates.")
                    .withLoad("load", Load.VIRAL)
                    .acting((stage, _) -> noteHeat(stage)),
            Scenario.of("bot", "One viewer sends 30% of events.")
                    .withLoad("load", Load.BOT)
                    .acting((stage, _) -> noteHeat(stage)),
            Scenario.of("slow-node", "One node runs a tenth of the time. Add --balance false to turn the defence off.")
                    .withFaults()
                    .acting(stutter(45, 5, Scenarios::ordinary, Integer.MAX_VALUE)),
            Scenario.of("stuttering-node", "One of seven nodes stops for 100 ms in every second.")
                    .onNodes(7)
                    .withFaults()
                    .acting(stutter(100, 900, Scenarios::ordinary, Integer.MAX_VALUE)),
            pause("paused-node", "One of seven nodes stops for five seconds.", Scenarios::ordinary),
            pause("paused-controller", "The controller stops for five seconds.", Status::controller),
            death("dead-node", "One of seven nodes dies with its disk.", status -> Faults.ordinaryNodes(status, 1)),
            death("dead-controller", "The controller dies with its disk.", status -> List.of(status.controller())),
            death(
                    "dead-pair",
                    "Two of seven nodes die at once with their disks.",
                    status -> Faults.ordinaryNodes(status, 2)),
            WideNode.withFollowers("dead-wide-node", 8),
            WideNode.withFollowers("dead-wide-16", 16),
            SlackScenarios.PAUSES,
            SlackScenarios.OVERLOAD,
            BulkScenario.BULK,
            GatewayScenario.RESP,
            GatewayScenario.HTTP,
            Scenario.of("busy", "Beside the checkpoints: an export, then table growth, then three times the events.")
                    .withLoad("seconds", 70)
                    .withLoad("burst-events", 3)
                    .withLoad("burst-at", 45)
                    .acting((stage, _) -> {
                        stage.sleepUntil(10);
                        export(stage);
                        stage.sleepUntil(30);
                        grow(stage);
                    }),
            Scenario.of("request-burst", "Reads and updates come three times as fast for 30 seconds.")
                    .withLoad("burst-requests", 3)
                    .withLoad("burst-seconds", 30),
            Scenario.of("flood", "The same, with 30% of them for one key on one node.")
                    .withLoad("load", Load.VIRAL)
                    .withLoad("viral-millis", Duration.ofHours(1).toMillis())
                    .withLoad("burst-requests", 3)
                    .withLoad("burst-seconds", 30),
            Scenario.of("resize", "Two nodes are added, and then one is drained and retired.")
                    .withLoad("seconds", 120)
                    .acting(Scenarios::resize),
            Scenario.of("rolling-restart", "Each node in turn gets SIGTERM and is started again.")
                    .withLoad("seconds", 180)
                    .acting((stage, scratch) -> {
                        stage.sleepUntil(5);
                        for (LocalNode node : scratch.cluster().nodes()) Faults.restart(stage, scratch, node.id());
                        Faults.awaitEven(stage, scratch.cluster().nodes().size());
                    }));

    private Scenarios() {}

    public static Scenario named(String name) {
        return ALL.stream()
                .filter(scenario -> scenario.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no scenario '" + name + "'; there are "
                        + ALL.stream().map(Scenario::name).collect(Collectors.joining(", "))));
    }

    private static Scenario death(String name, String summary, Function<Status, List<String>> victims) {
        return Scenario.of(name, summary).onNodes(7).withFaults().acting((stage, scratch) -> {
            stage.sleepUntil(FAULT_SECOND);
            Faults.destroy(stage, scratch, victims.apply(Faults.status(stage)));
            Faults.awaitCopies(stage, scratch);
        });
    }

    private static String ordinary(Status status) {
        return Faults.ordinaryNodes(status, 1).getFirst();
    }

    private static Scenario pause(String name, String summary, Function<Status, String> victim) {
        return Scenario.of(name, summary)
                .onNodes(7)
                .withFaults()
                .acting(stutter(1000 * PAUSE_SECONDS, 1000, victim, PAUSE_SECONDS));
    }

    /** It starts at the tenth second, and ends 15 seconds before the load does, if not sooner. */
    private static Scenario.Act stutter(
            int stopMillis, int runMillis, Function<Status, String> victim, int mostSeconds) {
        return (stage, scratch) -> {
            stage.sleepUntil(10);
            LocalNode node = scratch.cluster().node(victim.apply(Faults.status(stage)));
            double until = Math.min(10.0 + mostSeconds, stage.seconds() - 15);
            Faults.stutter(stage, node, Duration.ofMillis(stopMillis), Duration.ofMillis(runMillis), until);
            Faults.awaitCopies(stage, scratch);
        };
    }

    private static void noteHeat(Stage stage) throws InterruptedException {
        for (int third = 1; third <= 2; third++) {
            stage.sleepUntil(stage.seconds() * third / 3.0);
            Status status = Faults.status(stage);
            String hottest = status.hotKeys().stream()
                    .max(Comparator.comparingDouble(Status.HotKey::share))
                    .map(hot -> hot.key() + " (" + Math.round(100 * hot.share()) + "%)")
                    .orElse("no key");
            stage.note("status names " + hottest + "; nodes own " + Faults.ownership(status));
        }
    }

    private static void export(Stage stage) {
        stage.note("exporting the viewers");
        LongAdder bytes = new LongAdder();
        try (Snapshot snapshot = stage.client().snapshot()) {
            snapshot.scan(Side.VIEWERS.table(), 4, page -> bytes.add(page.bytes().length));
        }
        stage.note("exported " + bytes.sum() / 1_000_000 + " MB");
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed batch fails the flush.
    private static void grow(Stage stage) throws InterruptedException {
        try (Producer producer = stage.client().producer(Catalog.IMPORT_PREFIX + Side.VIEWERS.table())) {
            EventBatch batch = producer.newBatch();
            double start = stage.second();
            stage.note("adding 100,000 viewers a second");
            for (int hundredth = 0; hundredth < 100 * GROWTH_SECONDS; hundredth++) {
                stage.sleepUntil(start + hundredth / 100.0);
                batch.clear();
                for (int i = 0; i < NEW_ROWS_PER_BATCH; i++)
                    batch.setString(0, "newcomer-" + (producer.nextOffset() + i))
                            .endEvent();
                producer.send(batch);
            }
            producer.flush();
            stage.note("added " + producer.nextOffset() + " viewers");
        }
    }

    private static void resize(Stage stage, ScratchCluster scratch) throws IOException, InterruptedException {
        int nodes = scratch.cluster().nodes().size() + 2;
        stage.sleepUntil(5);
        stage.note("adding two nodes");
        scratch.start(LocalCluster.Options.DEFAULTS.withNodes(nodes));
        Faults.awaitEven(stage, nodes);
        Faults.drainAndRetire(
                stage, scratch, scratch.cluster().nodes().getFirst().id());
        Faults.awaitEven(stage, nodes - 1);
    }
}
