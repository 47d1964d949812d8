package io.tidetable.core.log;

import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToLog;
import io.tidetable.wire.Codec;
import java.util.List;

/** What a member of trios writes to its journal. */
sealed interface JournalRecord {
    Codec<JournalRecord> CODEC = Codec.of(JournalRecord.class);

    /** New segments. */
    record Segments(List<Tail> tails) implements JournalRecord {}

    record Entries(List<ToLog.Appended> entries) implements JournalRecord {}

    /** A snapshot: encoded records that stand for all before them. */
    record Summary(List<byte[]> records) implements JournalRecord {}
}
