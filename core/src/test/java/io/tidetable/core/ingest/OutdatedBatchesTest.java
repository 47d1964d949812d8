package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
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

    @Test
    void onlyABatchWithTheOldNameAloneIsRefused() {
        assertThat(refusal(new Packing(0, List.of(0)))).isPresent();
        assertThat(refusal(new Packing(0, List.of(0, 2)))).isEmpty();
        assertThat(refusal(new Packing(0, List.of(1)))).isEmpty();
    }

    /** Such a client does not say which fields its events name. */
    @Test
    void expectedToFailSoIsOneFromAClientOfAnEarlierRelease() {
        assertThatThrownBy(() -> assertThat(refusal(Packing.UNKNOWN)).isPresent())
                .isInstanceOf(AssertionError.class);
    }

    private static Optional<Reply.Refused> refusal(Packing packing) {
        var options = new BatchOptions(BatchKind.EVENTS, 0, 0, TimeRules.UNREFUSABLE, false, false, packing);
        return OutdatedBatches.refusal(
                new Request.Produce(0, 0, 0, "s", 0, 1, 1, new byte[] {1, 10}).with(options), CATALOG);
    }
}
