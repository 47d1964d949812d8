package io.tidetable.gateway.http;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.TopicProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The view of a job as Prometheus metrics. The job's label is {@code job_name}, since Prometheus sets {@code job} itself. */
final class JobMetrics {
    private final Series<JobView.Stage> stages = new Series<>();
    private final Series<TopicProgress> topics = new Series<>();
    private final Series<JobView.Watermark> watermarks = new Series<>();
    private final Series<JobView.Reads> reads = new Series<>();

    private final Series<Status.TableSize> tables = new Series<>();

    private JobMetrics() {}

    static List<MetricSnapshot> of(Status status) {
        var metrics = new JobMetrics();
        Labels job = Labels.of(
                "job_name",
                status.jobs().isEmpty()
                        ? JobDirectory.MAIN
                        : status.jobs().getFirst().name());
        metrics.add(job, status.view());
        status.tables().forEach(table -> metrics.tables.items.put(job.add("table", table.name()), table));
        return metrics.snapshots();
    }

    private void add(Labels job, JobView view) {
        view.stages().forEach(stage -> stages.items.put(job.add("stage", stage.name()), stage));
        view.topics()
                .forEach(topic ->
                        topics.items.put(job.add("source", topic.source()).add("topic", topic.topic()), topic));
        view.watermarks().forEach(watermark -> watermarks.items.put(job.add("source", watermark.source()), watermark));
        reads.items.put(job, view.reads());
    }

    private List<MetricSnapshot> snapshots() {
        return List.of(
                stages.counter("stage_records", "Records that the stage was given", stage -> (double) stage.records()),
                stages.counter("stage_busy_seconds", "Workers' time in the stage", stage -> stage.busyMillis() / 1e3),
                stages.counter("stage_dead_letters", "Records on which the stage failed", stage ->
                        (double) stage.deadLetters()),
                stages.gauge(
                        "stage_failing",
                        "Whether all of the stage's latest records have failed",
                        stage -> stage.failing() ? 1 : 0),
                tables.gauge("table_rows", "Rows in the table", table -> (double) table.rows()),
                tables.gauge("table_bytes", "Memory for one copy of the table", table -> (double) table.bytes()),
                topics.gauge(
                        "topic_lag_offsets",
                        "Offsets that Kafka holds and no epoch has committed",
                        topic -> ifKnown(topic.lagOffsets())),
                topics.gauge(
                        "topic_lag_seconds",
                        "The age of the oldest live record that may not have been read",
                        topic -> topic.lagMillis() / 1e3),
                topics.gauge(
                        "backfill_partitions",
                        "Partitions that have yet to go live",
                        topic -> topic.backfill().partitions()),
                topics.gauge("backfill_read_offsets", "Offsets of the history that have been read", topic ->
                        (double) topic.backfill().readOffsets()),
                topics.gauge("backfill_left_offsets", "Offsets of the history that are left", topic ->
                        (double) topic.backfill().leftOffsets()),
                topics.gauge(
                        "backfill_left_seconds",
                        "The estimated time until the topic is live",
                        topic -> ifKnown(topic.backfill().leftMillis()) / 1e3),
                watermarks.gauge(
                        "watermark_timestamp_seconds",
                        "The source's watermark, or 0 until it has one",
                        each -> each.millis() / 1e3),
                watermarks.gauge(
                        "watermark_held_seconds",
                        "For how long the source's watermark has held other senders' records back",
                        each -> each.heldMillis() / 1e3),
                reads.gauge(
                        "read_p50_seconds",
                        "The time within which nodes answered half of the latest reads",
                        each -> each.p50Micros() / 1e6),
                reads.gauge(
                        "read_p99_seconds",
                        "The time within which nodes answered 99% of the latest reads",
                        each -> each.p99Micros() / 1e6));
    }

    private static double ifKnown(long value) {
        return value == TopicProgress.UNKNOWN ? Double.NaN : (double) value;
    }

    /** Items of one kind, each of which is a series in several metrics. */
    private static final class Series<T> {
        final Map<Labels, T> items = new HashMap<>();

        MetricSnapshot gauge(String name, String help, ToDoubleFunction<T> value) {
            var gauge =
                    GaugeSnapshot.builder().name(ClusterMetrics.PREFIX + name).help(help);
            items.forEach((labels, item) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.applyAsDouble(item))
                    .build()));
            return gauge.build();
        }

        MetricSnapshot counter(String name, String help, ToDoubleFunction<T> value) {
            var counter =
                    CounterSnapshot.builder().name(ClusterMetrics.PREFIX + name).help(help);
            items.forEach((labels, item) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.applyAsDouble(item))
                    .build()));
            return counter.build();
        }
    }
}
