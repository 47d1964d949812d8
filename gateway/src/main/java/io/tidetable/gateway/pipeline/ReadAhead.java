package io.tidetable.gateway.pipeline;

import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Footprint;

/**
 * P6: lets a connection that posts events be read on while its requests wait to start. A post that is left in the socket is
 * unknown to the cluster, so the reads that lack it would not be marked stale. Belongs to the connection's thread.
 */
final class ReadAhead {
    private final Budget budget;
    private boolean postsEvents;
    private long waitingBytes;
    private long charged;

    ReadAhead(Budget budget) {
        this.budget = budget;
    }

    /** Returns the bytes to {@link #remove} when the call waits no longer. */
    long add(Call call, Footprint footprint) {
        postsEvents |= footprint.kind() == Footprint.Kind.EVENTS;
        long bytes = postsEvents ? call.heldBytes() : 0;
        waitingBytes += bytes;
        return bytes;
    }

    void remove(long bytes) {
        waitingBytes -= bytes;
    }

    /**
     * Charges the budget for the calls that now wait, and says whether more may be read. Only an arrival can turn a yes
     * into a no, so no large request is left half read, to run out of time.
     */
    boolean settle() {
        if (waitingBytes == charged) return postsEvents;
        if (waitingBytes < charged) budget.giveBack(charged - waitingBytes);
        else if (waitingBytes > GatewayLimits.READ_AHEAD_BYTES_PER_CONNECTION
                || !budget.tryTake(waitingBytes - charged)) return false;
        charged = waitingBytes;
        return true;
    }
}
