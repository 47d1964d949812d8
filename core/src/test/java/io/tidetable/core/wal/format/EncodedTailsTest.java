package io.tidetable.core.wal.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.wire.codec.Format;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedTailsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 300})
    void theRecordIsWhatTheCodecWouldMakeAndReadsBack(int count) {
        List<Tail> tails =
                IntStream.range(0, count).mapToObj(EncodedTailsTest::tail).toList();
        byte[] record = JournalRecord.CODEC.encode(Format.CURRENT, new JournalRecord.Segments(tails));

        assertThat(EncodedTails.write(Format.CURRENT, tails)).isEqualTo(record);
        assertThat(JournalRecord.CODEC.encode(Format.CURRENT, new JournalRecord.Segments(EncodedTails.read(record))))
                .isEqualTo(record);
    }

    private static Tail tail(int entries) {
        return new Tail(
                entries,
                7,
                1L << 40,
                IntStream.range(0, entries)
                        .mapToObj(i ->
                                new LogEntry(entries, i, 2, 3, 4, 5, "admin", new byte[i], LogEntry.IdKind.MADE_UP))
                        .toList());
    }
}
