package io.tidetable.core.log;

import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToLog;
import io.tidetable.wire.Codec;
import java.util.List;

/** What a member of trios writes to its journal. */
sealed interface JournalRecord {
    Codec<JournalRecord> CODEC = Codec.of(JournalRecord.class);

    /** New segments, or in a snapshot all of them. */
    record Segments(List<Tail> tails) implements JournalRecord {}

    record Entries(List<ToLog.Appended> entries) implements JournalRecord {}
}
