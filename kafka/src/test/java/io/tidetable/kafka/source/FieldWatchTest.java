package io.tidetable.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.record.RecordDecoder.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** One partition of a source with the fields id and unit_price. */
class FieldWatchTest {
    private static final String WHOLE = "{'id': 1, 'unit_price': 5, 'extra': 0}";
    private static final String WITHOUT = "{'id': 1, 'extra': 0}";
    private static final String RENAMED = "{'id': 1, 'amount': 5, 'extra': 0}";

    private final List<ConsumerRecord<ByteBuffer, ByteBuffer>> log = new ArrayList<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final List<FieldDoubt> doubts = new ArrayList<>();
    private SourceSettings settings = FieldSampleTest.source(List.of("id", "unit_price"));
    private FieldWatch watch = watchFrom(FieldHistory.NEW);

    @Test
    void theFirstRecordOfATopicWaitsIfItMisnamesAFieldUntilThatIsMissingOnPurpose() {
        produce(3, RENAMED);
        assertThat(outcomes).isEmpty();
        assertThat(watch.problem()).contains("offset 0", "[unit_price]", "amount", "kafka.events.missing=unit_price");

        settings = FieldSampleTest.source(List.of("id", "unit_price"), "missing", "unit_price");
        watch = watchFrom(watch.history());
        produce(1, RENAMED);
        assertAllApplied();
    }

    @Test
    void aLaterRenameStopsAtItsFirstRecordAlsoForTheNextReaderAndInAnArray() {
        produce(5, WHOLE);
        produce(3, "[" + RENAMED + "]");
        watch = watchFrom(watch.history());
        produce(1, RENAMED);
        assertThat(outcomes).hasSize(5);
        assertThat(watch.problem()).contains("offset 5");
    }

    @Test
    void aNewKindOfRecordWaitsOnlyUntilTheFieldComesAgainAndOnlyOnce() {
        produce(5, WHOLE);
        produce(1, RENAMED);
        produce(1, WHOLE);
        watch = watchFrom(watch.history());
        produce(500, RENAMED);
        assertAllApplied();
    }

    @Test
    void optionalFieldsExtraFieldsAndNullsRaiseNoDoubt() {
        produce(1, "{'id': 1, 'unit_price': null, 'other': 0}");
        produce(1, WHOLE);
        produce(500, WITHOUT);
        produce(500, "{'id': 1, 'newer': 0}");
        assertAllApplied();
        assertThat(doubts).isEmpty();
    }

    @Test
    void anotherSpellingIsNeverAppliedEvenIfTheFieldIsOptional() {
        produce(1, "{'id': 1}");
        produce(1, "{'id': 1, 'unitPrice': 5}");
        assertThat(watch.problem()).contains("unitPrice");
        produce(1, WHOLE);
        assertThat(outcomes).containsExactly(Outcome.EVENT, Outcome.DEAD_LETTER, Outcome.EVENT);
    }

    @Test
    void aRenameThatProducersMakeOneByOneIsReportedOnceTheFieldStaysAway() {
        renameOneByOne();
        assertThat(watch.problem()).contains("'unit_price' has stopped arriving", "amount");
        produce(1, WHOLE);
        assertAllApplied();
    }

    @Test
    void expectedToFailNoRecordOfSuchARenameIsApplied() {
        renameOneByOne();
        assertThatThrownBy(() ->
                        assertThat(outcomes).filteredOn(Outcome.EVENT::equals).hasSizeLessThan(3))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aReadingOfAnEarlierReleaseFirstLearnsWhichFieldsAreOptional() {
        watch = watchFrom(FieldHistory.UNKNOWN);
        produce(FieldHistory.ENOUGH + 1, WITHOUT);
        assertAllApplied();
        produce(1, "{'key': 1}");
        assertThat(watch.problem()).contains("[id]");
    }

    private void renameOneByOne() {
        for (String value : List.of(WHOLE, RENAMED, WHOLE)) produce(1, value);
        produce(100, RENAMED);
    }

    private void assertAllApplied() {
        assertThat(outcomes).hasSameSizeAs(log).containsOnly(Outcome.EVENT);
        assertThat(watch.problem()).isNull();
    }

    private FieldWatch watchFrom(FieldHistory stored) {
        var next = new FieldWatch(settings, doubts::add);
        next.startFrom(stored);
        return next;
    }

    /** And reads as far as the watch allows. */
    private void produce(int count, String value) {
        for (int i = 0; i < count; i++)
            log.add(new ConsumerRecord<>(
                    "orders",
                    0,
                    log.size(),
                    null,
                    ByteBuffer.wrap(value.replace('\'', '"').getBytes(UTF_8))));
        var decoder = new RecordDecoder(
                settings.format(), new FieldCensus(settings.source().fields()));
        while (outcomes.size() < log.size()) {
            if (watch.holdsBack()) doubts.getLast().weigh(FieldDoubt.Witness.among(settings, log));
            if (watch.holdsBack()) return;
            int before = decoder.batch().count();
            Outcome outcome = decoder.add(log.get(outcomes.size()), watch);
            if (outcome == Outcome.NOT_ADMITTED)
                assertThat(decoder.batch().count()).isEqualTo(before);
            else outcomes.add(outcome);
        }
    }
}
