package io.tidetable.gateway.pipeline;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Intake;
import io.tidetable.gateway.request.Failure;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Watches a client that leaves its replies unread. The client may still be writing a pipeline, so the {@link Intake} reads
 * on. The client is disconnected after {@link GatewayLimits#PATIENCE} in which it has neither read nor written, or at the
 * next check if the budget for unread replies has no room for them.
 */
final class UnreadReplies extends ChannelInboundHandlerAdapter {
    private static final long CHECK_MILLIS = 250;

    private final Budget budget;
    private final Intake intake;
    private final Protocol protocol;
    private long charged;
    private long heldRequestBytes;
    private long stuckMillis;
    private @Nullable ScheduledFuture<?> checks;

    UnreadReplies(Budget budget, Intake intake, Protocol protocol) {
        this.intake = intake;
        this.protocol = protocol;
        this.budget = budget;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        Channel channel = context.channel();
        stopChecking();
        if (!channel.isWritable() && channel.isActive())
            checks = context.executor()
                    .scheduleWithFixedDelay(() -> check(channel), CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
        else tellIntake(channel, false);
        context.fireChannelWritabilityChanged();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        stopChecking();
    }

    private void check(Channel channel) {
        long unread = channel.bytesBeforeWritable();
        boolean reads = unread < charged;
        boolean writes = intake.heldBytes() > heldRequestBytes;
        heldRequestBytes = intake.heldBytes();
        stuckMillis = reads || writes ? 0 : stuckMillis + CHECK_MILLIS;
        if (stuckMillis < GatewayLimits.PATIENCE.toMillis() && channel.isActive() && budget.tryTake(unread - charged)) {
            charged = unread;
            tellIntake(channel, !reads);
        } else {
            var _ = channel.close();
        }
    }

    private void tellIntake(Channel channel, boolean stuck) {
        ChannelHandlerContext gate = channel.pipeline().context(intake);
        if (gate == null) return;
        intake.setRepliesStuck(gate, stuck);
        if (stuck && intake.lacksRoom() && stuckMillis >= GatewayLimits.DEADLINE.toMillis())
            intake.dropTheRest(
                    gate,
                    new Intake.Farewell(
                            protocol.turnAway(
                                    Failure.Kind.TOO_LARGE.because(
                                            "a node holds at most " + GatewayLimits.PIPELINED_BYTES
                                                    + " bytes of requests whose clients read no"
                                                    + " replies, so no request from here on was run; send shorter pipelines, or read while writing"))));
    }

    private void stopChecking() {
        if (checks != null) checks.cancel(false);
        checks = null;
        budget.giveBack(charged);
        charged = 0;
        stuckMillis = 0;
        heldRequestBytes = 0;
    }
}
