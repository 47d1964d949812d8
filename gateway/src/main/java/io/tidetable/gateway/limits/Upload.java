package io.tidetable.gateway.limits;

import io.netty.channel.Channel;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one request, charged as its bytes arrive and not by the length that it announces. A client that holds
 * a share of the budget without finishing its request is disconnected. Belongs to the connection's thread.
 */
public final class Upload {
    private final Channel channel;
    private final Budget budget;
    private long size;
    private long charged;
    private @Nullable ScheduledFuture<?> deadline;

    public Upload(Channel channel, Budget budget) {
        this.channel = channel;
        this.budget = budget;
    }

    /** Returns false if the budget has no room for these bytes. */
    public boolean grow(int bytes) {
        size += bytes;
        if (!isLarge()) return true;
        if (!budget.tryTake(size - charged)) return false;
        charged = size;
        if (deadline == null)
            deadline = channel.eventLoop()
                    .schedule(this::disconnect, GatewayLimits.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        return true;
    }

    public long size() {
        return size;
    }

    public boolean isLarge() {
        return size > GatewayLimits.SMALL_REQUEST_BYTES;
    }

    /** The last byte has arrived. */
    public void complete() {
        if (deadline != null) deadline.cancel(false);
    }

    /** Safe to call twice. */
    public void release() {
        complete();
        if (charged > 0) budget.giveBack(charged);
        charged = 0;
    }

    private void disconnect() {
        var _ = channel.close();
    }
}
