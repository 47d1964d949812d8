package io.tidetable.core.wal.copy;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.wal.PendingRows;
import io.tidetable.wire.RowUpdate;
import java.util.HashMap;
import java.util.Map;

/** The highest stamp of each account's updates of each row, among some entries. A hot row has thousands of those, and many readers. */
final class LastStamps {
    private final Map<Long, Long> byRow = new HashMap<>();

    void add(LogEntry entry) {
        byRow.merge(PendingRows.key(entry.account(), RowUpdate.rowHash(entry.body())), entry.stamp(), Math::max);
    }

    /** For that {@link PendingRows#key}, or 0. */
    long of(long rowKey) {
        return byRow.getOrDefault(rowKey, 0L);
    }
}
