package io.tidetable.system.kafka;

import static io.tidetable.system.kafka.KafkaFixture.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.backup.Fixtures;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/** Goes on from each release's Kafka positions and sink. {@code src/test/fixtures/kafka/make} shows what they were. */
@Timeout(240)
class ReleasedKafkaDataTest {
    private static final List<String> KEYS = List.of("in-0", "in-1", "in-2", "rewound-0");
    private static final int RECORDS_PER_KEY = 100;

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/kafka");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theStoredSourceAndSinkGoOn(Path archive) throws Exception {
        try (Broker broker = unpack(archive);
                var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS, List.of(), Duration.ZERO)) {
            pointAt(broker, cluster);
            assertEachRecordCameOnce(broker, cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void soDoThoseOfTheBackup(Path archive) throws Exception {
        try (Broker broker = unpack(archive);
                var cluster =
                        LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7));
                Tidetable client = cluster.connect()) {
            Run.on(cluster, "restore", folder.resolve("backup")).json();
            pointAt(
                    broker,
                    cluster,
                    "kafka.output-out.start=oldest@%x.0".formatted(client.map().cluster()));
            assertEachRecordCameOnce(broker, cluster);
        }
    }

    private Broker unpack(Path archive) throws Exception {
        Fixtures.unpack(archive, folder);
        Path home = Files.createDirectory(folder.resolve("kafka"));
        Files.move(folder.resolve("broker"), home.resolve("data"));
        return new Broker(home);
    }

    private static void pointAt(Broker broker, LocalCluster cluster, String... more) {
        Stream<String> addresses = Stream.of("events", "output-out")
                .map(name -> "kafka." + name + ".bootstrap.servers=" + broker.address());
        Stream<String> flags = Stream.concat(addresses, Stream.of(more)).map(parameter -> "--param=" + parameter);
        Run.on(cluster, Stream.concat(Stream.of("job", "deploy"), flags).toArray())
                .json();
    }

    private static void assertEachRecordCameOnce(Broker broker, LocalCluster cluster) throws IOException {
        List<Long> numbers = LongStream.rangeClosed(1, RECORDS_PER_KEY).boxed().toList();
        var written = broker.consume("out", (long) KEYS.size() * RECORDS_PER_KEY);
        try (Tidetable client = cluster.connect()) {
            soon().until(() -> !client.session().get("counts", "in-0").stale());
            for (String key : KEYS) {
                assertThat(written.stream()
                                .filter(record -> record.key().equals(key))
                                .map(record -> JsonMapper.shared()
                                        .readTree(record.value())
                                        .get("n")
                                        .asLong()))
                        .containsExactlyElementsOf(numbers);
                assertThat(client.session().get("counts", key).row().getLong("count"))
                        .isEqualTo(RECORDS_PER_KEY);
            }
            // The streams that the release used as registers have gone.
            soon().until(() -> client.withSnapshot(Snapshot::streams).stream()
                    .noneMatch(at -> at.stream().matches(".*#\\d+:.*")));
        }
    }
}
