package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.EventBatch;
import io.tidetable.client.MultiReadResult;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RowKey;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.EventJson;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.TopicProgress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The benchmark of docs/performance.md, which {@code bench/data-rates kafka} runs. */
final class KafkaRate {

    private static final int BEACON_MILLIS = 10;
    private static final int BEACONS_PER_READ = 100;

    private final long rate = Long.getLong("rate");
    private final long history = Long.getLong("history");
    private final int seconds = Integer.getInteger("seconds");
    private final int warmUpMillis = history > 0 ? 0 : 1000 * Integer.getInteger("warmup");
    private final boolean trending = System.getProperty("job").equals("trending");
    private final String beaconTable = trending ? "trends" : "viewers";
    private final long seed = System.nanoTime();
    private final List<RateLoad> loads = IntStream.range(0, RateLoad.WRITERS)
            .mapToObj(writer -> new RateLoad(seed, writer, Integer.getInteger("keys")))
            .toList();

    private final LocalCluster cluster;
    private final Broker broker;
    private final Tidetable client;

    private String topic = "events";

    /** When the writers stop, counted from their start. */
    private volatile int endMillis = Integer.MAX_VALUE;

    private KafkaRate(LocalCluster cluster, Broker broker, Tidetable client) {
        this.cluster = cluster;
        this.broker = broker;
        this.client = client;
    }

    static void main() throws Exception {
        LocalCluster cluster = LocalCluster.open(Path.of(System.getProperty("dir")));
        try (var broker = new Broker(Path.of(System.getProperty("broker")));
                Tidetable client = cluster.connect()) {

            new KafkaRate(cluster, broker, client).measure();
        }
    }

    private void measure() throws Exception {
        if (history == 0) measureLive();
        else {
            measureBackfill("a new job", 0);
            measureBackfill("a new source", 0);
            measureBackfill("a new source beside live input", rate);
        }
        awaitAllRead();
        try (Snapshot snapshot = client.snapshot()) {
            if (trending) RateLoad.checkTrending(loads, snapshot);
            else RateLoad.checkTidewater(loads, snapshot);
        }
    }

    private void measureLive() throws Exception {
        broker.createTopic(topic, RateLoad.PARTITIONS);
        deploy();
        await().atMost(Duration.ofMinutes(1)).until(this::isLive);
        long start = System.currentTimeMillis();
        List<Future<?>> writers = startWriters(writer -> writeLive(writer, start));
        try {
            watchLive(start);
        } finally {
            endMillis = 0;
        }
        awaitAll(writers);
    }

    /** @param otherRate the events a second of a Java producer */
    private void measureBackfill(String name, long otherRate) throws Exception {
        topic = name.replace(' ', '-');
        broker.createTopic(topic, RateLoad.PARTITIONS);
        endMillis = Integer.MAX_VALUE;
        List<Future<?>> writers = new ArrayList<>();
        try {
            if (otherRate > 0) writers.addAll(startWriters(_ -> produce(otherRate / RateLoad.WRITERS)));
            awaitAll(startWriters(this::writeHistory));
            deploy();
            long start = System.currentTimeMillis();
            writers.addAll(startWriters(writer -> writeLive(writer, start)));
            System.out.print(name + ": ");
            watchBackfill();
        } finally {
            endMillis = 0;
        }
        awaitAll(writers);
        awaitAllRead();
    }

    /** By P6, a read that is not stale has every record that is two intervals old. */
    private void awaitAllRead() {
        await().pollDelay(Duration.ofSeconds(2)).atMost(Duration.ofMinutes(2)).until(() -> !isStale());
    }

    /** Its events are beacons, which the check leaves out. */
    private void produce(long perSecond) {
        EventJson json = EventJson.strict();
        try (Producer producer = client.producer(ProducerOptions.of(source()))) {
            EventBatch batch = producer.newBatch();
            for (long due = System.currentTimeMillis(); endMillis > 0; due += BEACON_MILLIS) {
                sleepUntil(due);
                batch.clear();
                for (int i = 0; i < perSecond * BEACON_MILLIS / 1000; i++) {
                    byte[] event = beacon(i).getBytes(StandardCharsets.UTF_8);
                    json.add(event, 0, event.length, batch);
                }
                var _ = producer.send(batch);
            }
        }
    }

    private static void sleepUntil(long millis) {
        while (System.currentTimeMillis() < millis) LockSupport.parkUntil(millis);
    }

    private String source() {
        return trending ? "plays" : "events";
    }

    private void deploy() {
        String prefix = "kafka." + source() + ".";
        client.admin()
                .deploy(new JobSpec(
                        client.admin().job().job().jar(),
                        List.of(
                                new JobSpec.Parameter(prefix + "topic", topic),
                                new JobSpec.Parameter(prefix + "backfill", "first"),
                                new JobSpec.Parameter(prefix + "bootstrap.servers", broker.address()))));
    }

    private static List<Future<?>> startWriters(IntConsumer writer) {
        var threads = Executors.newCachedThreadPool();
        List<Future<?>> writers = IntStream.range(0, RateLoad.WRITERS)
                .<Future<?>>mapToObj(i -> threads.submit(() -> writer.accept(i)))
                .toList();
        threads.shutdown();
        return writers;
    }

    private static void awaitAll(List<Future<?>> writers) throws ExecutionException, InterruptedException {
        for (Future<?> writer : writers) writer.get();
    }

    private void writeHistory(int writer) {
        try (var producer = producer()) {
            send(producer, loads.get(writer), history / RateLoad.WRITERS, System.currentTimeMillis());
        }
    }

