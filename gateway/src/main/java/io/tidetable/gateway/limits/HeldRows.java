package io.tidetable.gateway.limits;

import io.tidetable.client.Row;
import io.tidetable.gateway.request.Failure;
import org.jspecify.annotations.Nullable;

/** The rows of one read, from their arrival until its reply is made. They count against the limits as each arrives. Any thread. */
public final class HeldRows {
    private final Budget largeReplies;
    private final long[] sizes;
    private long bytes;
    private long charged;

    HeldRows(Budget largeReplies, int count) {
        this.largeReplies = largeReplies;
        sizes = new long[count];
    }

    /**
     * Counts a row in place of any earlier one at that place.
     *
     * @throws Failure if the rows are over {@link GatewayLimits#ROWS_BYTES}, or there is no room for them
     */
    public synchronized void add(@Nullable Row row, int place) {
        if (row == null) return;
        bytes -= sizes[place];
        sizes[place] = row.sizeBytes();
        bytes += sizes[place];
        if (bytes > GatewayLimits.ROWS_BYTES && sizes.length > 1)
            throw Failure.Kind.TOO_LARGE.because(
                    "these rows are over " + GatewayLimits.ROWS_BYTES + " bytes together: ask for fewer at a time");
        if (!areLarge() || bytes <= charged) return;
        if (!largeReplies.tryTake(bytes - charged)) throw Budgets.tooManyReplies();
        charged = bytes;
    }

    public synchronized long bytes() {
        return bytes;
    }

    synchronized boolean areLarge() {
        return bytes > GatewayLimits.SMALL_REPLY_BYTES;
    }

    /** Call once no more can arrive. */
    synchronized void release() {
        if (charged > 0) largeReplies.giveBack(charged);
        charged = 0;
    }
}
