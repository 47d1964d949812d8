package io.tidetable.gateway.serve;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Disconnects a client that leaves its replies unread: after {@link GatewayLimits#PATIENCE} without progress, or at
 * the next check if the budget for unread replies has no room for them.
 */
final class UnreadReplies extends ChannelInboundHandlerAdapter {
    private static final long CHECK_MILLIS = 250;

    private final Budget budget;
    private long charged;
    private long stuckMillis;
    private @Nullable ScheduledFuture<?> checks;

    UnreadReplies(Budget budget) {
        this.budget = budget;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        Channel channel = context.channel();
        stopChecking();
        if (!channel.isWritable() && channel.isActive())
            checks = context.executor()
                    .scheduleWithFixedDelay(() -> check(channel), CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
        context.fireChannelWritabilityChanged();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        stopChecking();
    }

    private void check(Channel channel) {
        long unread = channel.bytesBeforeWritable();
        stuckMillis = unread < charged ? 0 : stuckMillis + CHECK_MILLIS;
        if (stuckMillis < GatewayLimits.PATIENCE.toMillis() && channel.isActive() && budget.tryTake(unread - charged)) {
            charged = unread;
        } else {
            var _ = channel.close();
        }
    }

    private void stopChecking() {
        if (checks != null) checks.cancel(false);
        checks = null;
        budget.giveBack(charged);
        charged = 0;
        stuckMillis = 0;
    }
}