    /** The first writer adds beacons, each under a key of its own, to all partitions in turn. The rate climbs through the warm-up. */
    private void writeLive(int writer, long start) {
        try (var producer = producer()) {
            for (int millis = 0; millis < endMillis; millis += BEACON_MILLIS) {
                sleepUntil(start + millis);
                if (writer == 0) {
                    var _ = producer.send(new ProducerRecord<>(
                            topic, millis / BEACON_MILLIS % RateLoad.PARTITIONS, null, beacon(millis)));
                }
                double share = Math.min(1, (millis + 1) / (0.8 * warmUpMillis));
                send(
                        producer,
                        loads.get(writer),
                        (long) (rate * share * BEACON_MILLIS / 1000 / RateLoad.WRITERS),
                        start + millis);
            }
        }
    }

    private String beacon(int millis) {
        return "{\"viewer\":\"%s\",\"video\":\"%<s\"%s}"
                .formatted(RateLoad.BEACON + millis, trending ? "" : ",\"type\":\"view\",\"ts\":0");
    }

    private KafkaProducer<String, String> producer() {
        return broker.producer(Map.of("compression.type", "lz4", "batch.size", 256 << 10));
    }

    private void send(KafkaProducer<String, String> producer, RateLoad load, long count, long millis) {
        for (long i = 0; i < count; i++) {
            load.next();
            var _ = producer.send(new ProducerRecord<>(
                    topic, load.partition(), null, trending ? load.trendingJson() : load.tidewaterJson(millis)));
        }
    }

    /** Times each beacon from when it was due until a read first finds it, so writers that fall behind count against the result. */
    private void watchLive(long start) throws InterruptedException {
        int end = warmUpMillis + seconds * 1000;
        endMillis = end;
        Thread.sleep(warmUpMillis);
        var ages = new Histogram(3);
        int reads = 0;
        int stale = 0;
        Duration before = processorTime();
        // An epoch brings many beacons at once, and reading them one by one would add to their age.
        for (int millis = warmUpMillis, wanted = 1; millis < end; reads++) {
            MultiReadResult read = client.session()
                    .getAll(IntStream.iterate(millis, due -> due < end, due -> due + BEACON_MILLIS)
                            .limit(wanted)
                            .mapToObj(due -> RowKey.of(beaconTable, RateLoad.BEACON + due))
                            .toList());
            long now = System.currentTimeMillis() - start;
            assertThat(now - millis).as("the age of the next beacon").isLessThan(60_000);
            if (read.stale()) stale++;
            long found = read.rows().stream().takeWhile(Objects::nonNull).count();
            for (int i = 0; i < found; i++, millis += BEACON_MILLIS) ages.recordValue(now - millis);
            wanted = found == 0 ? 1 : BEACONS_PER_READ;
            if (found == 0) Thread.sleep(BEACON_MILLIS);
        }
        boolean held = stale == 0
                && ages.getValueAtPercentile(99) <= 2L * client.status().join().intervalMillis();
        System.out.printf(
                "%,d events/s %s on %.1f cores; due to readable: p50 %d, p99 %d, p99.9 %d, most %d ms; %d of %d reads stale%n",
                rate,
                held ? "held" : "MISSED",
                (double) processorTime().minus(before).toMillis() / (System.currentTimeMillis() - start - warmUpMillis),
                ages.getValueAtPercentile(50),
                ages.getValueAtPercentile(99),
                ages.getValueAtPercentile(99.9),
                ages.getMaxValue(),
                stale,
                reads);
        printEpochs();
    }

    private void printEpochs() {
        System.out.print("the latest epochs, in ms from tick to commit:");
        for (Status.EpochTiming epoch : client.status().join().recentEpochs())
            System.out.print(" " + (epoch.gatherMillis() + epoch.runMillis() + epoch.commitMillis()));
        System.out.println();
    }

    /** Reads from the deploy until the source has been live for five seconds. The time includes the compiler's warm-up. */
    private void watchBackfill() throws InterruptedException {
        Duration before = processorTime();
        long start = System.nanoTime();
        List<Boolean> stale = new ArrayList<>();
        while (!isLive()) read(10, stale);
        double taken = (System.nanoTime() - start) / 1e9;
        double cores = processorTime().minus(before).toMillis() / 1e3 / taken;
        long events =
                client.status().join().view().topics().getFirst().backfill().readOffsets();
        read(500, stale);
        System.out.printf(
                "%,d events of history beside %,d events/s: live after %.1f s, at %,.0f events/s on %.1f cores; %d of %d reads stale%n",
                history,
                rate,
                taken,
                events / taken,
                cores,
                stale.stream().filter(marked -> marked).count(),
                stale.size());
        if (stale.contains(true))
            System.out.printf(
                    "the stale reads were between numbers %d and %d%n", stale.indexOf(true), stale.lastIndexOf(true));
        printEpochs();
    }

    private void read(int times, List<Boolean> stale) throws InterruptedException {
        for (int i = 0; i < times; i++) {
            stale.add(isStale());
            Thread.sleep(BEACON_MILLIS);
        }
    }

    private boolean isStale() {
        return client.session().get(beaconTable, RateLoad.BEACON).stale();
    }

    private boolean isLive() {
        List<TopicProgress> topics = client.status().join().view().topics();
        return topics.size() == 1
                && topics.getFirst().topic().equals(topic)
                && topics.getFirst().isLive();
    }

    private Duration processorTime() {
        return cluster.nodes().stream()
                .map(node ->
                        node.process().orElseThrow().info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }
}
