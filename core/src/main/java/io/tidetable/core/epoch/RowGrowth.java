package io.tidetable.core.epoch;

import io.tidetable.core.member.Context;
import org.jspecify.annotations.Nullable;

/**
 * Stops an epoch whose new rows would take this node past its memory limit. Narrow rows cannot be spilled, and nor can any
 * once the disk is full. An epoch that adds less than a round's memory always runs, since it may have the deletes that free the node.
 * So does one that adds no more than its updates' tombstones or dead letters can take.
 */
final class RowGrowth {
    /** Between two looks, an epoch may bring a round's memory of records, and make rows of all of them. */
    private static final int ROUNDS_OF_MARGIN = 2;

    /** Memory comes in pages and indexes that grow with their tables, so even a few rows can add this part of the rows' size. */
    private static final int STEP_DIVISOR = 16;

    private final Context context;
    private final long parent;
    private final long firstRowBytes;
    private final long allowedBytes;
    private volatile boolean tooMuch;

    /**
     * @param earlier that of this node's last epoch. If that was aborted, its pages are not free yet, and count as this epoch's.
     * @param updateBytes what the saved updates take of {@code pending-update-size}
     */
    RowGrowth(Context context, @Nullable RowGrowth earlier, long updateBytes) {
        // The node's standbys apply about as many.
        allowedBytes = Math.max(context.tuning().shuffleBytes(), 2 * updateBytes);
        this.context = context;
        parent = context.state().committed();
        long rowBytes = context.ports().engine().memoryBytes();
        firstRowBytes = earlier != null && earlier.tooMuch && earlier.parent == parent
                ? Math.min(earlier.firstRowBytes, rowBytes)
                : rowBytes;
    }

    /** Call while the epoch's rounds run. Once it has said no, the epoch must be aborted. Any thread. */
    boolean hasRoom() {
        if (tooMuch || !context.memoryFull()) return !tooMuch;
        long rowBytes = context.ports().engine().memoryBytes();
        long roundBytes = context.tuning().shuffleBytes();
        if (rowBytes - firstRowBytes > allowedBytes
                && context.host().memoryLeftBytes() < ROUNDS_OF_MARGIN * roundBytes + rowBytes / STEP_DIVISOR)
            tooMuch = true;
        return !tooMuch;
    }
}
