package io.tidetable.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidetable.client.OutputCursor;
import io.tidetable.wire.Predecessor;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SinkPumpTest {
    private static final SinkSettings SETTINGS =
            new SinkSettings("out", "out", "", Map.of("bootstrap.servers", "127.0.0.1:1"));

    @TempDir
    Path folder;

    private final FakeLog log = new FakeLog();
    private final PageSize pageSize = new PageSize();
    private boolean refusing = true;

    /** Refuses each record whose key is X. */
    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public synchronized Future<RecordMetadata> send(
                        ProducerRecord<byte[], byte[]> record, Callback callback) {
                    if (!refusing || record.key()[0] != 'X') return super.send(record, callback);
                    var refusal = new RecordTooLargeException("too large");
                    callback.onCompletion(null, refusal);
                    throw new KafkaException(refusal);
                }
            };

    @BeforeEach
    void begin() {
        producer.initTransactions();
    }

    @Test
    void aRefusedRecordIsWaitedForUntilItIsDroppedAndThenLeftOutAlone() {
        String many = "c".repeat(3 * PageSize.FIRST);
        log.add("a", "X", "b", many, "X", "d");
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        assertThat(run(pump)).get().asString().contains("epoch 2", "too large");
        log.expireThrough(1);
        assertThat(run(pump)).isPresent();
        assertThat(written()).isEqualTo("a");

        log.expireThrough(4);
        assertThat(run(pump)).get().asString().contains("epoch 5");
        log.expireThrough(6);
        assertThat(run(pump)).isEmpty();
        assertThat(written()).isEqualTo("ab" + many + "d");
        assertThat(committed().missedRecords()).isEqualTo(2);
    }

    @Test
    void aBurstBehindARefusedRecordIsWrittenThoughItOutgrowsTheHeapThatASinkMayTake() {
        String burst = "b".repeat(500_000);
        log.add("X", burst, "c");
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        assertThat(run(pump)).isPresent();
        log.expireThrough(3);
        do assertThat(pump.step()).isEmpty();
        while (committed().cursor().cluster() != 0);
        assertThat(committed().missedRecords()).isOne();
        assertThat(written().equals(burst + "c")).isTrue();
    }

    @Test
    void aRefusedRecordThatIsTakenAtLastKeepsItsPlaceAlsoForAnotherWriter() {
        log.add("a", "b", "X", "c");
        assertThat(run(pump(log.inheritance().oldest().orElseThrow()))).isPresent();
        log.expireThrough(2);
        refusing = false;
        assertThat(run(pump(committed().cursor()))).isEmpty();
        assertThat(written()).isEqualTo("abXc");
        assertThat(committed().missedRecords()).isZero();
    }

    @Test
    void aRestoredSinkGoesOnWhereTheLastThatWroteStoppedThoughItsWritersChange() {
        Predecessor first = log.add("ab", "cdefgh", "ij");
        log.add("kl", "m");
        pageSize.onFailed();
        SinkPump old = pump(log.inheritance().oldest().orElseThrow());
        for (int page = 0; page < 2; page++) assertThat(old.step()).isEmpty();
        assertThat(written()).as("the old sink stops inside an epoch").hasSize(3);

        Optional<SinkProgress> left = Optional.of(committed());
        OutputCursor at = log.inheritance()
                .handedOver("out", (each, _) -> left.filter(_ -> each.equals(first)))
                .orElseThrow();
        for (; at.cluster() != 0; at = committed().cursor()) {
            pageSize.onFailed();
            assertThat(pump(at).step()).isEmpty();
        }
        assertThat(written()).matches("[ab]{2}[c-h]{6}[ij]{2}[kl]{2}m");
        assertThat(written().chars()).doesNotHaveDuplicates();
        assertThat(committed().missedRecords()).isZero();
    }

    @Test
    void inheritedRecordsThatExpireUnwrittenAreMissed() {
        log.add("ab", "c");
        log.expireThrough(2);
        assertThat(run(pump(log.inheritance().oldest().orElseThrow()))).isEmpty();
        assertThat(committed().missedRecords()).isEqualTo(3);
    }

    @Test
    void whatWasHeldDuringARefusalIsWrittenInFewTransactions() {
        log.add(("X" + "b".repeat(40)).split(""));
        log.limitPages(1);
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        assertThat(run(pump)).isPresent();
        refusing = false;
        for (int step = 0; step < 2; step++) assertThat(pump.step()).isEmpty();
        assertThat(written()).hasSize(41);
    }

    @Test
    void aSecondRestoreOfOneBackupFindsWhatTheFirstHasWritten() {
        log.add("ab", "c");
        assertThat(run(pump(log.inheritance().oldest().orElseThrow()))).isEmpty();
        OutputCursor second =
                log.inheritance().handedOver("out", (_, _) -> committed("old")).orElseThrow();
        assertThat(run(pump(second))).isEmpty();
        assertThat(written()).hasSize(3);
    }

    @Test
    void soDoesOneIntoTheNewTopicThatTheFirstWroteTo() {
        log.add("ab", "c");
        Map<String, SinkProgress> byTopic = Map.of(
                "out",
                SinkProgress.at(OutputCursor.fromEpoch(1), 0),
                "renamed",
                SinkProgress.at(OutputCursor.fromEpoch(2), 0));
        for (String topic : List.of("renamed", "unused"))
            assertThat(log.inheritance().handedOver(topic, (_, asked) -> Optional.ofNullable(byTopic.get(asked))))
                    .map(OutputCursor::fromEpoch)
                    .hasValue(topic.equals("renamed") ? 2L : 1L);
    }

    @Test
    void aCursorThatASpareSavedBeforeItsRestoreIsPassedOver() {
        Predecessor first = log.add("a", "b");
        Predecessor spare = log.add("c");
        for (long restoredFrom : List.of(0L, first.cluster())) {
            var saved = SinkProgress.parse(
                    SinkProgress.at(OutputCursor.fromEpoch(1), restoredFrom).toOffset());
            Optional<SinkProgress> original = Optional.of(SinkProgress.at(OutputCursor.fromEpoch(2), 0));
            assertThat(log.inheritance().handedOver("out", (each, _) -> each.equals(spare) ? saved : original))
                    .map(OutputCursor::cluster)
                    .hasValue((restoredFrom == 0 ? first : spare).cluster());
        }
    }

    private static ConsumerGroupMetadata group(String id) {
        var bytes = new ByteArrayDeserializer();
        try (var consumer = new KafkaConsumer<>(SETTINGS.consumerConfig(id), bytes, bytes)) {
            return consumer.groupMetadata();
        }
    }

    private SinkPump pump(OutputCursor from) {
        var old = new SinkTransactions.PredecessorGroup(group("old"), 0, -1);
        return new SinkPump(
                new SinkTransactions(SETTINGS, producer, group("id"), Optional.of(old)),
                SinkProgress.at(from, 0),
                log,
                pageSize,
                new SinkBacklog("out", new SimpleMeterRegistry()),
                new Spill(folder));
    }

    /** What stops the pump after more steps than any test needs. */
    private static Optional<String> run(SinkPump pump) {
        for (int step = 0; step < 50; step++) pump.step();
        return pump.step();
    }

    private String written() {
        return producer.history().stream()
                .map(record -> new String(record.key(), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
    }

    private SinkProgress committed() {
        return committed("id").orElseThrow();
    }

    private Optional<SinkProgress> committed(String group) {
        return producer.consumerGroupOffsetsHistory().reversed().stream()
                .filter(offsets -> offsets.containsKey(group))
                .findFirst()
                .flatMap(offsets -> SinkProgress.parse(offsets.get(group).get(SinkSettings.bookmark("out"))));
    }
}
