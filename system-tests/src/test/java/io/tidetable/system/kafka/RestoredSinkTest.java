package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.SinkState;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A sink through a backup and a restore, on clusters of its own. */
class RestoredSinkTest extends KafkaFixture {
    private static final String TOPIC = "restored";
    private static final String SINK = "kafka.output-activity.";

    @Test
    void recordsThatTheSinkHadYetToWriteReachKafkaOnceThoughFollowersGetThemToo() throws Exception {
        broker.createTopic(TOPIC, 3);
        String backup = folder.resolve("behind").toString();
        Map<String, List<String>> followed;
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                LocalCluster first = start("first");
                Tidetable client = first.connect()) {
            deploy(
                    client,
                    Map.of(
                            "output_seconds",
                            "600",
                            SINK + "topic",
                            TOPIC,
                            SINK + "bootstrap.servers",
                            broker.address()));
            send(client, 0, 100);
            KafkaSinkTest.consume(TOPIC, 100);
            deploy(
                    client,
                    Map.of(SINK + "topic", TOPIC, SINK + "bootstrap.servers", "127.0.0.1:" + silent.getLocalPort()));
            awaitProblem(client, "no broker answers");
            send(client, 100, 3000);
            Run.on(first, "backup", backup).json();
            followed = recordsByKey(client);
            assertThat(followed.values().stream().flatMap(List::stream)).hasSize(3000);
        }
        try (LocalCluster second = start("second", 31);
                Tidetable client = second.connect()) {
            Run.on(second, "restore", backup).json();
            Futures.await(client.refresh());
            assertThat(recordsByKey(client)).isEqualTo(followed);
            assertThat(client.readOutput("bans", OutputCursor.oldest(), 1, Duration.ZERO)
                            .missed())
                    .isEmpty();
            awaitProblem(client, "the backup's records are kept for the sink");
            assertThat(Run.on(second, "job", "deploy", "--drop-param", SINK + "*")
                            .error())
                    .contains("--drop sink:activity");
            send(client, 3000, 3100);
            assertThat(recordsByKey(client).values().stream().flatMap(List::stream))
                    .hasSize(3100);
            deploy(client, Map.of(SINK + "bootstrap.servers", broker.address()));
            awaitProblem(client, "Only oldest also writes the backup's records");
            deploy(
                    client,
                    Map.of(SINK + "start", "oldest@%x.0".formatted(client.map().cluster())));

            List<Activity.Seen> seen = KafkaSinkTest.consume(TOPIC, 3100);
            for (int viewer = 0; viewer < 50; viewer++) {
                String name = "v" + viewer;
                assertThat(seen.stream()
                                .filter(one -> one.viewer().equals(name))
                                .map(Activity.Seen::number))
                        .containsExactlyElementsOf(LongStream.iterate(viewer, n -> n < 3100, n -> n + 50)
                                .boxed()
                                .toList());
            }
            soon().untilAsserted(() -> assertThat(Run.on(second, "job", "deploy", "--drop-param", SINK + "*")
                            .err())
                    .doesNotContain("--drop sink:"));
        }
        try (LocalCluster third = start("third", 5);
                Tidetable client = third.connect()) {
            Run.on(third, "restore", backup).json();
            String id = "@%x.0".formatted(client.map().cluster());
            deploy(client, Map.of(SINK + "bootstrap.servers", broker.address(), SINK + "start", "oldest" + id));
            awaitProblem(client, "start=oldest+repeat" + id);
        }
    }

    @Test
    void aSinkWhosePredecessorWentPastTheBackupStartsOnlyIfItIsToldToRepeatRecords() throws Exception {
        broker.createTopic(topic, 3);
        String backup = folder.resolve("overtaken").toString();
        deploy(
                client,
                Map.of("output_seconds", "600", SINK + "topic", topic, SINK + "bootstrap.servers", broker.address()));
        send(client, 0, 100);
        Run.on(cluster, "backup", backup).json();
        send(client, 100, 150);
        broker.consume(topic, 150);
        cluster.stop();

        try (LocalCluster follower = start("heir");
                Tidetable client = follower.connect()) {
            Run.on(follower, "restore", backup).json();
            Futures.await(client.refresh());
            send(client, 100, 160);
            String id = "@%x.0".formatted(client.map().cluster());
            deploy(client, Map.of(SINK + "start", "oldest" + id));
            awaitProblem(client, "start=oldest+repeat" + id);
            assertThat(broker.consume(topic, 150)).hasSize(150);

            deploy(client, Map.of(SINK + "start", "oldest+repeat" + id));
            assertThat(broker.consume(topic, 210)).hasSize(210);
        }
    }

    @Test
    void eachRestoredSinkStopsTheOneBeforeItAndMustAcceptWhatTheFirstGaveUp() throws Exception {
        broker.createTopic(topic, 1);
        String backup = folder.resolve("beside").toString();
        try (LocalCluster second = start("beside-it");
                Tidetable heir = second.connect()) {
            try (LocalCluster first = start("running");
                    Tidetable old = first.connect()) {
                deploy(
                        old,
                        Map.of(
                                "output_seconds",
                                "600",
                                SINK + "topic",
                                topic,
                                SINK + "bootstrap.servers",
                                broker.address(),
                                SINK + "max.request.size",
                                "300"));
                send(old, 0, 99);
                send(old, 99, 100, "x".repeat(200));
                Run.on(first, "backup", backup).json();
                deploy(old, Map.of(SINK + "skip", awaitProblem(old, "skip=").replaceFirst(".*skip=", "")));
                soon().until(() -> Futures.await(old.status()).healthy());
                takeOver(second, heir, backup);

                send(old, 100, 150);
                String id =
                        awaitProblem(old, "has taken it over").replaceFirst(".*start=WHERE\\+repeat(@\\S+).*", "$1");
                deploy(old, Map.of(SINK + "start", "oldest" + id));
                awaitProblem(old, "the start that was given does not accept that");
            }
            try (LocalCluster third = start("rival");
                    Tidetable rival = third.connect()) {
                takeOver(third, rival, backup);

                send(heir, 100, 150);
                send(rival, 100, 150);

                broker.consume(topic, 149);
                awaitProblem(heir, "start=oldest+repeat+missed");
                assertThat(broker.consume(topic, 149)).hasSize(149);
            }
        }
    }

    private static void takeOver(LocalCluster empty, Tidetable client, String backup) {
        Run.on(empty, "restore", backup).json();
        Futures.await(client.refresh());
        String id = "@%x.0".formatted(client.map().cluster());
        deploy(client, Map.of(SINK + "start", "oldest" + id));
        awaitProblem(client, "start=oldest+missed" + id);
        deploy(client, Map.of(SINK + "start", "oldest+missed" + id));
        soon().until(() ->
                SinkState.of(Futures.await(client.stream(Catalog.LETTER_SOURCE, SinkState.stream("activity")))
                                        .state())
                                .startsUsed()
                        == 1);
    }

    /** What a follower gets from the very first record on, without the epochs. */
    private static Map<String, List<String>> recordsByKey(Tidetable client) {
        Map<String, List<String>> records = new HashMap<>();
        for (OutputCursor cursor = OutputCursor.fromEpoch(1); ; ) {
            OutputPage page = client.readOutput("activity", cursor, 700, Duration.ZERO);
            assertThat(page.missed()).isEmpty();
            for (OutputRecord record : page.records())
                records.computeIfAbsent(record.key(), _ -> new ArrayList<>())
                        .add(record.timeMillis() + " " + record.fields());
            if (page.backlog() == 0) return records;
            cursor = page.next();
        }
    }

    private static LocalCluster start(String name) throws Exception {
        return start(name, 16);
    }

    private static LocalCluster start(String name, int partitions) throws Exception {
        return LocalCluster.start(folder.resolve(name), LocalCluster.Options.DEFAULTS.with("partitions", partitions));
    }

    private static void deploy(Tidetable client, Map<String, String> changed) {
        List<JobSpec.Parameter> parameters = changed.entrySet().stream()
                .map(each -> new JobSpec.Parameter(each.getKey(), each.getValue()))
                .toList();
        client.admin().deploy(new JobSpec(jar, parameters), Set.of());
        client.session().sync();
    }

    private static void send(Tidetable client, long from, long to) {
        send(client, from, to, "v");
    }

    private static void send(Tidetable client, long from, long to, String video) {
        var batch = new EventBatch(client.source("events"));
        for (long number = from; number < to; number++) {
            Map<String, Object> event =
                    Map.of("viewer", "v" + number % 50, "video", video, "type", "view", "ts", number);
            event.forEach((field, value) -> batch.set(batch.source().field(field), value));
            batch.endEvent();
        }
        Futures.await(client.send("numbers", from, batch));
    }

    private static String awaitProblem(Tidetable client, String text) {
        return soon().until(
                        () -> Futures.await(client.status()).problems().stream()
                                .filter(problem -> problem.contains(text))
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }
}
