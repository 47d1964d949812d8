package io.tidetable.gateway.limits;

import io.tidetable.client.RowSet;
import io.tidetable.gateway.request.Failure;
import java.util.function.ObjIntConsumer;

/** The rows of one read, from their arrival until its reply is made. They count against the limits as they arrive. For one thread at a time. */
public final class HeldRows implements ObjIntConsumer<RowSet> {
    private final Budget largeReplies;
    private long charged;

    HeldRows(Budget largeReplies) {
        this.largeReplies = largeReplies;
    }

    /** @throws Failure if the rows are over {@link GatewayLimits#ROWS_BYTES}, or there is no room for them */
    @Override
    public void accept(RowSet rows, int arrived) {
        hold(rows.sizeBytes(), rows.size());
    }

    void hold(long bytes, int rows) {
        if (bytes <= GatewayLimits.SMALL_REPLY_BYTES || bytes <= charged) return;
        if (bytes > GatewayLimits.ROWS_BYTES && rows > 1)
            throw Failure.Kind.TOO_LARGE.because(
                    "these rows are over " + GatewayLimits.ROWS_BYTES + " bytes together: ask for fewer at a time");
        if (!largeReplies.tryTake(bytes - charged)) throw Budgets.tooManyReplies();
        charged = bytes;
    }

    boolean areLarge() {
        return charged > 0;
    }

    /** Call once no more can arrive. */
    void release() {
        if (charged > 0) largeReplies.giveBack(charged);
    }
}
