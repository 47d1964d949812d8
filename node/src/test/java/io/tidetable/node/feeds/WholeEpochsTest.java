package io.tidetable.node.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Packed;
import io.tidetable.wire.catalog.Outputs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WholeEpochsTest {
    private static final Schema OUTPUT = new Schema("out", 1, List.of());
    private static final int FULL_BYTES = 100;

    /** Each cut's cursor must resume at the very next record, and a cut may be called whole only where an epoch ends. */
    @Test
    void anyPagesAreCutWithoutAGapOrARepeat() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            List<OutputRecord> all = new ArrayList<>();
            for (int epoch = 1; epoch <= 20; epoch++)
                for (int left = random.nextInt(random.nextBoolean() ? 4 : 60); left > 0; left--)
                    all.add(new OutputRecord(
                            epoch,
                            0,
                            new Row(OUTPUT, Packed.sized(("k" + all.size()).getBytes(StandardCharsets.UTF_8)))));
            var epochs = new WholeEpochs(cursorAt(0, all), bytes -> bytes >= FULL_BYTES);
            int sent = 0;
            for (int read = 0; read < all.size(); ) {
                int end = Math.min(all.size(), read + random.nextInt(40));
                epochs.add(
                        new OutputPage(all.subList(read, end), Optional.empty(), cursorAt(end, all), 0, false),
                        record -> record);
                read = end;
                for (WholeEpochs.Cut cut : epochs.takeBatches()) {
                    long firstEpoch = all.get(sent).epoch();
                    for (byte[] event : cut.events())
                        assertThat(event).isEqualTo(all.get(sent++).fields().packed());
                    assertThat(cut.cursor()).isEqualTo(cursorAt(sent, all));
                    assertThat(cut.whole())
                            .isEqualTo(sent == all.size()
                                    || all.get(sent).epoch() > all.get(sent - 1).epoch());
                    if (!cut.whole()) assertThat(all.get(sent).epoch()).isEqualTo(firstEpoch);
                }
            }
            assertThat(sent).isEqualTo(all.size());
        }
    }

    @Test
    void unfinishedEpochsWaitForAFinishedOne() {
        List<OutputRecord> all = List.of(record(17, "a"), record(19, "b"));
        var epochs = new WholeEpochs(cursorAt(0, all), bytes -> bytes >= 10_000);
        epochs.unfinishedThrough(19);
        epochs.add(new OutputPage(all.subList(0, 1), Optional.empty(), cursorAt(1, all), 1, false), record -> record);
        assertThat(epochs.takeBatches()).isEmpty();

        epochs.add(new OutputPage(all.subList(1, 2), Optional.empty(), cursorAt(2, all), 0, false), record -> record);
        assertThat(epochs.takeBatches()).singleElement().satisfies(cut -> {
            assertThat(cut.whole()).isTrue();
            assertThat(cut.events()).containsExactly(new byte[] {1, 'a'}, new byte[] {1, 'b'});
        });
    }

    private static OutputRecord record(long epoch, String key) {
        return new OutputRecord(epoch, 0, new Row(OUTPUT, Packed.sized(key.getBytes(StandardCharsets.UTF_8))));
    }

    private static OutputCursor cursorAt(int place, List<OutputRecord> all) {
        long[] offsets = new long[Outputs.SHARDS];
        for (OutputRecord record : all.subList(0, place)) offsets[record.shard()]++;
        return OutputCursor.fromEpoch(1)
                .movedTo(7, 1, place == all.size() ? 20 : all.get(place).epoch() - 1, offsets);
    }
}
