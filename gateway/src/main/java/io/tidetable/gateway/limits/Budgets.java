package io.tidetable.gateway.limits;

import io.tidetable.gateway.request.Failure;

/** What all of a node's gateway connections share; see {@link GatewayLimits}. */
public record Budgets(
        Budget inFlight,
        Budget uploads,
        Budget largeReplies,
        Budget unread,
        Budget waitingReplies,
        Budget readAhead,
        Budget wideReads,
        Budget pipelined) {
    public Budgets() {
        this(
                new Budget(GatewayLimits.IN_FLIGHT),
                new Budget(GatewayLimits.UPLOAD_BYTES),
                new Budget(GatewayLimits.LARGE_REPLY_BYTES),
                new Budget(GatewayLimits.UNREAD_BYTES),
                new Budget(GatewayLimits.WAITING_REPLIES),
                new Budget(GatewayLimits.READ_AHEAD_BYTES),
                new Budget(GatewayLimits.WIDE_READS),
                new Budget(GatewayLimits.PIPELINED_BYTES));
    }

    public static Failure tooManyInFlight() {
        return Failure.Kind.BUSY.because("too many requests are in flight on this node");
    }

    public static Failure tooManyReplies() {
        return Failure.Kind.BUSY.because("this node holds too many large replies");
    }
}
