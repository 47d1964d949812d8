package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.json.JsonText;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.jobs.Lapse;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OutputRecordsTest {
    private static final Catalog.Source LOG = new Catalog.Source(
            "output:bans",
            List.of(
                    new Catalog.Field("key", FieldType.STRING, 8, List.of(), Long.MIN_VALUE, false),
                    new Catalog.Field("banned", FieldType.BOOLEAN, 0, List.of(), Long.MIN_VALUE, false)),
            true);
    private static final Schema BANS = new Schema("bans", 0, LOG.fields());

    @Test
    void aReadFromAnEpochToComeIsCompleteOnlyThroughThePresentOne() {
        var slice = new Reply.OutputSlice(0, 40, false, 0, 40, 0, 0, 0, List.of());
        OutputCursor next = new OutputSlices(
                        1, BANS, OutputCursor.fromEpoch(999_999), Collections.nCopies(Outputs.SHARDS, slice))
                .page(10)
                .next();
        assertThat(next.completeEpoch()).isEqualTo(40);
        assertThat(next.fromEpoch()).isEqualTo(999_999);
    }

    @Test
    void aRecordsValuesAndTextHaveNoDefaultForADroppedField() {
        var lapse = new Lapse("bans", List.of("banned"), 10, 20, 9000, 19_000);
        Schema output = BANS.with(new Schema.Dropped(Set.of(), List.of(), List.of(lapse)));
        Row row = OutputRecord.of(output, new Reply.OutputBatch(10, 10_000, new byte[] {3, 1, 'a', 0}))
                .get(0)
                .fields();
        assertThat(row.values()).containsExactly("a", null);
        assertThat(row).hasToString("{\"key\":\"a\"}");
    }

    @Test
    void aRestoredRecordLacksTheFieldsThatItsJobHadDropped() {
        var lapse = new Lapse("bans", List.of("banned"), 10, 20, 9000, 19_000);
        Catalog backup = OutputFields.undated(new Catalog(3, List.of(), List.of(LOG))
                .declaring(draft -> draft.feeds = Feeds.NONE.withLapses(List.of(lapse))));
        Schema restored = BANS.with(Schema.Dropped.in(backup, LOG));
        assertThat(List.of(9000L, 10_000L, 19_000L, 20_000L))
                .flatMap(time -> OutputRecord.of(
                        restored, new Reply.OutputBatch(Outputs.RESTORED_EPOCH, time, new byte[] {3, 1, 'a', 0})))
                .map(record -> new JsonText(64).record(record).toString().contains("banned"))
                .containsExactly(true, false, false, true);
    }
}
