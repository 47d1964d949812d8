package io.tidetable.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.Predecessor;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SinkPumpTest {
    private static final OutputCursor OF_A_RESTORE =
            OutputCursor.afterRestored().movedTo(-1, 0, 0, new long[Outputs.SHARDS]);

    private final FakeLog log = new FakeLog();
    private final PageSize pageSize = new PageSize();

    /** The keys of stored dead letters. */
    private final Map<RecordPlace, String> letters = new HashMap<>();

    private String skip = "";
    private boolean refusing = true;
    private boolean lettersFail;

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
    void aSinkWaitsAtARefusedRecordAndWritesAllInOrderOnceTheLimitIsRaised() {
        String many = "c".repeat(3 * PageSize.FIRST);
        log.add("a", "X", "b", many, "X", "d");
        SinkPump pump = pump(oldest());

        String advice = runUntilRefused(pump);
        assertThat(advice).contains("of epoch 2", "too large", "kafka.output-out.skip=");
        assertThat(runUntilRefused(pump)).isEqualTo(advice);
        assertThat(runUntilRefused(pump(committed()))).isEqualTo(advice);
        assertThat(written()).isEqualTo("a");

        refusing = false;
        run(pump);
        assertThat(written()).isEqualTo("aXb" + many + "Xd");
        assertThat(committed().hasMissed()).isFalse();
    }

    @Test
    void aSkipGivesUpOneRecordAndNotItsTwin() {
        String burst = "b".repeat(100_000);
        log.add("a", "XX", burst, "c");
        skipAsAdvised(pump(oldest()));
        String first = skip;

        skipAsAdvised(pump(committed()));
        assertThat(skip).isNotEqualTo(first);
        assertThat(written()).isEqualTo("a");

        SinkPump pump = pump(committed());
        do pump.step();
        while (committed().cursor().cluster() != 0);
        assertThat(committed().missedRecords()).isEqualTo(2);
        assertThat(written().equals("a" + burst + "c")).isTrue();
    }

    @Test
    void aRecordThatKafkaTakesIsWrittenThoughASkipNamesIt() {
        log.add("a", "X", "b");
        skipAsAdvised(pump(oldest()));
        refusing = false;

        run(pump(committed()));

        assertThat(written()).isEqualTo("aXb");
    }

    @Test
    void aRestoredSinkWritesAnyNumberOfRecordsThatWereRefusedAfterTheBackupHoweverOftenItIsRestored() {
        String refused = "X".repeat(101);
        log.add("a", refused);
        runUntilRefused(pump(oldest()));
        Optional<SinkProgress> left = Optional.of(committed());
        runUntilRefused(pump(log.inheritance().handedOver("out", (_, _) -> left).orElseThrow()));

        refusing = false;
        run(pump(log.inheritance().handedOver("out", (_, _) -> committed("old")).orElseThrow()));

        assertThat(written()).isEqualTo("a" + refused);
    }

    @Test
    void everyRestoreLearnsThatAStoredCursorHasPassedRefusedRecords() {
        log.add("a", "b");
        var stored = new OffsetAndMetadata(0, oldest() + " 101 !1:9f@7 !2:a0@8");
        SinkProgress first = log.inheritance()
                .handedOver("out", (_, _) -> SinkProgress.parse(stored))
                .orElseThrow();
        assertThat(first.missedRecords()).isEqualTo(101);

        run(pump(first));
        assertThat(log.inheritance().handedOver("out", (_, _) -> committed("old")))
                .map(SinkProgress::missedRecords)
                .hasValue(101L);
        assertThat(SinkProgress.parse(new OffsetAndMetadata(0, "handed over: " + oldest() + " 0")))
                .as("a handover that has not kept the count")
                .map(SinkProgress::hasMissed)
                .hasValue(true);
    }

    @Test
    void aStoredLetterThatIsAheadOfTheCursorGoesWhenItsRecordIsWrittenThoughTheWriterFails() {
        log.add("a", "XX", "b");
        letters.put(RecordPlace.of(log.inheritance().read(oldest(), 100)).get(1), "letter");
        SinkPump pump = pump(oldest());
        runUntilRefused(pump);
        assertThat(letters).hasSize(1);
        assertThat(pump.hasCaughtUp()).as("a resend waits").isFalse();

        refusing = false;
        lettersFail = true;
        assertThatThrownBy(() -> run(pump)).hasMessage("no quorum");
        lettersFail = false;
        SinkPump next = pump(committed());
        run(next);

        assertThat(written()).isEqualTo("aXXb");
        assertThat(letters).isEmpty();
        assertThat(next.hasCaughtUp()).isTrue();
    }

    @Test
    void aCursorIsPastTheBackupOnceItHasPassedARecordThatTheBackupLacks() {
        log.add("ab", "c");
        OutputCursor end = log.inheritance()
                .read(log.inheritance().oldest().orElseThrow(), 100)
                .next();
        var later = new FakeLog();
        later.add("ab", "c", "a");
        OutputCursor past = later.inheritance().read(end, 100).next();

        assertThat(log.inheritance().isPastBackup(end)).isFalse();
        assertThat(log.inheritance().isPastBackup(past)).isTrue();
    }

    @Test
    void aRestoredSinkGoesOnWhereTheLastThatWroteStoppedThoughItsWritersChange() {
        Predecessor first = log.add("ab", "cdefgh", "ij");
        log.add("kl", "m");
        pageSize.onFailed();
        SinkPump old = pump(oldest());
        for (int page = 0; page < 2; page++) old.step();
        assertThat(written()).as("the old sink stops inside an epoch").hasSize(3);

        Optional<SinkProgress> left = Optional.of(committed());
        OutputCursor at = log.inheritance()
                .handedOver("out", (each, _) -> left.filter(_ -> each.equals(first)))
                .map(SinkProgress::cursor)
                .orElseThrow();
        for (; at.cluster() != 0; at = committed().cursor()) {
            pageSize.onFailed();
            pump(at).step();
        }
        assertThat(written()).matches("[ab]{2}[c-h]{6}[ij]{2}[kl]{2}m");
        assertThat(written().chars()).doesNotHaveDuplicates();
        assertThat(committed().missedRecords()).isZero();
    }

    @Test
    void inheritedRecordsThatExpireUnwrittenAreMissed() {
        log.add("ab", "c");
        log.expireThrough(2);
        run(pump(oldest()));
        assertThat(committed().missedRecords()).isEqualTo(3);
    }

    @Test
    void aSecondRestoreOfOneBackupFindsWhatTheFirstHasWritten() {
        log.add("ab", "c");
        run(pump(oldest()));
        SinkProgress second =
                log.inheritance().handedOver("out", (_, _) -> committed("old")).orElseThrow();
        run(pump(second));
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
                    .map(progress -> progress.cursor().fromEpoch())
                    .hasValue(topic.equals("renamed") ? 2L : 1L);
    }

    @Test
    void aSecondRestoreSeesThatTheFirstHasWrittenRecordsOfItsOwn() {
        log.add("ab", "c");
        run(pump(oldest()));
        assertThat(log.inheritance().wentPastBackup("out", (_, _) -> committed("old")))
                .isFalse();
        assertThat(transactions().leaveBackup(SinkProgress.at(OF_A_RESTORE, 0))).isTrue();
        assertThat(log.inheritance().wentPastBackup("out", (_, _) -> committed("old")))
                .isTrue();
    }

    @Test
    void aLetterStaysWhileItsRecordIsRefusedAndGoesOnceThatIsWrittenThoughTheWriterFails() {
        log.add("X");
        OutputPage alone = log.inheritance().read(oldest(), 100);
        OutputRecord record = alone.records().getFirst();
        letters.put(RecordPlace.of(alone).getFirst(), "letter");
        SinkPump pump = pump(SinkProgress.at(alone.next(), 0).withOneMissed());
        run(pump);
        pump.resend("letter", record);
        assertThat(letters).hasSize(1);

        refusing = false;
        lettersFail = true;
        assertThatThrownBy(() -> pump.resend("letter", record)).hasMessage("no quorum");
        lettersFail = false;
        run(pump(committed()));
        assertThat(written()).isEqualTo("X");
        assertThat(letters).isEmpty();
        assertThat(committed().missedRecords()).isZero();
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
                    .map(progress -> progress.cursor().cluster())
                    .hasValue((restoredFrom == 0 ? first : spare).cluster());
        }
    }

    @Test
    void aCoordinatorThatAnswersWhileTheCursorIsPendingIsNotBelieved() {
        var transactions = new SinkTransactions(settings(), producer, group("id"), Optional.empty());
        try (var deposed = new MockConsumer<>("none");
                var real = new MockConsumer<>("none") {
                    @Override
                    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
                            Set<TopicPartition> partitions, Duration timeout) {
                        if (producer.transactionInFlight()) throw new TimeoutException("unstable");
                        return Map.of();
                    }
                }) {
            assertThatThrownBy(() -> transactions.requireRealCoordinator(deposed))
                    .hasMessageContaining("cut off");
            transactions.requireRealCoordinator(real);
        }
        assertThat(committed("id")).isEmpty();
    }

    private ConsumerGroupMetadata group(String id) {
        var bytes = new ByteArrayDeserializer();
        try (var consumer = new KafkaConsumer<>(settings().consumerConfig(id), bytes, bytes)) {
            return consumer.groupMetadata();
        }
    }

    private SinkPump pump(OutputCursor from) {
        return pump(SinkProgress.at(from, 0));
    }

    private SinkTransactions transactions() {
        var old = new SinkTransactions.PredecessorGroup(group("old"), 0, OF_A_RESTORE);
        return new SinkTransactions(settings(), producer, group("id"), Optional.of(old));
    }

    private SinkPump pump(SinkProgress from) {
        var stored = new SinkPump.Letters(Map.copyOf(letters), letter -> {
            if (lettersFail) throw new IllegalStateException("no quorum");
            letters.values().remove(letter);
        });
        return new SinkPump(
                transactions(), from, log, pageSize, new SinkBacklog("out", new SimpleMeterRegistry()), stored);
    }

    private SinkSettings settings() {
        return new SinkSettings("out", "out", "", skip, "", Map.of("bootstrap.servers", "127.0.0.1:1"));
    }

    private OutputCursor oldest() {
        return log.inheritance().oldest().orElseThrow();
    }

    private void skipAsAdvised(SinkPump pump) {
        String advice = runUntilRefused(pump);
        skip = advice.substring(advice.lastIndexOf('=') + 1);
    }

    private static String runUntilRefused(SinkPump pump) {
        return String.valueOf(assertThatExceptionOfType(SinkPump.RecordRefused.class)
                .isThrownBy(() -> run(pump))
                .actual()
                .getMessage());
    }

    /** More steps than any test needs. */
    private static void run(SinkPump pump) {
        for (int step = 0; step < 50; step++) pump.step();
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
