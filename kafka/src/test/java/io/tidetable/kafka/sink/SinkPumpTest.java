package io.tidetable.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.kafka.common.SinkSettings;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.catalog.Predecessor;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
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
    private static final SinkSettings SETTINGS =
            new SinkSettings("out", "out", "", "", Map.of("bootstrap.servers", "127.0.0.1:1"));

    private static final OutputCursor OF_A_RESTORE =
            OutputCursor.afterRestored().movedTo(-1, 0, 0, new long[Outputs.SHARDS]);

    private static final long AFTER_BACKUP = 1_000_000_000;

    private final FakeLog log = new FakeLog();
    private final PageSize pageSize = new PageSize();
    private final List<String> letters = new ArrayList<>();
    private final Map<String, OutputRecord> recordsOfLetters = new HashMap<>();
    private Optional<RecordPlace> newestLetter = Optional.empty();
    private boolean refusing = true;
    private boolean lettersFail;
    private boolean letterAnswersAreLost;
    private String topicId = "first";

    /** The epochs in which the next letters commit. Any others commit after every backup. */
    private final Queue<Long> letterEpochs = new ArrayDeque<>();

    private long letterEpoch = AFTER_BACKUP;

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
    void aRefusedRecordBecomesADeadLetterAloneAndThoseBehindItAreWritten() {
        String many = "c".repeat(3 * PageSize.FIRST);
        log.add("a", "X", "b", many, "X", "d");

        run(pump(log.inheritance().oldest().orElseThrow()));

        assertThat(written()).isEqualTo("ab" + many + "d");
        assertThat(letters)
                .containsExactly(
                        "X: topic out (id first) refused a record of epoch 2 (place 1s%dn1 at 2000ms): too large"
                                .formatted(shardOfX()),
                        "X: topic out (id first) refused a record of epoch 5 (place 1s%dn2 at 5000ms): too large"
                                .formatted(shardOfX()));
        assertThat(committed().missedRecords()).isEqualTo(2);
    }

    @Test
    void aBurstBehindARefusedRecordIsWritten() {
        String burst = "b".repeat(100_000);
        log.add("X", burst, "c");
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());

        do pump.step();
        while (committed().cursor().cluster() != 0);

        assertThat(committed().missedRecords()).isOne();
        assertThat(written().equals(burst + "c")).isTrue();
    }

    @Test
    void aRefusedRecordKeepsItsPlaceUntilItsLetterIsStoredAlsoForAnotherWriter() {
        log.add("a", "b", "X", "c");
        lettersFail = true;
        assertThatThrownBy(() -> run(pump(log.inheritance().oldest().orElseThrow())))
                .hasMessage("no quorum");
        log.expireThrough(2);
        refusing = false;

        run(pump(committed().cursor()));

        assertThat(written()).isEqualTo("abXc");
        assertThat(committed().missedRecords()).isZero();
    }

    @Test
    void aRecordWhoseLetterIsAheadOfTheCursorIsNotWrittenByTheNextWriterThoughItsTwinIs() {
        stopBehindALetter();

        assertOnlyTheResendWritesIt(pump(committed()));
    }

    @Test
    void norByTheWriterThatGotNoAnswerToItsLetter() {
        assertOnlyTheResendWritesIt(stopBehindALetter());
    }

    @Test
    void norInARestoredClusterWhichHasTheLetterButNotItsStream() {
        stopBehindALetter();
        newestLetter = Optional.empty();

        assertOnlyTheResendWritesIt(pump(committed()));
    }

    @Test
    void norIfTheLetterIsOfAReleaseThatNamedNoPlace() {
        stopBehindALetterWithoutPlace();

        assertOnlyTheResendWritesIt(pump(committed()));
    }

    @Test
    void expectedToFailNorIfSuchALetterIsRestored() {
        stopBehindALetterWithoutPlace();
        newestLetter = Optional.empty();

        assertThatThrownBy(() -> assertOnlyTheResendWritesIt(pump(committed())))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("aXXb");
    }

    @Test
    void butItIsWrittenIfAnOperatorHasDeletedThatLetter() {
        stopBehindALetter();
        letters.clear();

        run(pump(committed()));

        assertThat(written()).isEqualTo("aXXb");
    }

    @Test
    void aResendWaitsUntilTheCursorHasPassedThatRecord() {
        stopBehindALetter();
        SinkPump next = pump(committed());
        assertThat(next.hasPassedItsLetters()).isFalse();

        next.step();

        assertThat(next.hasPassedItsLetters()).isTrue();
    }

    /** The first of two equal records has its letter, the cursor is before it, and the limit has been raised since. */
    private SinkPump stopBehindALetter() {
        log.add("a", "XX", "b");
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        letterAnswersAreLost = true;
        assertThatThrownBy(() -> run(pump)).hasMessage("no answer");
        letterAnswersAreLost = false;
        refusing = false;
        return pump;
    }

    private void stopBehindALetterWithoutPlace() {
        stopBehindALetter();
        String released = "X: topic out refused a record of epoch 2: too large";
        recordsOfLetters.put(released, recordsOfLetters.get(letters.set(0, released)));
    }

    private void assertOnlyTheResendWritesIt(SinkPump pump) {
        run(pump);
        assertThat(written()).isEqualTo("aXb");
        assertThat(letters).hasSize(1);
        assertThat(committed().missedRecords()).isOne();

        resend(pump, letters.getFirst());
        assertThat(written()).isEqualTo("aXbX");
        assertThat(committed().missedRecords()).isZero();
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
        SinkPump old = pump(log.inheritance().oldest().orElseThrow());
        for (int page = 0; page < 2; page++) old.step();
        assertThat(written()).as("the old sink stops inside an epoch").hasSize(3);

        Optional<SinkProgress> left = Optional.of(committed());
        OutputCursor at = log.inheritance()
                .handedOver("out", (each, _) -> left.filter(_ -> each.equals(first)))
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
    void aRestoredSinkFindsTheRefusedRecordsWhoseLettersItsBackupLacks() {
        log.add("aXX", "b", "Xc");
        run(pump(log.inheritance().oldest().orElseThrow()));
        OutputRecord first = refusedSinceBackup(log).getFirst();

        assertThat(refusedSinceBackup(log))
                .map(each -> each.key() + each.epoch())
                .containsExactly("X1", "X1", "X3");
        assertThat(refusedSinceBackup(log, letter(letters.getFirst())))
                .map(OutputRecord::epoch)
                .containsExactly(1L, 3L);

        var earlier = new FakeLog();
        earlier.add("aXX", "b");
        assertThat(refusedSinceBackup(earlier)).hasSize(2);
        earlier.expireThrough(1);
        assertThat(refusedSinceBackup(earlier)).isEmpty();

        refusing = false;
        pump(committed()).resend(letters.getFirst(), first);
        assertThat(refusedSinceBackup(log)).map(OutputRecord::epoch).containsExactly(1L, 3L);
    }

    @Test
    void aLetterThatWasDeletedBeforeTheBackupIsNotMadeAgain() {
        long backupEpoch = log.add("X", "X", "X").epoch();
        letterEpochs.addAll(List.of(backupEpoch - 1, backupEpoch, backupEpoch + 1));
        run(pump(log.inheritance().oldest().orElseThrow()));

        assertThat(refusedSinceBackup(log)).map(OutputRecord::epoch).containsExactly(3L);
    }

    @Test
    void ofTwoEqualRecordsTheOneRefusedAfterTheBackupGetsOneLetterWhateverBecameOfTheOthers() {
        letterEpochs.add(log.add("XX").epoch());
        run(pump(log.inheritance().oldest().orElseThrow()));
        SinkResends.Letter older = letter(letters.getFirst());
        var made = new SinkResends.Letter("", 0, Inheritance.SENT_AFTER_BACKUP, older.record());

        assertThat(refusedSinceBackup(log)).hasSize(1);
        assertThat(refusedSinceBackup(log, older)).hasSize(1);
        assertThat(refusedSinceBackup(log, made)).as("for the next writer").isEmpty();
        assertThat(refusedSinceBackup(log, older, made)).isEmpty();

        refusing = false;
        resend(pump(committed()), letters.getLast());
        assertThat(refusedSinceBackup(log)).isEmpty();
    }

    @Test
    void expectedToFailALetterThatWasResentAfterTheBackupIsNotWrittenAgain() {
        letterEpochs.add(log.add("X").epoch());
        SinkPump first = pump(log.inheritance().oldest().orElseThrow());
        first.step();
        String backedUp = letters.getFirst();
        refusing = false;
        resend(first, backedUp);

        letters.add(backedUp);
        Optional<SinkProgress> left = Optional.of(committed());
        SinkPump restored =
                pump(log.inheritance().handedOver("out", (_, _) -> left).orElseThrow());
        run(restored);
        resendAll(restored);

        assertThatThrownBy(() -> assertThat(written()).isEqualTo("X"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("XX");
    }

    @Test
    void expectedToFailALetterThatNamesNoTopicIdIsNotWrittenToARemadeTopicThatHasItsRecord() {
        log.add("X", "X");
        OutputCursor oldest = log.inheritance().oldest().orElseThrow();
        run(pump(oldest));
        for (int i = 0; i < letters.size(); i++) {
            String released = letters.get(i).replaceAll(" \\(.*?\\)", "");
            recordsOfLetters.put(released, recordsOfLetters.get(letters.set(i, released)));
        }

        topicId = "remade";
        refusing = false;
        SinkPump remade = pump(oldest);
        run(remade);
        resendAll(remade);

        assertThatThrownBy(() -> assertThat(written()).isEqualTo("XX"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("XXX");
    }

    /** As {@link SinkResends} does. */
    private void resendAll(SinkPump pump) {
        for (String letter : List.copyOf(letters))
            if (pump.ownRefusals().test(letter.substring("X: ".length()))) resend(pump, letter);
    }

    private void resend(SinkPump pump, String letter) {
        pump.resend(letter, Objects.requireNonNull(recordsOfLetters.get(letter)));
    }

    @Test
    void expectedToFailItFindsAnyNumberOfThem() {
        int count = SinkProgress.MAX_REFUSED + 1;
        log.add("X".repeat(count));
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        while (letters.size() < count) pump.step();

        assertThat(committed().toHandedOverOffset().metadata()).hasSizeLessThan(4096);
        assertThatThrownBy(() -> assertThat(refusedSinceBackup(log)).hasSize(count))
                .isInstanceOf(AssertionError.class);
    }

    private List<OutputRecord> refusedSinceBackup(FakeLog backup, SinkResends.Letter... itsLetters) {
        // The pump has gone on to a later cluster's records, where the sink that was backed up stays in its own.
        var left = new SinkProgress(
                backup.inheritance().oldest().orElseThrow(),
                0,
                false,
                0,
                "",
                committed().refused());
        return backup
                .inheritance()
                .refusedSinceBackup("out", (_, _) -> Optional.of(left), () -> List.of(itsLetters))
                .stream()
                .map(alone -> alone.records().getFirst())
                .toList();
    }

    @Test
    void inheritedRecordsThatExpireUnwrittenAreMissed() {
        log.add("ab", "c");
        log.expireThrough(2);
        run(pump(log.inheritance().oldest().orElseThrow()));
        assertThat(committed().missedRecords()).isEqualTo(3);
    }

    @Test
    void aSecondRestoreOfOneBackupFindsWhatTheFirstHasWritten() {
        log.add("ab", "c");
        run(pump(log.inheritance().oldest().orElseThrow()));
        OutputCursor second =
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
                    .map(OutputCursor::fromEpoch)
                    .hasValue(topic.equals("renamed") ? 2L : 1L);
    }

    @Test
    void aSecondRestoreSeesThatTheFirstHasWrittenRecordsOfItsOwn() {
        log.add("ab", "c");
        run(pump(log.inheritance().oldest().orElseThrow()));
        assertThat(log.inheritance().wentPastBackup("out", (_, _) -> committed("old")))
                .isFalse();
        assertThat(transactions().leaveBackup(OF_A_RESTORE)).isTrue();
        assertThat(log.inheritance().wentPastBackup("out", (_, _) -> committed("old")))
                .isTrue();
    }

    @Test
    void aLetterIsOnlyForTheTopicThatRefusedIt() {
        log.add("X");
        SinkPump pump = pump(log.inheritance().oldest().orElseThrow());
        run(pump);
        String cause = letters.getFirst().substring("X: ".length());
        assertThat(pump.ownRefusals().test(cause)).isTrue();
        assertThat(pump.ownRefusals().test(cause.replace("topic out", "topic outer")))
                .isFalse();

        topicId = "remade";
        assertThat(pump.ownRefusals().test(cause)).isFalse();
        assertThat(pump.ownRefusals().test("topic out refused a record of epoch 2: too large"))
                .as("a letter of 0.7.0")
                .isTrue();
    }

    @Test
    void aLetterStaysWhileItsRecordIsRefusedAndGoesOnceThatIsWrittenThoughTheWriterFails() {
        log.add("X");
        OutputCursor oldest = log.inheritance().oldest().orElseThrow();
        OutputRecord record = log.inheritance().read(oldest, 100).records().getFirst();
        SinkPump pump = pump(oldest);
        run(pump);
        pump.resend(letters.getFirst(), record);
        assertThat(letters).hasSize(1);

        refusing = false;
        lettersFail = true;
        assertThatThrownBy(() -> pump.resend(letters.getFirst(), record)).hasMessage("no quorum");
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
                    .map(OutputCursor::cluster)
                    .hasValue((restoredFrom == 0 ? first : spare).cluster());
        }
    }

    @Test
    void aCoordinatorThatAnswersWhileTheCursorIsPendingIsNotBelieved() {
        var transactions = new SinkTransactions(SETTINGS, producer, group("id"), Optional.empty());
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

    private static ConsumerGroupMetadata group(String id) {
        var bytes = new ByteArrayDeserializer();
        try (var consumer = new KafkaConsumer<>(SETTINGS.consumerConfig(id), bytes, bytes)) {
            return consumer.groupMetadata();
        }
    }

    private SinkPump pump(OutputCursor from) {
        return pump(SinkProgress.at(from, 0));
    }

    private SinkTransactions transactions() {
        var old = new SinkTransactions.PredecessorGroup(group("old"), 0, OF_A_RESTORE);
        return new SinkTransactions(SETTINGS, producer, group("id"), Optional.of(old));
    }

    private SinkPump pump(SinkProgress from) {
        return new SinkPump(
                transactions(),
                () -> topicId,
                from,
                log,
                pageSize,
                new SinkBacklog("out", new SimpleMeterRegistry()),
                new SinkPump.Refusals() {
                    @Override
                    public void keep(OutputPage alone, String id, String cause) {
                        if (lettersFail) throw new IllegalStateException("no quorum");
                        String letter = alone.records().getFirst().key() + ": " + cause;
                        if (recordsOfLetters.put(letter, alone.records().getFirst()) == null) letters.add(letter);
                        newestLetter = Optional.of(RecordPlace.of(alone).getFirst());
                        letterEpoch = Objects.requireNonNullElse(letterEpochs.poll(), AFTER_BACKUP);
                        if (letterAnswersAreLost) throw new IllegalStateException("no answer");
                    }

                    @Override
                    public long epoch() {
                        return letterEpoch;
                    }

                    @Override
                    public void delete(String letter) {
                        if (lettersFail) throw new IllegalStateException("no quorum");
                        letters.remove(letter);
                    }
                },
                new EarlierLetters(letters.stream().map(this::letter).toList(), newestLetter));
    }

    private SinkResends.Letter letter(String text) {
        return new SinkResends.Letter(
                text, 0, text, RefusedRecord.of(Objects.requireNonNull(recordsOfLetters.get(text))));
    }

    private static int shardOfX() {
        var alone = new FakeLog();
        alone.add("X");
        return alone.inheritance()
                .read(alone.inheritance().oldest().orElseThrow(), 1)
                .records()
                .getFirst()
                .shard();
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
