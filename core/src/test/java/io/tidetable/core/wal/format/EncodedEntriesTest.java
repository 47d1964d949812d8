package io.tidetable.core.wal.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.ToLog;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedEntriesTest {
    @Test
    void theRecordIsWhatTheCodecWouldMake() {
        var gathered = new EncodedEntries();
        Codec<LogEntry> codec = Codec.of(LogEntry.class);
        for (int count : List.of(0, 1, 127, 128, 20_000, 3)) {
            List<ToLog.Appended> entries = new ArrayList<>();
            gathered.clear();
            for (int i = 0; i < count; i++) {
                entries.add(new ToLog.Appended(
                        7, new LogEntry(i, i, 2, 3, 4, 5, "admin", new byte[i % 200], LogEntry.IdKind.CALLERS_KEY)));
                gathered.add(
                        7, new FlatEntry().open(codec.encode(entries.getLast().entry()), 0));
            }
            assertThat(gathered.toRecord(Format.CURRENT))
                    .isEqualTo(JournalRecord.CODEC.encode(Format.CURRENT, new JournalRecord.Entries(entries)));
        }
    }
}
