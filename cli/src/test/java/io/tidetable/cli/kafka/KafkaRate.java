package io.tidetable.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.cluster.LocalCluster;
import io.tidetable.client.ReadResult;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.JobSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark of docs/kafka.md. It runs only when named, against a fresh cluster that has the Tidewater job. */
class KafkaRate {
    private static final int PARTITIONS = 20;
    private static final int WRITERS = 4;
    private static final int VIEWERS = 1_000_000;
    private static final int VIDEOS = 100_000;
    private static final int WARM_UP_SECONDS = 40;
    private static final String TOPIC = "events";

    private final long rate = Long.getLong("rate", 1_000_000);
    private final int seconds = Integer.getInteger("seconds", 30);
    private final LongAdder sent = new LongAdder();

    @Test
    void measure(@TempDir Path folder) throws Exception {
        LocalCluster cluster = LocalCluster.open(Path.of(System.getProperty("dir")));
        try (var broker = new Broker(folder);
                Tidetable client = cluster.connect();
                var threads = Executors.newCachedThreadPool()) {
            broker.createTopic(TOPIC, PARTITIONS);
            var job = new JobSpec(
                    client.admin().job().job().jar(),
                    List.of(
                            new JobSpec.Parameter("kafka.events.topic", TOPIC),
                            new JobSpec.Parameter("kafka.events.bootstrap.servers", broker.address())));
            boolean backlog = Boolean.getBoolean("backlog");
            if (!backlog) client.admin().deploy(job);
            List<Future<?>> writers = IntStream.range(0, WRITERS)
                    .<Future<?>>mapToObj(i -> threads.submit(() -> write(broker, i, backlog)))
                    .toList();
            if (!backlog) watch(client.session(), cluster);
            for (Future<?> writer : writers) writer.get();
            if (backlog) drain(client, job, cluster);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(countEvents(client)).isEqualTo(sent.sum()));
        }
    }

    /** The first writer adds a beacon each 10 ms, stamped with when it was due. The rate climbs through the warm-up. */
    private void write(Broker broker, int writer, boolean backlog) {
        var random = new SplittableRandom(writer);
        long start = System.currentTimeMillis();
        try (var producer = broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10))) {
            for (int millis = 0; millis < (backlog ? seconds : WARM_UP_SECONDS + seconds) * 1000; millis += 10) {
                if (!backlog) LockSupport.parkUntil(start + millis);
                double share = backlog ? 1 : Math.min(1, millis / (WARM_UP_SECONDS * 800.0));
                long count = (long) (rate * share / 100 / WRITERS);
                for (long i = 0; i < count; i++) {
                    int viewer = random.nextInt(VIEWERS);
                    int partition = viewer % (PARTITIONS / WRITERS) * WRITERS + writer;
                    String json = "{\"viewer\":\"" + (writer == 0 && i == 0 ? "beacon" : "viewer-" + viewer)
                            + "\",\"video\":\"video-" + random.nextInt(VIDEOS) + "\",\"type\":\"watch\",\"watch_ms\":"
                            + random.nextInt(60_000) + ",\"ts\":" + (start + millis) + "}";
                    var _ = producer.send(new ProducerRecord<>(TOPIC, i == 0 ? writer : partition, null, json));
                }
                sent.add(count);
            }
        }
    }

    private void watch(Session session, LocalCluster cluster) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
        var ages = new Histogram(3);
        int stale = 0;
        Duration before = processorTime(cluster);
        for (long end = System.currentTimeMillis() + (seconds - 1) * 1000L;
                System.currentTimeMillis() < end;
                Thread.sleep(10)) {
            long asked = System.currentTimeMillis();
            ReadResult read = session.get("viewers", "beacon");
            ages.recordValue(
                    Math.max(0, asked - Objects.requireNonNull(read.row()).getLong("last_ts")));
            if (read.stale()) stale++;
        }
        System.out.printf(
                "%,d events/s on %.1f cores; due to readable: p50 %d, p99 %d, most %d ms; %d of %d reads stale%n",
                rate,
                processorTime(cluster).minus(before).toMillis() / 1e3 / (seconds - 1),
                ages.getValueAtPercentile(50),
                ages.getValueAtPercentile(99),
                ages.getMaxValue(),
                stale,
                ages.getTotalCount());
    }

    /** The first half includes the compiler's warm-up. */
    private void drain(Tidetable client, JobSpec job, LocalCluster cluster) {
        client.admin().deploy(job);
        long counted = 0;
        for (long goal : List.of(sent.sum() / 2, sent.sum())) {
            Duration before = processorTime(cluster);
            long start = System.nanoTime();
            long reached = await().atMost(Duration.ofMinutes(3))
                    .until(() -> client.status().join().counters().events(), events -> events >= goal);
            double taken = (System.nanoTime() - start) / 1e9;
            System.out.printf(
                    "backlog: %,d events in %.1f s, %,.0f events/s on %.1f cores%n",
                    reached - counted,
                    taken,
                    (reached - counted) / taken,
                    processorTime(cluster).minus(before).toMillis() / 1e3 / taken);
            counted = reached;
        }
    }

    private static Duration processorTime(LocalCluster cluster) {
        return cluster.nodes().stream()
                .map(node ->
                        node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static long countEvents(Tidetable client) {
        var watches = new LongAdder();
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan("videos", 4, page -> page.forEach((_, row) -> watches.add(row.getLong("watches"))));
        }
        return watches.sum();
    }
}
