package io.tidetable.bench;

import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Costs;
import io.tidetable.bench.measure.Report;
import io.tidetable.wire.Status;
import io.tidetable.wire.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes the cluster's status as the measured seconds begin and end, for what clients cannot see. */
final class ClusterWatch implements Script {
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private final Plan plan;
    private final int modelSize;
    private volatile Report.@Nullable Cluster figures;

    ClusterWatch(Plan plan, int modelSize) {
        this.plan = plan;
        this.modelSize = modelSize;
    }

    @Override
    public void play(Stage stage) throws InterruptedException {
        // A node's first such request loads classes and has hot code compiled again, which belongs in the warm-up.
        usage(stage, statusAt(stage, -plan.warmupSeconds()));
        Status first = statusAt(stage, 0);
        double firstSecond = stage.second();
        Map<String, Usage> before = usage(stage, first);
        Status last = statusAt(stage, plan.seconds());
        double seconds = stage.second() - firstSecond;
        List<Costs.Span> spans = new ArrayList<>();
        usage(stage, last).forEach((node, after) -> {
            if (before.containsKey(node)) spans.add(new Costs.Span(before.get(node), after));
        });
        double measuredMillis = stage.second() * 1000;
        long checkpoints = growth(first, last, Status.NodeLoad::checkpointsWritten);
        figures = new Report.Cluster(
                last.nodes().size(),
                last.partitions().total(),
                last.intervalMillis(),
                modelSize,
                checkpoints >= last.partitions().total()
                        && last.nodes().stream()
                                .filter(node -> node.owned() > 0)
                                .allMatch(node -> node.load().oldestCheckpointMillis() < measuredMillis),
                checkpoints,
                growth(first, last, Status.NodeLoad::checkpointBytes),
                last.counters(),
                last.hotKeys(),
                Costs.of(spans, seconds),
                medianTickToCommitMillis(last));
    }

    Report.Cluster figures() {
        return Objects.requireNonNull(figures);
    }

    private static Status statusAt(Stage stage, int second) throws InterruptedException {
        stage.sleepUntil(second);
        return stage.awaitStatus(
                "a controller", LIMIT, status -> !status.controller().isEmpty());
    }

    /** Of the nodes that answer. */
    private static Map<String, Usage> usage(Stage stage, Status status) {
        Map<String, Usage> byNode = new ConcurrentHashMap<>();
        CompletableFuture.allOf(status.nodes().stream()
                        .map(node -> stage.client()
                                .usage(node.address())
                                .handle((usage, failure) -> failure == null ? byNode.put(node.id(), usage) : null))
                        .toArray(CompletableFuture[]::new))
                .join();
        return byNode;
    }

    private static int medianTickToCommitMillis(Status status) {
        int[] millis = status.recentEpochs().stream()
                .mapToInt(epoch -> epoch.gatherMillis() + epoch.runMillis() + epoch.commitMillis())
                .sorted()
                .toArray();
        return millis.length == 0 ? 0 : millis[millis.length / 2];
    }

    /** A node that restarted counts from 0 again, so its part may be too low. */
    private static long growth(Status first, Status last, ToLongFunction<Status.NodeLoad> counter) {
        Map<String, Long> before = new HashMap<>();
        first.nodes().forEach(node -> before.put(node.id(), counter.applyAsLong(node.load())));
        return last.nodes().stream()
                .mapToLong(node -> Math.max(0, counter.applyAsLong(node.load()) - before.getOrDefault(node.id(), 0L)))
                .sum();
    }
}
