package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.DroppedFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** One partition of a source with the fields id and unit_price. Each step has a new reader, which knows only the stored state. */
class FieldWatchTest {
    private static final String WHOLE = "{'id': 1, 'unit_price': 5, 'extra': 0}";
    private static final String WITHOUT = "{'id': 1, 'extra': 0}";
    private static final String BOTH = "{'id': 1, 'unit_price': 5, 'amount': 5, 'extra': 0}";
    private static final String RENAMED = "{'id': 1, 'amount': 5, 'extra': 0}";
    private static final String CANCELLED = "{'id': 1, 'reason': 'late'}";

    private SourceSettings settings = FieldSampleTest.source(List.of("id", "unit_price"));
    private final List<String> unread = new ArrayList<>();
    private final List<FieldHistory> otherPartitions = new ArrayList<>();
    private FieldHistory history = FieldHistory.NONE;
    private int offset;
    private int deadLetters;

    @Test
    void aFieldThatTheFirstRecordMisnamesIsReportedUntilItIsMissingOnPurpose() {
        assertThat(read(1, RENAMED)).contains("offset 0", "[unit_price]", "amount", "kafka.events.missing=unit_price");
        settings = FieldSampleTest.source(List.of("id", "unit_price"), "missing", "unit_price");
        assertThat(read(0, RENAMED)).isEmpty();
        assertThat(read(2000, RENAMED)).isEmpty();
    }

    @Test
    void aRenameIsReportedFromItsFirstRecordUntilTheJobReadsTheNewName() {
        read(5, WHOLE);
        assertThat(read(1, "[" + RENAMED + "]")).contains("offset 5", "read: [amount]");
        assertThat(read(0, RENAMED)).contains("offset 5");
        settings = FieldSampleTest.source(List.of("id", "unit_price", "amount"));
        assertThat(read(0, RENAMED)).isEmpty();
        assertThat(read(10, RENAMED)).isEmpty();
    }

    @Test
    void soIsThatOfAnOptionalFieldWhoseNamesCameTogetherForAWhile() {
        for (String value : List.of(WHOLE, WITHOUT, WHOLE, BOTH, WITHOUT, BOTH))
            assertThat(read(3, value)).isEmpty();
        assertThat(read(1, RENAMED)).contains("offset 18", "amount");
    }

    @Test
    void ifBothNamesCameFromTheStartItIsReportedOnceTheOldOneStaysAway() {
        read(5, BOTH);
        assertThat(read(FieldHistory.Absence.LONG_RUN, RENAMED)).contains("offset 5", "amount");
    }

    @Test
    void aNewKindOfRecordIsAppliedAndIsOrdinaryOnceTheFieldHasComeAgain() {
        read(5, WHOLE);
        read(100, CANCELLED);
        assertThat(read(1, WHOLE)).isEmpty();
        assertThat(read(1500, CANCELLED)).isEmpty();
        assertThat(deadLetters).isZero();
        assertThat(read(1, RENAMED)).contains("read: [amount]");
    }

    @Test
    void itIsOrdinaryInTheOtherPartitionsToo() {
        for (String value : List.of(WHOLE, CANCELLED, WHOLE)) read(1, value);
        otherPartitions.add(history);
        history = FieldHistory.NONE;
        assertThat(read(1, CANCELLED)).isEmpty();
        assertThat(read(1, RENAMED)).contains("amount");
    }

    @Test
    void optionalFieldsExtraFieldsAndNullsAreOrdinary() {
        assertThat(read(1, WHOLE)).isEmpty();
        assertThat(read(2000, "{'id': 1, 'unit_price': null, 'other': 0}")).isEmpty();
        assertThat(read(2000, "{'id': 1}")).isEmpty();
        assertThat(read(500, WITHOUT)).isEmpty();
        assertThat(deadLetters).isZero();
    }

    @Test
    void anotherSpellingIsNeverApplied() {
        read(1, "{'id': 1}");
        assertThat(read(1, "{'id': 1, 'unitPrice': 5}")).contains("unitPrice");
        read(1, WHOLE);
        read(1, "[" + WHOLE + ", {'id': 1, 'unitPrice': 5}]");
        assertThat(deadLetters).isEqualTo(2);
    }

    @Test
    void theHistoryOfAWideSourceFitsIntoAStreamsState() {
        settings = FieldSampleTest.source(
                IntStream.range(0, 500).mapToObj(i -> "f" + i).toList());
        String wide =
                IntStream.range(0, 500).mapToObj("'n%d': 0"::formatted).collect(Collectors.joining(",", "{", "}"));
        assertThat(read(1, wide)).contains("f0");
        var far = new Position(800_000, 9_000_000_000_000L);
        var tail = new ReadTail(
                Collections.nCopies(ReadTail.RECENT_RECORDS, new RecordFingerprint(far.offset(), -1, true)),
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                true);
        var state = new PartitionState(
                "x".repeat(22),
                far,
                true,
                tail,
                new EpochHistory(800_000, far),
                new Backfill.History(far.offset(), far.offset()),
                history);
        assertThat(state.toStreamState().bytes()).hasSizeLessThan(StreamState.MAX_BYTES);
    }

