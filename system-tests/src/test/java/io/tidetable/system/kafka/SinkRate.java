package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The benchmark of outputs: it gives a running cluster a sink, and reads the topic until the nodes have had no input for
 * a while. It runs only when named, as {@code bench/outputs} does.
 */
class SinkRate {
    private static final String OUTPUT = "activity";
    private static final int PARTITIONS = 20;
    private static final Duration SILENCE = Duration.ofSeconds(15);

    /** What a consumer got of one epoch, and when it had all of it. */
    private record Arrival(long records, long millis) {}

    private final int seconds = Integer.getInteger("seconds");
    private final NavigableMap<Long, Arrival> arrivals = new TreeMap<>();
    private final Map<Long, Long> batchTimes = new HashMap<>();

    @Test
    void measure(@TempDir Path folder) throws Exception {
        LocalCluster cluster = LocalCluster.open(Path.of(System.getProperty("dir")));
        try (var broker = new Broker(folder);
                Tidetable client = cluster.connect()) {
            broker.createTopic(OUTPUT, PARTITIONS);
            client.admin()
                    .deploy(new JobSpec(
                            client.admin().job().job().jar(),
                            List.of(
                                    new JobSpec.Parameter("kafka.output-activity.topic", OUTPUT),
                                    new JobSpec.Parameter(
                                            "kafka.output-activity.bootstrap.servers", broker.address()))));
            Files.createFile(cluster.dir().resolve("sink-ready"));
            consume(broker, client);
            report();
            OutputCursor end = client.readOutput(
                            OUTPUT, OutputCursor.fromEpoch(client.session().sync()), 1, Duration.ZERO)
                    .next();
            long made =
                    IntStream.range(0, Outputs.SHARDS).mapToLong(end::offset).sum();
            assertThat(arrivals.values().stream().mapToLong(Arrival::records).sum())
                    .isEqualTo(made);
            System.out.printf("checked: Kafka has %,d records, as many as the job made%n", made);
        }
    }

    private void consume(Broker broker, Tidetable client) {
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                broker.address(),
                "isolation.level",
                "read_committed",
                "max.poll.records",
                20_000,
                "enable.metrics.push",
                false);
        try (var consumer = new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITIONS)
                    .mapToObj(i -> new TopicPartition(OUTPUT, i))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            while (true) {
                var records = consumer.poll(SILENCE);
                if (records.isEmpty() && !arrivals.isEmpty() && silent()) return;
                long now = System.currentTimeMillis();
                for (var record : records) {
                    byte[] header =
                            record.headers().lastHeader("tidetable-epoch").value();
                    long epoch = Long.parseLong(new String(header, StandardCharsets.US_ASCII));
                    arrivals.merge(epoch, new Arrival(1, now), (old, _) -> new Arrival(old.records + 1, now));
                }
                if (!arrivals.isEmpty() && !batchTimes.containsKey(arrivals.lastKey()))
                    for (var epoch : client.status().join().recentEpochs())
                        batchTimes.put(epoch.epoch(), epoch.timeMillis());
            }
        }
    }

    private boolean silent() {
        return System.currentTimeMillis() - arrivals.lastEntry().getValue().millis >= SILENCE.toMillis();
    }

    /** Of the last seconds of the load. The very last epoch is only partly full. */
    private void report() {
        long last = Objects.requireNonNull(arrivals.lowerKey(arrivals.lastKey()));
        var delays = new Histogram(3);
        long records = 0;
        long from = 0;
        for (var arrival : arrivals.headMap(last, true).descendingMap().entrySet()) {
            from = batchTimes.get(arrival.getKey());
            if (batchTimes.get(last) - from >= seconds * 1000L) break;
            delays.recordValue(arrival.getValue().millis - from);
            records += arrival.getValue().records;
        }
        System.out.printf(
                "sink: %,d records/s; from an epoch's start until a consumer has all of it: p50 %d, p99 %d, most %d ms%n",
                records * 1000 / (batchTimes.get(last) - from),
                delays.getValueAtPercentile(50),
                delays.getValueAtPercentile(99),
                delays.getMaxValue());
    }
}
