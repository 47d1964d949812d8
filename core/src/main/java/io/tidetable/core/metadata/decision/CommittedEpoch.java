package io.tidetable.core.metadata.decision;

import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * A committed epoch and its batch time.
 *
 * @param unfinishedTables the numbers of the tables that are not whole, because due work that may write them is left to later
 *     epochs. Known only from the commit on. A deploy adds those that a new walk over existing rows has yet to fill.
 */
public record CommittedEpoch(
        long epoch, long timeMillis, @Since(Format.V8) List<Integer> unfinishedTables) {
    public CommittedEpoch(long epoch, long timeMillis) {
        this(epoch, timeMillis, List.of());
    }

    public CommittedEpoch withUnfinished(List<Integer> tables) {
        return new CommittedEpoch(
                epoch,
                timeMillis,
                Stream.concat(unfinishedTables.stream(), tables.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** P6: reads of such a table are stale at this epoch. */
    public boolean isUnfinished(int table) {
        return !unfinishedTables.isEmpty() && unfinishedTables.contains(table);
    }
}
