package io.tidetable.core.metadata.decision;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;

/**
 * A committed epoch and its batch time.
 *
 * @param unfinishedTables the numbers of the tables that lack the work of some records or timers which the watermark has passed,
 *     because more was due than one epoch takes. Known only from the commit on.
 */
public record CommittedEpoch(
        long epoch, long timeMillis, @Since(Format.V8) List<Integer> unfinishedTables) {
    public CommittedEpoch(long epoch, long timeMillis) {
        this(epoch, timeMillis, List.of());
    }

    /** P6: reads of such a table are stale at this epoch. */
    public boolean isUnfinished(int table) {
        return !unfinishedTables.isEmpty() && unfinishedTables.contains(table);
    }
}