    @Test
    void aRecordWithANameThatADeployHasReplacedBecomesADeadLetter() {
        renameToAmount("id");
        for (String sound : List.of(BOTH, RENAMED, WITHOUT, CANCELLED, "{'id': 1, 'unit_price': 5, 'amount': null}"))
            read(1, sound);
        assertThat(deadLetters).isZero();
        read(3, WHOLE);
        assertThat(deadLetters).isEqualTo(3);

        renameToAmount("amount");
        read(1, WHOLE);
        assertThat(deadLetters).isEqualTo(3);
    }

    @Test
    void soDoesOneWhileBothNamesAreStillInMissing() {
        renameToAmount("unit_price,amount");
        for (String sound : List.of(BOTH, RENAMED, WITHOUT, CANCELLED)) read(1, sound);
        assertThat(deadLetters).isZero();
        assertThat(read(3, WHOLE)).isEmpty();
        assertThat(deadLetters).isEqualTo(3);
    }

    private void renameToAmount(String missing) {
        settings = withoutUnitPrice(missing);
    }

    /** A source that has gained the field amount and maybe more, and has dropped unit_price. */
    static SourceSettings withoutUnitPrice(String missing, String... more) {
        List<String> names = new ArrayList<>(List.of("id", "unit_price", "amount"));
        names.addAll(List.of(more));
        var source = FieldSampleTest.source(names).source();
        names.remove("unit_price");
        Catalog catalog = DroppedFields.noted(new Catalog(2, List.of(), List.of(source)), "events", Set.copyOf(names))
                .declaring(draft -> draft.firstWidths.put("events", 2));
        var parameters = List.of(
                new JobSpec.Parameter("kafka.events.topic", "orders"),
                new JobSpec.Parameter("kafka.events.missing", missing),
                new JobSpec.Parameter("kafka.events.bootstrap.servers", "127.0.0.1:1"));
        return SourceSettings.parseAll(parameters, catalog).getFirst();
    }

    /** Such a partition has no history. */
    @Test
    void aPartitionThatAnEarlierReleaseReadFlowsAndIsSuspectOnlyUntilItsOptionalFieldComes() {
        offset = 5000;
        assertThat(read(1001, WITHOUT)).contains("offset 5000");
        assertThat(read(1, WHOLE)).isEmpty();
        assertThat(read(1001, WITHOUT)).isEmpty();
        assertThat(deadLetters).isZero();
        assertThat(read(1, "{'key': 1, 'unit_price': 5}")).contains("[id]");
    }

    @Test
    void aRenameThatProducersMakeOneByOneIsReportedOnceTheFieldStaysAway() {
        for (String value : List.of(WHOLE, RENAMED, WHOLE)) read(1, value);
        assertThat(read(FieldHistory.Absence.LONG_RUN, RENAMED)).contains("[unit_price]", "amount");
        assertThat(read(1, WHOLE)).isEmpty();
    }

    /** The record is just like the first of a new kind, which must be applied. */
    @Test
    void expectedToFailNoRecordIsAppliedWithTheDefaultOfARenamedField() {
        read(5, WHOLE);
        read(1, RENAMED);
        assertThatThrownBy(() -> assertThat(deadLetters).isOne()).isInstanceOf(AssertionError.class);
    }

    /** The records are just those of a topic with two kinds of record. */
    @Test
    void expectedToFailARenameIsReportedWhileOtherProducersStillSendTheOldName() {
        for (String value : List.of(WHOLE, RENAMED, WHOLE)) read(1, value);
        String problem = read(1, RENAMED);
        assertThatThrownBy(() -> assertThat(problem).contains("amount")).isInstanceOf(AssertionError.class);
    }

    /** Returns what the status then says. */
    private String read(int count, String value) {
        var watch = new FieldWatch(settings);
        watch.startFrom(history);
        var census = new FieldCensus(settings.format());
        var decoder = new RecordDecoder(settings.format(), census);
        for (int i = 0; i < count; i++) {
            var bytes = ByteBuffer.wrap(value.replace('\'', '"').getBytes(UTF_8));
            if (!decoder.add(new ConsumerRecord<>("orders", 0, offset++, null, bytes), watch)) deadLetters++;
        }
        unread.addAll(census.unread());
        history = PartitionState.of(PartitionState.begin("id", Position.of(0), false, ReleasedMarks.NONE)
                        .with(watch.history())
                        .toStreamState())
                .fields();
        return new FieldAlarm(settings, otherPartitions)
                .problem(0, history, unread.stream().distinct().toList())
                .orElse("");
    }
}
