package io.tidetable.system.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.Query;
import io.tidetable.client.ReadResult;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.Test;

class KafkaSourceTest extends KafkaFixture {
    @Test
    void startsOnceAtTheLatestAndReadsLaterPartitionsWhole() throws Exception {
        broker.createTopic(topic, 2);
        send(0, 1, 10);
        deploy("start", "latest");
        awaitStarts(1);
        stopReading();
        broker.admin()
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(3)))
                .all()
                .get();
        for (int partition = 0; partition < 3; partition++) send(partition, 11, 20);
        deploy("start", "latest");
        for (int partition = 0; partition < 3; partition++) awaitEvents(partition, LongStream.rangeClosed(11, 20));

        broker.admin()
                .createPartitions(Map.of(topic, NewPartitions.increaseTo(4)))
                .all()
                .get();
        send(3, 1, 5);
        awaitEvents(3, LongStream.rangeClosed(1, 5));
    }

    /** A consumer follows the name, and would read the new topic's records into the old one's streams too. */
    @Test
    void aTopicThatIsMadeAgainIsReadOnce() throws Exception {
        int partitions = 5;
        broker.createTopic(topic, partitions);
        deploy();
        awaitStarts(1);
        awaitStale(false);
        broker.admin().deleteTopics(List.of(topic)).all().get();
        broker.createTopic(topic, partitions);
        for (int partition = 0; partition < partitions; partition++) send(partition, 1, 10);
        awaitProblem("it has a new id");
        deploy("start", "earliest@" + broker.topicId(topic));
        awaitStarts(2);
        for (int partition = 0; partition < partitions; partition++) send(partition, 11, 20);
        for (int partition = 0; partition < partitions; partition++)
            awaitEvents(partition, LongStream.rangeClosed(1, 20));
    }

    /** One fetch brings them all, and the budget ends several polls in the middle of it. */
    @Test
    void largeCompressedRecordsAreEachReadOnce() throws Exception {
        broker.createTopic(topic, 1);
        try (var zipping = broker.producer(Map.of("compression.type", "gzip"))) {
            for (int number = 1; number <= 40; number++) {
                String value = event(0, number).value().replace("[1]", "[" + " ".repeat(900_000) + "]");
                zipping.send(new ProducerRecord<>(topic, number % 2 == 0 ? null : "key", value))
                        .get();
            }
        }
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 40));
    }

    /** Each codec's records share one batch. The large ones would be valid events if they were inflated whole. */
    @Test
    void aRecordThatInflatesPastTheLimitStopsItsPartitionUntilItIsGivenUpAsOneDeadLetter() throws Exception {
        broker.createTopic(topic, 1);
        List<Header> many = Collections.nCopies(100_000, new RecordHeader("", null));
        long number = 0;
        for (String codec : List.of("zstd", "gzip", "lz4")) {
            try (var zipping = broker.producer(Map.of(
                    "compression.type",
                    codec,
                    "max.request.size",
                    64 << 20,
                    "batch.size",
                    30 << 20,
                    "linger.ms",
                    10_000))) {
                String value = event(0, 1000).value();
                for (var record : List.of(
                        event(0, ++number),
                        new ProducerRecord<>(topic, "key", value + " ".repeat(20 << 20)),
                        new ProducerRecord<>(topic, 0, "key", value, many),
                        event(0, ++number))) {
                    var _ = zipping.send(record);
                }
            }
        }
        deploy();
        awaitProblem("offset 1: the record is too large");
        awaitEvents(0, LongStream.of(1));
        awaitStale(true);
        assertThat(deadLetters()).isEmpty();

        deploy("oversized", "skip");
        awaitEvents(0, LongStream.rangeClosed(1, number));
        assertThat(deadLetters())
                .hasSize(6)
                .allMatch(letter -> letter.getString("cause").contains("too large"));
    }

    @Test
    void startsAtNamedOffsetsOrATime() throws Exception {
        broker.createTopic(topic, 2);
        for (int partition = 0; partition < 2; partition++) send(partition, 1, 10);
        deploy("start", "1:7");
        awaitEvents(0, LongStream.rangeClosed(1, 10));
        awaitEvents(1, LongStream.rangeClosed(8, 10));

        topic += "Timed";
        broker.createTopic(topic, 1);
        Instant base = Instant.now();
        for (int number = 1; number <= 9; number++) {
            producer.send(new ProducerRecord<>(
                            topic,
                            0,
                            base.plusSeconds(number).toEpochMilli(),
                            null,
                            event(0, number).value()))
                    .get();
        }
        deploy("start", base.plusMillis(3500).toString());
        awaitEvents(0, LongStream.rangeClosed(4, 9));
    }

    @Test
    void expiredOffsetsStopTheirStreamUntilTheyAreGivenUp() throws Exception {
        broker.createTopic(topic, 2);
        send(0, 1, 5);
        deploy();
        awaitEvents(0, LongStream.rangeClosed(1, 5));
        stopReading();
        client.session().sync();
        send(0, 6, 20);
        broker.admin()
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(12)))
                .all()
                .get();

        deploy();
        awaitProblem("offsets 5 to 11 of topic " + topic + ", partition 0 expired");
        send(1, 1, 3);
        awaitEvents(1, LongStream.rangeClosed(1, 3));
        awaitEvents(0, LongStream.rangeClosed(1, 5));
        awaitStale(true);
        assertThat(client.status().join().problems()).anyMatch(problem -> problem.contains("15 offsets and"));

        deploy("expired", "skip");
        awaitEvents(0, LongStream.rangeClosed(1, 20).filter(number -> number <= 5 || number > 12));
        awaitStale(false);
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("cause").matches("offsets 5 to 11 .* were skipped"));
    }

    @Test
    void credentialsPassThroughAndStayOutOfLogs() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        assertThatThrownBy(() -> deploy("start", "soon")).hasMessageContaining("start is earliest");
        assertThatThrownBy(() -> deployWithPassword("not-the-" + Broker.PASSWORD))
                .hasMessageContaining("Authentication failed")
                .hasMessageNotContaining(Broker.PASSWORD);
        deployWithPassword(Broker.PASSWORD);
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        for (LocalNode node : cluster.nodes()) assertThat(node.log()).content().doesNotContain(Broker.PASSWORD);
    }

    private void deployWithPassword(String password) {
        deploy(
                "bootstrap.servers",
                broker.securedAddress(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"reader\" password=\"%s\";"
                        .formatted(password));
    }

    @Test
    void aPasswordThatIsMendedInItsFileIsReadAgain() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        Path file = Files.writeString(folder.resolve(topic + ".properties"), "password=" + Broker.PASSWORD);
        String[] settings = {
            "bootstrap.servers",
            broker.securedAddress(),
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "PLAIN",
            "config.providers",
            "file",
            "config.providers.file.class",
            FileConfigProvider.class.getName(),
            "sasl.jaas.config",
            PlainLoginModule.class.getName() + " required username=reader password=\"${file:" + file + ":password}\";"
        };
        deploy(settings);
        awaitEvents(0, LongStream.rangeClosed(1, 3));

        // A resume makes new clients, as a node's start does.
        Run.on(cluster, "job", "pause", "main").json();
        Files.writeString(file, "password=outdated");
        Run.on(cluster, "job", "resume", "main").json();
        awaitProblem("Authentication failed");

        Files.writeString(file, "password=" + Broker.PASSWORD);
        send(0, 4, 6);
        awaitEvents(0, LongStream.rangeClosed(1, 6));
        awaitStale(false);
    }

    @Test
    void connectionsThatAreNeverAnsweredNorClosedAreGivenUp() throws Exception {
        broker.createTopic(topic, 1);
        send(0, 1, 3);
        try (var front = new HungFront(broker.address())) {
            deploy("bootstrap.servers", front.address());
            awaitProblem("no broker answers");
            front.recover();
            awaitEvents(0, LongStream.rangeClosed(1, 3));
            awaitStale(false);
            stopReading();
        }
    }

    @Test
    void aDeployWithoutParametersGoesOnReadingAndADroppedSourceTakesItsGaugesAlong() throws Exception {
        broker.createTopic(topic, 1);
        deploy();
        client.admin().deploy(new JobSpec(jar, List.of()));
        send(0, 1, 3);
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        soon().untilAsserted(() -> assertThat(metrics())
                .contains("tidetable_kafka_lag_offsets{source=\"events\",topic=\"" + topic + "\"} 0.0"));

        stopReading();
        soon().untilAsserted(() -> assertThat(metrics()).isEmpty());
    }

    @Test
    void recordsThatCouldNotBeDecodedAreSentAgainOnceTheSettingsFit() throws Exception {
        broker.createTopic(topic, 1);
        String payload = "{\"payload\": {\"video\": \"v\", \"watch_ms\": %d}, \"schema\": {}}";
        List<Header> view = List.of(new RecordHeader("kind", "view".getBytes(StandardCharsets.UTF_8)));
        List<String> values =
                List.of(payload.formatted(1), "[%s, %s]".formatted(payload.formatted(2), payload.formatted(3)), "{bad");
        for (String value : values)
            producer.send(new ProducerRecord<>(topic, 0, 3L, topic + "-0", value, view))
                    .get();
        deploy();
        soon().until(() -> deadLetters().size() == 3);
        assertThat(Run.on(cluster, "dead-letters", "list").json().toString())
                .contains("kafka.events.envelope=payload", "\"headers\":{\"kind\":\"view\"},\"value\":\"{bad\"");

        deploy("envelope", "payload", "field.viewer", "key", "field.type", "header:kind", "field.ts", "timestamp");
        Run kept = Run.on(cluster, "dead-letters", "resend");
        // The count includes the letters of the other tests' topics.
        assertThat(kept.json().get("kept").asInt())
                .isEqualTo(client.session()
                        .query(Query.of(Catalog.DEAD_LETTERS)
                                .where("literal(stage):(decode)")
                                .limit(1000)
                                .sync())
                        .rows()
                        .size());
        assertThat(deadLetters()).hasSize(3);
        assertThat(kept.err()).contains("--stage '(decode)' --out-of-order");
        Run.on(cluster, "dead-letters", "resend", "--out-of-order").json();
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        producer.send(new ProducerRecord<>(topic, 0, 4L, topic + "-0", "\0\0\0\0\7" + payload.formatted(4), view))
                .get();
        awaitEvents(0, LongStream.rangeClosed(1, 4));
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("cause").contains("offset 2: malformed JSON"));
    }

    @Test
    void aDeployIsRefusedForAMisnamedFieldUnlessThatIsMissingOnPurpose() throws Exception {
        broker.createTopic(topic, 2);
        producer.send(new ProducerRecord<>(topic, event(0, 1).value().replace("watch_ms", "watched")))
                .get();

        assertThatThrownBy(this::deploy).hasMessageContainingAll("[extra, watched]", "kafka.events.missing=watch_ms");
        assertThat(client.session().get("viewers", topic + "-0").row()).isNull();
        deploy("missing", "watch_ms");
        soon().until(() -> client.session().get("viewers", topic + "-0").row() != null);
    }

    @Test
    void soIsOneThatWouldStartAtRecordsFromBeforeAField() throws Exception {
        broker.createTopic(topic, 1);
        producer.send(new ProducerRecord<>(topic, event(0, 1).value().replace("\"watch_ms\": 1,", "")))
                .get();
        send(0, 1, 1100);

        for (String start : List.of("earliest", "2020-01-01T00:00:00Z", "0:0"))
            assertThatThrownBy(() -> deploy("start", start))
                    .hasMessageContainingAll("first records", "kafka.events.missing=watch_ms");
        deploy("start", "0:1");
        awaitEvents(0, LongStream.rangeClosed(1, 1100));
    }

    @Test
    void aDeployIsRefusedForAFieldThatIsSpeltAnewEvenIfThatMayBeMissing() throws Exception {
        broker.createTopic(topic, 2);
        producer.send(new ProducerRecord<>(topic, event(0, 1).value().replace("watch_ms", "watchMs")))
                .get();

        assertThatThrownBy(this::deploy)
                .hasMessageContaining("[extra, watchMs]")
                .hasMessageNotContaining("missing=watch_ms");
        assertThatThrownBy(() -> deploy("missing", "watch_ms")).hasMessageContaining("watchMs");
        assertThat(client.session().get("viewers", topic + "-0").row()).isNull();
    }

    @Test
    void aFieldThatIsSpeltAnewIsNotAppliedAsItsDefaultEvenIfThatMayBeMissing() throws Exception {
        broker.createTopic(topic, 1);
        deploy("missing", "watch_ms");
        send(0, 1, 2);
        producer.send(new ProducerRecord<>(topic, event(0, 9).value().replace("watch_ms", "watchMs")))
                .get();
        send(0, 3, 3);

        awaitProblem("offset 2: the record seems misnamed");
        assertThat(client.status().join().healthy()).isFalse();
        awaitEvents(0, LongStream.rangeClosed(1, 3));
        assertThat(deadLetters())
                .singleElement()
                .matches(letter -> letter.getString("cause").contains("watchMs"));
        soon().untilAsserted(() -> assertThat(metrics())
                .contains("tidetable_kafka_unread_field{field=\"watchMs\",source=\"events\",topic=\"" + topic
                        + "\"} 1.0"));
    }

    @Test
    void aFieldThatIsRenamedIsNotAppliedAsItsDefaultAndIsNamedInStatusAndMetrics() throws Exception {
        broker.createTopic(topic, 1);
        deploy();
        send(0, 1, 3);
        producer.send(new ProducerRecord<>(topic, event(0, 3).value().replace("watch_ms", "watched")))
                .get();
        awaitProblem("offset 3: the record seems misnamed: it lacks the fields [watch_ms]");
        assertThat(client.status().join().healthy()).isFalse();
        awaitEvents(0, LongStream.rangeClosed(1, 3));

        deploy("missing", "watch_ms");
        producer.send(new ProducerRecord<>(topic, event(0, 3).value().replace("watch_ms", "watched")))
                .get();
        awaitEvents(0, LongStream.rangeClosed(0, 3));
        awaitProblem("offset 3: the record seems misnamed");
        Run.on(cluster, "dead-letters", "resend", "--out-of-order");
        awaitEvents(0, LongStream.of(0, 0, 1, 2, 3));
        soon().until(() -> client.status().join().healthy());
        soon().untilAsserted(() -> assertThat(metrics())
                .contains(
                        "tidetable_kafka_unread_field{field=\"watched\",source=\"events\",topic=\"" + topic + "\"} 1.0",
                        "tidetable_kafka_absent_field{field=\"watch_ms\",source=\"events\",topic=\"" + topic
                                + "\"} 1.0"));
    }

    @Test
    void aRecordWithANewNameWaitsAsALetterThatANewReaderReportsUntilADeployHasNamedItsField() throws Exception {
        broker.createTopic(topic, 2);
        deploy();
        send(1, 1, 2);
        producer.send(new ProducerRecord<>(topic, 1, null, event(1, 3).value().replace("watch_ms", "watched")))
                .get();
        send(1, 4, 4);
        awaitEvents(1, LongStream.of(1, 2, 4));
        awaitProblem("partition 1, offset 2: the record seems misnamed");
        stopReading();
        send(1, 5, 5);
        assertThatThrownBy(this::deploy).hasMessageContaining("--renamed events.NAME=FIELD");
        client.admin()
                .deploy(Deployment.ofParameters(List.of())
                        .dropping(List.of(Duty.parse("renamed:events.watched=watch_ms"))));
        deploy();
        producer.send(new ProducerRecord<>(topic, 1, null, event(1, 6).value().replace("watch_ms", "watched")))
                .get();
        awaitEvents(1, LongStream.of(1, 2, 4, 5, 6));
        awaitProblem("partition 1, offset 2: the record seems misnamed");

        Run.on(cluster, "dead-letters", "resend", "--stage", "(decode)", "--out-of-order");
        soon().until(() -> client.status().join().healthy());
        assertThat(client.session().get("viewers", topic + "-1").row())
                .isNotNull()
                .matches(row -> row.getLong("views") == 6 && row.getLong("watch_ms") == 21);
    }

    @Test
    void aLetterThatAResendFindsMisnamedIsReportedToo() throws Exception {
        broker.createTopic(topic, 1);
        deploy("envelope", "payload");
        producer.send(new ProducerRecord<>(topic, event(0, 1).value().replace("watch_ms", "seen_for")))
                .get();
        soon().until(() -> deadLetters().size() == 1);
        stopReading();
        send(0, 2, 1100); // So many that the deploy does not try the first record.
        deploy();
        awaitEvents(0, LongStream.rangeClosed(2, 1100));
        assertThat(deadLetters()).noneMatch(letter -> letter.getString("cause").contains("misnamed"));

        Run.on(cluster, "dead-letters", "resend", "--out-of-order").json();

        awaitProblem("offset 0: the record seems misnamed");
    }

    @Test
    void byDefaultNoUnmarkedReadLacksATopicsHistory() throws Exception {
        int records = 20;
        broker.createTopic(topic, 1);
        for (int number = 1; number <= records; number++) send(0, number, number);
        // Each fetch takes 300 ms, and brings one record.
        deploy("max.partition.fetch.bytes", "1", "fetch.min.bytes", "1000000", "fetch.max.wait.ms", "300");
        Thread.sleep(NOTICE);

        ReadResult unmarked = soon().until(() -> client.session().get("viewers", topic + "-0"), read -> !read.stale());
        assertThat(unmarked.row()).isNotNull().matches(row -> row.getLong("views") == records);
    }

    @Test
    void aDeployIsRefusedForWhatTheBrokersLackButNotForTheirSilence() throws Exception {
        broker.createTopic(topic, 1);
        int version = client.admin().job().version();
        assertThatThrownBy(() -> deploy("topic", "mistyped")).hasMessageContaining("no topic 'mistyped'");
        assertThatThrownBy(() -> deploy("start", "0:7")).hasMessageContaining("which ends at 0");
        assertThatThrownBy(() -> deploy("start", "1:0")).hasMessageContaining("which the topic lacks");
        assertThatThrownBy(() -> deploy("start", Instant.now().plusSeconds(3600).toString()))
                .hasMessageContaining("has yet to come");
        assertThat(client.admin().job().version()).isEqualTo(version);

        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            deploy("bootstrap.servers", "127.0.0.1:" + silent.getLocalPort());
            assertThat(client.admin().job().openStarts())
                    .singleElement()
                    .asString()
                    .contains("still open");
            awaitProblem("no broker answers");
            soon().untilAsserted(() -> assertThat(metrics())
                    .filteredOn(line -> line.contains("lag_offsets"))
                    .isNotEmpty()
                    .allMatch(line -> line.endsWith("NaN")));
            stopReading();
        }
    }
}
