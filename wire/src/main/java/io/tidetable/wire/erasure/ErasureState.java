package io.tidetable.wire.erasure;

import java.util.List;
import java.util.Optional;

/**
 * What the control log keeps of an erasure that had to wait. It is pending while it has holders.
 *
 * @param revision 0, and one more with each change, so that a change which was worked out from an older state is refused
 * @param epoch the history up to this epoch is purged for it
 */
public record ErasureState(long number, int revision, long epoch, List<KeyHolder> holders) {
    /** The most bytes of erased rows' names that a controller keeps in memory, for all erasures together. */
    public static final int MAX_ROW_BYTES = 8 << 20;

    /** An erased row. It travels between nodes, and is never stored. */
    public record Row(String table, byte[] key) {
        public static long bytesOf(List<Row> rows) {
            return rows.stream()
                    .mapToLong(row -> 4L + row.table.length() + row.key.length)
                    .sum();
        }
    }

    public Optional<KeyHolder.WaitingRecords> waitingRecords() {
        return holders.stream()
                .filter(KeyHolder.WaitingRecords.class::isInstance)
                .map(KeyHolder.WaitingRecords.class::cast)
                .findFirst();
    }

    /** As a client of an earlier release sees it. */
    public ErasureState unchecked() {
        return new ErasureState(
                number,
                revision,
                epoch,
                holders.stream()
                        .map(holder ->
                                holder instanceof KeyHolder.WaitingRecords waiting ? waiting.unchecked() : holder)
                        .toList());
    }

    public ErasureState next(long laterEpoch, List<KeyHolder> left) {
        return new ErasureState(number, revision + 1, laterEpoch, left);
    }
}
