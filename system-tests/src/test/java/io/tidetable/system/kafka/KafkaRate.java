package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.MultiReadResult;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalCluster;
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

/** The benchmark of docs/kafka.md. It runs only when named, as {@code bench/data-rates kafka} does. */
class KafkaRate {
    private static final int PARTITIONS = 20;
    private static final int WRITERS = 4;

    private static final int VIDEOS = 100_000;
    private static final int WARM_UP_SECONDS = 40;
    private static final String TOPIC = "events";
    private static final int BEACON_MILLIS = 10;
    private static final int BEACONS_PER_READ = 100;

    /**
     * @param countsBeacons whether beacons, which are in no catalog, are part of the table's sum
     */
    private record Shape(
            String source,
            String keyPrefix,
            String firstTable,
            String sumTable,
            String sumField,
            boolean countsBeacons,
            Event event) {}

    private interface Event {
        String json(String key, SplittableRandom random, long millis);
    }

    private static final Map<String, Shape> SHAPES = Map.of(
            "tidewater",
            new Shape(
                    "events",
                    "viewer-",
                    "viewers",
                    "videos",
                    "watches",
                    true,
                    (key, random, millis) -> "{\"viewer\":\"" + key + "\",\"video\":\"video-" + random.nextInt(VIDEOS)
                            + "\",\"type\":\"watch\",\"watch_ms\":" + random.nextInt(60_000) + ",\"ts\":" + millis
                            + "}"),
            "trending",
            new Shape(
                    "plays",
                    "video-",
                    "trends",
                    "creators",
                    "plays",
                    false,
                    (key, random, _) ->
                            "{\"video\":\"" + key + "\",\"viewer\":\"viewer-" + random.nextInt(10_000_000) + "\"}"));

    private final long rate = Long.getLong("rate", 1_000_000);
    private final int seconds = Integer.getInteger("seconds", 30);
    private final Shape shape = SHAPES.get(System.getProperty("job", "tidewater"));
    private final int keys = Integer.getInteger("keys", 1_000_000);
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
                            new JobSpec.Parameter("kafka." + shape.source + ".topic", TOPIC),
                            new JobSpec.Parameter("kafka." + shape.source + ".bootstrap.servers", broker.address())));
            boolean backlog = Boolean.getBoolean("backlog");
            if (!backlog) client.admin().deploy(job);
            long start = System.currentTimeMillis();
            List<Future<?>> writers = IntStream.range(0, WRITERS)
                    .<Future<?>>mapToObj(i -> threads.submit(() -> write(broker, i, start, backlog)))
                    .toList();
            if (!backlog) watch(client.session(), cluster, start);
            for (Future<?> writer : writers) writer.get();
            if (backlog) drain(client, job, cluster);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThat(countEvents(client)).isEqualTo(sent.sum()));
        }
    }

    /** The first writer adds beacons, each under a key of its own. The rate climbs through the warm-up. */
    private void write(Broker broker, int writer, long start, boolean backlog) {
        var random = new SplittableRandom(writer);
        try (var producer = broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10))) {
            for (int millis = 0;
                    millis < (backlog ? seconds : WARM_UP_SECONDS + seconds) * 1000;
                    millis += BEACON_MILLIS) {
                if (!backlog) LockSupport.parkUntil(start + millis);
                double share = backlog ? 1 : Math.min(1, millis / (WARM_UP_SECONDS * 800.0));
                long count = (long) (rate * share * BEACON_MILLIS / 1000 / WRITERS);
                for (long i = 0; i < count; i++) {
                    int key = random.nextInt(keys);
                    boolean beacon = writer == 0 && i == 0 && !backlog;
                    String json = shape.event.json(
                            beacon ? "beacon-" + millis : shape.keyPrefix + key, random, start + millis);
                    int partition = key % (PARTITIONS / WRITERS) * WRITERS + writer;
                    var _ = producer.send(new ProducerRecord<>(TOPIC, partition, null, json));
                    if (!beacon || shape.countsBeacons) sent.increment();
                }
            }
        }
    }

    /** Times each beacon from when it was due until a read first finds it. */
    private void watch(Session session, LocalCluster cluster, long start) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
        var ages = new Histogram(3);
        int reads = 0;
        int stale = 0;
        Duration before = processorTime(cluster);
        int end = (WARM_UP_SECONDS + seconds) * 1000;
        // An epoch brings many beacons at once, and reading them one by one would add to their age.
        for (int millis = WARM_UP_SECONDS * 1000, wanted = 1; millis < end; reads++) {
            MultiReadResult read =
                    session.getAll(IntStream.iterate(millis, due -> due < end, due -> due + BEACON_MILLIS)
                            .limit(wanted)
                            .mapToObj(due -> RowKey.of(shape.firstTable, "beacon-" + due))
                            .toList());
            long now = System.currentTimeMillis() - start;
            assertThat(now - millis).as("the age of the next beacon").isLessThan(60_000);
            if (read.stale()) stale++;
            long found = read.rows().stream().takeWhile(Objects::nonNull).count();
            for (int i = 0; i < found; i++, millis += BEACON_MILLIS) ages.recordValue(now - millis);
            wanted = found == 0 ? 1 : BEACONS_PER_READ;
            if (found == 0) Thread.sleep(BEACON_MILLIS);
        }
        System.out.printf(
                "%,d events/s on %.1f cores; due to readable: p50 %d, p99 %d, p99.9 %d, most %d ms; %d of %d reads stale%n",
                rate,
                processorTime(cluster).minus(before).toMillis() / 1e3 / seconds,
                ages.getValueAtPercentile(50),
                ages.getValueAtPercentile(99),
                ages.getValueAtPercentile(99.9),
                ages.getMaxValue(),
                stale,
                reads);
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

    private long countEvents(Tidetable client) {
        var sum = new LongAdder();
        try (Snapshot snapshot = client.snapshot()) {
            snapshot.scan(shape.sumTable, 4, page -> page.forEach((_, row) -> sum.add(row.getLong(shape.sumField))));
        }
        return sum.sum();
    }
}
