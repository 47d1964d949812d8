package io.tidetable.gateway.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A {@link Status} as Prometheus metrics. Every node reports the cluster's figures, but only its own load, so that the
 * number of series does not grow with the square of the nodes.
 */
final class ClusterMetrics {
    static final String PREFIX = "tidetable_";
    private static final List<String> NODE_STATES = List.of("up", "slow", "draining", "drained", "down", "retired");
    private static final Map<String, ToIntFunction<Status.EpochTiming>> PHASES = Map.of(
            "gather", Status.EpochTiming::gatherMillis,
            "run", Status.EpochTiming::runMillis,
            "commit", Status.EpochTiming::commitMillis);

    /** Five seconds at the default interval. */
    private static final int EPOCHS_AVERAGED = 10;

    private final List<MetricSnapshot> metrics = new ArrayList<>();

    private ClusterMetrics() {}

    /** The node's own meters win where a name is taken twice. A node that knows no cluster gives no others. */
    static byte[] text(
            MetricSnapshots own, Optional<Status> status, String nodeAddress, boolean ready, boolean allHealthy) {
        ClusterMetrics cluster = new ClusterMetrics();
        cluster.flag("ready", "Whether this node serves", ready);
        cluster.flag(
                "controller_reachable",
                "Whether this node reaches a controller",
                status.filter(known -> !known.controller().isEmpty()).isPresent());
        status.filter(known -> !known.nodes().isEmpty())
                .ifPresent(known -> cluster.addAll(known, nodeAddress, allHealthy));
        Map<String, MetricSnapshot> byName = new HashMap<>();
        Stream.concat(cluster.metrics.stream(), own.stream())
                .forEach(metric -> byName.put(metric.getMetadata().getPrometheusName(), metric));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(out, new MetricSnapshots(byName.values()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    private void addAll(Status status, String nodeAddress, boolean allHealthy) {
        flag("healthy", "Whether the cluster has no problem", allHealthy);
        flag("job_healthy", "Whether the job has no problem", status.healthy());
        flag(
                "job_paused",
                "Whether the job is paused",
                status.jobs().stream().limit(1).anyMatch(job -> job.state().equals(JobStatus.PAUSED)));
        flag("serving", "Whether the cluster serves", status.serving());
        gauge("job_version", "The version of the running job", status.jobVersion());
        gauge(
                "nodes",
                "Nodes by state",
                "state",
                NODE_STATES,
                state -> status.nodes().stream()
                        .filter(node -> node.state().equals(state))
                        .count());
        gauge("committed_epoch", "The newest committed epoch", (double) status.epoch());
        seconds("lag", "The age of the oldest input that the committed epoch may lack", status.lagMillis());
        seconds("epoch_interval", "The longest time between epochs", status.intervalMillis());
        addPartitions(status.partitions());
        // Only the controller knows the rest. Zeros in its place would look like a reset, and then like a jump.
        if (status.controller().isEmpty()) return;
        gauge(
                "hottest_key_ratio",
                "The largest share of one key in its table's records, in the last epoch",
                status.hotKeys().stream()
                        .mapToDouble(Status.HotKey::share)
                        .max()
                        .orElse(0));
        seconds(
                "recovery_estimate",
                "The time for its followers to replay the node with the most debt",
                status.partitions().recoveryMillis());
        addPhases(status);
        addCounters(status.counters());
        metrics.addAll(JobMetrics.of(status));
        status.nodes().stream()
                .filter(node ->
                        node.address().equals(nodeAddress) && !node.state().equals("retired"))
                .findFirst()
                .ifPresent(this::addNode);
    }

    private void addPhases(Status status) {
        List<Status.EpochTiming> latest = status.recentEpochs().stream()
                .sorted(Comparator.comparingLong(Status.EpochTiming::epoch).reversed())
                .limit(EPOCHS_AVERAGED)
                .toList();
        gauge(
                "batch_phase_seconds",
                "The mean time of each phase, over the latest " + EPOCHS_AVERAGED + " epochs",
                "phase",
                PHASES.keySet(),
                phase -> latest.stream().mapToInt(PHASES.get(phase)).average().orElse(0) / 1000);
    }

    private void addPartitions(Status.Partitions partitions) {
        gauge("partitions", "Partitions in the cluster", partitions.total());
        gauge("partitions_recovering", "Partitions being loaded, or starting a log segment", partitions.recovering());
        gauge("partitions_short_of_copies", "Partitions not whole on three nodes", partitions.shortOfCopies());
        gauge("partitions_moving", "Partitions on their way to another owner", partitions.moving());
    }

    private void addCounters(Status.Counters counters) {
        counter("epochs", "Epochs committed", counters.epochs());
        counter("aborted_epochs", "Epochs aborted", counters.abortedEpochs());
        counter("events", "Events committed", counters.events());
        counter("updates", "Point updates committed", counters.updates());
        counter("dead_letters", "Records that could not be processed", counters.deadLetters());
        counter("discarded_attempts", "Read attempts that lost to another", counters.discardedAttempts());
        counter(
                "shadows_started",
                "Partitions that followers took over from a fenced owner",
                counters.shadowsStarted());
        counter("shadow_takeovers", "The same as shadows_started", counters.shadowTakeovers());
        counter("partitions_moved", "Partitions moved on purpose", counters.partitionsMoved());
        counter("nodes_set_aside", "Nodes fenced by the controller", counters.nodesSetAside());
    }

    private void addNode(Status.NodeStatus node) {
        Status.NodeLoad load = node.load();
        gauge("owned_partitions", "Partitions that this node owns", node.owned());
        gauge("inherited_partitions", "Partitions that this node is follower of", node.inherited());
        gauge("rows", "Rows on this node", (double) load.rows());
        gauge("row_memory_bytes", "Memory for this node's rows", (double) load.memoryBytes());
        gauge("cold_rows", "Rows in this node's spill file, with its standbys'", (double)
                load.spill().rows());
        gauge("cold_row_bytes", "The size of those rows", (double) load.spill().bytes());
        gauge("spill_file_bytes", "The size of this node's spill file", (double)
                load.spill().fileBytes());
        counter(
                "spill_written_rows",
                "Rows that this node wrote to its spill file",
                load.spill().rowsWritten());
        counter(
                "spill_read_rows",
                "Rows that this node read from its spill file",
                load.spill().rowsRead());
        gauge("disk_bytes", "Disk space that this node uses", (double) load.diskBytes());
        gauge("backlog_bytes", "Input on this node that no epoch has taken yet", (double) load.backlogBytes());
        seconds("replay_debt", "Processor time to replay what this node's checkpoints lack", load.replayDebtMillis());
        seconds("checkpoint_age", "The age of this node's oldest checkpoint", load.oldestCheckpointMillis());
        counter("checkpoints", "Checkpoints that this node wrote", load.checkpointsWritten());
        counter("checkpoint_bytes", "Bytes in the checkpoints that this node wrote", load.checkpointBytes());
    }

    private void flag(String name, String help, boolean value) {
        gauge(name, help, value ? 1 : 0);
    }

    private void seconds(String name, String help, long millis) {
        gauge(name + "_seconds", help, millis / 1000.0);
    }

    private void gauge(String name, String help, double value) {
        metrics.add(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build());
    }

    private void gauge(
            String name, String help, String label, Collection<String> kinds, ToDoubleFunction<String> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        for (String kind : kinds)
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of(label, kind))
                    .value(value.applyAsDouble(kind))
                    .build());
        metrics.add(gauge.build());
    }

    private void counter(String name, String help, long value) {
        metrics.add(CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build());
    }
}
