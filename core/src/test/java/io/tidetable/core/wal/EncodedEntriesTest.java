package io.tidetable.core.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.ToLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedEntriesTest {
    @Test
    void theRecordIsWhatTheCodecWouldMake() {
        var gathered = new EncodedEntries();
        var one = new EncodedEntries();
        for (int count : List.of(0, 1, 127, 128, 20_000, 3)) {
            List<ToLog.Appended> entries = new ArrayList<>();
            gathered.clear();
            for (int i = 0; i < count; i++) {
                entries.add(new ToLog.Appended(
                        7, new LogEntry(i, i, 2, 3, 4, 5, "admin", new byte[i % 200], LogEntry.IdKind.CALLERS_KEY)));
                one.clear().add(entries.getLast());
                gathered.addAll(one);
            }
            assertThat(gathered.toRecord()).isEqualTo(JournalRecord.CODEC.encode(new JournalRecord.Entries(entries)));
        }
    }
}
