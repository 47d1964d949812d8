package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.batch.TimeRules;
import io.tidetable.wire.catalog.DroppedFields;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy has renamed the field "old", and the sender has not heard of that. */
class OutdatedBatchesTest {
    private static final List<Catalog.Field> FIELDS = Stream.of("old", "optional", "new")
            .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
            .toList();
    private static final Catalog CATALOG = DroppedFields.noted(
                    new Catalog(2, List.of(), List.of(new Catalog.Source("plays", FIELDS, true))),
                    "plays",
                    Set.of("optional", "new"))
            .declaring(draft -> draft.firstWidths.put("plays", 2));

    private static final byte[] OLD = {1, 10}, OPTIONAL = {2, 0, 10}, NEW = {3, 0, 0, 10}, BOTH = {3, 10, 0, 10};

    /** A client of an earlier release says nothing of its schema. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aBatchIsRefusedIfAnyEventHasTheOldNameAlone(int width) {
        var packing = new Packing(0, width, List.of(), List.of());
        assertThat(refusal(CATALOG, packing, OLD)).isPresent();
        assertThat(refusal(CATALOG, packing, NEW, OLD, BOTH)).isPresent();
        assertThat(refusal(CATALOG, packing, NEW, OPTIONAL, BOTH)).isEmpty();
    }

    private static Catalog withNumberForText() {
        var text = new Catalog.Field("old", FieldType.STRING, 20, List.of(), Long.MIN_VALUE, false);
        var source = new Catalog.Source("plays", List.of(text, FIELDS.getLast()), true);
        return DroppedFields.noted(new Catalog(2, List.of(), List.of(source)), "plays", Set.of("new"))
                .declaring(draft -> draft.firstWidths.put("plays", 1));
    }

    @Test
    void expectedToFailAnEarlierClientsWordIsRefusedOnceANumberHasReplacedIt() {
        byte[] high = {5, 4, 'h', 'i', 'g', 'h'};
        assertThatThrownBy(() -> assertThat(refusal(withNumberForText(), Packing.UNKNOWN, high))
                        .isPresent())
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aWordIsNoMisnamedNumberIfTheSenderMayHaveGivenThatNumberAsZero() {
        Catalog retyped = withNumberForText();
        byte[] word = {3, 2, 'd', 'e'};
        byte[] number = {3, 2, '$', '5'};

        assertThat(refusal(retyped, Packing.UNKNOWN, word)).isEmpty();
        assertThat(refusal(retyped, Packing.UNKNOWN, word, number)).isPresent();
        assertThat(refusal(retyped, new Packing(0, 1, List.of(), List.of(0)), word))
                .isPresent();
    }

    /** A client of 0.7.0 packs such an event just as one that has only the old name. */
    @Test
    void expectedToFailAnEarlierClientMayGiveTheNewFieldAsZero() {
        assertThatThrownBy(
                        () -> assertThat(refusal(CATALOG, Packing.UNKNOWN, OLD)).isEmpty())
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void theNewFieldMayBeGivenAsNull() {
        assertThat(refusal(CATALOG, new Packing(0, 3, List.of(), List.of(0, 2)), OLD))
                .isEmpty();
        assertThat(refusal(CATALOG, new Packing(0, 3, List.of(0), List.of()), OLD, OPTIONAL))
                .isEmpty();
    }

    @Test
    void aSenderThatLacksANewChoiceIsRefused() {
        Catalog grown = withNewChoice();
        assertThat(refusal(grown, new Packing(0, 1, List.of(), List.of(0)), OLD))
                .get()
                .asString()
                .contains("'type' is missing");
        assertThat(refusal(grown, new Packing(0, 2, List.of(), List.of(0, 1)), OLD))
                .isEmpty();
    }

    /** A client of 0.7.0 packs an event that has the first choice just as one that lacks the field. */
    @Test
    void expectedToFailSoIsAnEarlierClientThatLacksIt() {
        assertThatThrownBy(() -> assertThat(refusal(withNewChoice(), Packing.UNKNOWN, OLD))
                        .isPresent())
                .isInstanceOf(AssertionError.class);
    }

    private static Catalog withNewChoice() {
        var type = new Catalog.Field("type", FieldType.CHOICE, 0, List.of("view", "like"), Long.MIN_VALUE, true);
        return new Catalog(2, List.of(), List.of(new Catalog.Source("plays", List.of(FIELDS.getFirst(), type), true)));
    }

    /** They are just the events of a job that has dropped a field which it had added, from senders that never gave the first. */
    @Test
    void expectedToFailABatchIsRefusedIfTheNameThatRemainsIsTheOlderOne() {
        Catalog renamedBack = DroppedFields.noted(CATALOG, "plays", Set.of("old", "optional"));
        assertThatThrownBy(() ->
                        assertThat(refusal(renamedBack, Packing.UNKNOWN, NEW)).isPresent())
                .isInstanceOf(AssertionError.class);
    }

    private static Optional<Reply.Refused> refusal(Catalog catalog, Packing packing, byte[]... events) {
        var options = new BatchOptions(BatchKind.EVENTS, 0, 0, TimeRules.UNREFUSABLE, false, false, packing);
        return OutdatedBatches.refusal(
                new Request.Produce(0, 0, 0, "s", 0, events.length, events.length, Packed.concat(events)).with(options),
                catalog);
    }
}
