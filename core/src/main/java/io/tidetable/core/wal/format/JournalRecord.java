package io.tidetable.core.wal.format;

import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToLog;
import io.tidetable.wire.codec.NodeCodec;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/** What a member of replica sets writes to its journal. */
public sealed interface JournalRecord {
    NodeCodec<JournalRecord> CODEC = NodeCodec.of(JournalRecord.class);

    /** New segments. */
    @Tag(0xabc0)
    record Segments(List<Tail> tails) implements JournalRecord {}

    @Tag(0x1c70)
    record Entries(List<ToLog.Appended> entries) implements JournalRecord {}

    /** A snapshot: encoded records that stand for all before them. */
    @Tag(0x3f86)
    record Summary(List<byte[]> records) implements JournalRecord {}
}
