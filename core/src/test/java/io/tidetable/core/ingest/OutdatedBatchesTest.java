package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.batch.TimeRules;
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.names.FormerName.Fate;
import io.tidetable.wire.names.SourceNames;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A deploy has replaced the field "old" with "new", and the sender has not heard of that. */
class OutdatedBatchesTest {
    private static final List<Catalog.Field> FIELDS = Stream.of("old", "optional", "new")
            .map(name -> new Catalog.Field(name, FieldType.INTEGER, 0, List.of(), Long.MIN_VALUE, false))
            .toList();
    private static final Catalog RELEASED = DroppedFields.noted(
                    new Catalog(2, List.of(), List.of(new Catalog.Source("plays", FIELDS, true))),
                    "plays",
                    Set.of("optional", "new"))
            .declaring(draft -> draft.firstWidths.put("plays", 2));

    private static final Catalog CATALOG = declaring(RELEASED, new FormerName("old", Fate.REPLACED, "new"));

    private static final byte[] OLD = {1, 10}, OPTIONAL = {2, 0, 10}, NEW = {3, 0, 0, 10}, BOTH = {3, 10, 0, 10};

    @Test
    void aBatchIsRefusedIfAnyEventHasTheOldNameAlone() {
        var packing = packing(3, List.of());
        for (Catalog catalog : List.of(CATALOG, RELEASED)) {
            assertThat(refusal(catalog, packing, OLD)).isPresent();
            assertThat(refusal(catalog, packing, NEW, OLD, BOTH)).isPresent();
            assertThat(refusal(catalog, packing, NEW, OPTIONAL, BOTH)).isEmpty();
        }
    }

    @Test
    void itIsTakenIfTheFieldIsRenamedOrIgnored() {
        for (var former : List.of(new FormerName("old", Fate.RENAMED, "new"), FormerName.ignored("old")))
            assertThat(refusal(declaring(RELEASED, former), packing(1, List.of(0)), OLD))
                    .isEmpty();
    }

    @Test
    void aWordIsRefusedOnceANumberHasReplacedIt() {
        var text = new Catalog.Field("old", FieldType.STRING, 20, List.of(), Long.MIN_VALUE, false);
        Catalog retyped = dropping(List.of(text, FIELDS.getLast()), new FormerName("old", Fate.REPLACED, "new"));
        byte[] word = {3, 2, 'd', 'e'};

        assertThat(refusal(retyped, packing(1, List.of(0)), word)).isPresent();
        assertThat(refusal(retyped, packing(2, List.of(0, 1)), word)).isEmpty();
    }

    @Test
    void theNewFieldMayBeGivenAsNullOrZero() {
        assertThat(refusal(CATALOG, packing(3, List.of(0, 2)), OLD)).isEmpty();
        var checked = new Packing(0, 3, List.of(), List.of(), List.of(new Packing.Pair(0, 2)));
        assertThat(refusal(CATALOG, checked, OLD, OPTIONAL)).isEmpty();
        var inferred = new Packing(0, 3, List.of(0), List.of(), List.of());
        assertThat(refusal(CATALOG, inferred, OLD, OPTIONAL)).isEmpty();
    }

    @Test
    void aSenderThatLacksANewChoiceIsRefusedUnlessItGivesTheFormerName() {
        var type = new Catalog.Field("type", FieldType.CHOICE, 0, List.of("view", "like"), Long.MIN_VALUE, true);
        var grown =
                new Catalog(2, List.of(), List.of(new Catalog.Source("plays", List.of(FIELDS.getFirst(), type), true)));
        assertThat(refusal(grown, packing(1, List.of(0)), OLD)).get().asString().contains("'type' is missing");
        assertThat(refusal(grown, packing(2, List.of(0, 1)), OLD)).isEmpty();

        var old = new Catalog.Field("old", FieldType.CHOICE, 0, type.choices(), Long.MIN_VALUE, false);
        Catalog renamed = dropping(List.of(old, type), new FormerName("old", Fate.RENAMED, "type"));
        assertThat(refusal(renamed, packing(1, List.of(0)), new byte[] {1, 1})).isEmpty();
    }

    /** A client of 0.8.0 that knows of the drop infers no such pair, and so has not checked it. */
    @Test
    void aBatchIsRefusedIfTheNameThatRemainsIsTheOlderOne() {
        Catalog back = dropping(FIELDS, new FormerName("new", Fate.REPLACED, "old"));
        assertThat(refusal(back, packing(3, List.of(2)), NEW)).isPresent();
        assertThat(refusal(back, new Packing(0, 3, List.of(2), List.of(2), List.of()), NEW))
                .isPresent();
    }

    /** Release 0.8.0 did not record whether the dropped field was another name of one that remains. */
    @Test
    void soItIsIfAnEarlierReleaseDroppedTheNewerName() {
        Catalog back = DroppedFields.noted(RELEASED, "plays", Set.of("old", "optional"));
        assertThat(refusal(back, packing(3, List.of(2)), NEW)).isPresent();
        assertThat(refusal(back, packing(3, List.of(0, 1, 2)), NEW)).isEmpty();
        assertThat(refusal(back, packing(3, List.of()), OLD, OPTIONAL)).isEmpty();
        assertThat(refusal(declaring(back, FormerName.ignored("new")), packing(3, List.of(2)), NEW))
                .isEmpty();
    }

    private static Packing packing(int width, List<Integer> named) {
        return new Packing(0, width, List.of(), named, List.of());
    }

    private static Catalog dropping(List<Catalog.Field> fields, FormerName former) {
        Set<String> declared = fields.stream()
                .map(Catalog.Field::name)
                .filter(name -> !name.equals(former.name()))
                .collect(Collectors.toSet());
        var whole = new Catalog(2, List.of(), List.of(new Catalog.Source("plays", fields, true)));
        return declaring(DroppedFields.noted(whole, "plays", declared), former);
    }

    private static Catalog declaring(Catalog catalog, FormerName former) {
        return DeclaredNames.noted(catalog, "plays", SourceNames.NONE.with(List.of(former)));
    }

    private static Optional<Reply.Refused> refusal(Catalog catalog, Packing packing, byte[]... events) {
        var options = new BatchOptions(
                BatchKind.EVENTS, 0, 0, TimeRules.UNREFUSABLE, false, false, packing, false, List.of());
        return OutdatedBatches.refusal(
                new Request.Produce(0, 0, 0, "s", 0, events.length, events.length, Packed.concat(events)).with(options),
                catalog);
    }
}
