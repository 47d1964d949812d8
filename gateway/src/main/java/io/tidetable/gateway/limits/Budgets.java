package io.tidetable.gateway.limits;

import io.tidetable.gateway.request.Failure;
import io.tidetable.wire.jobs.JobDirectory;
import java.util.function.Supplier;

/** What all of a node's gateway connections share; see {@link GatewayLimits}. */
public record Budgets(
        Budget inFlight,
        Budget uploads,
        Budget largeReplies,
        Budget unread,
        Budget waitingReplies,
        Budget readAhead,
        Budget wideReads,
        Budget pipelined,
        JobRoom jobs) {
    public Budgets(GatewayLimits.Memory memory, Supplier<JobDirectory> directory) {
        this(new Budget(GatewayLimits.IN_FLIGHT), new Budget(memory.uploadBytes()), memory, directory);
    }

    private Budgets(Budget inFlight, Budget uploads, GatewayLimits.Memory memory, Supplier<JobDirectory> directory) {
        this(
                inFlight,
                uploads,
                new Budget(memory.largeReplyBytes()),
                new Budget(GatewayLimits.UNREAD_BYTES),
                new Budget(GatewayLimits.WAITING_REPLIES),
                new Budget(GatewayLimits.READ_AHEAD_BYTES),
                new Budget(GatewayLimits.WIDE_READS),
                new Budget(GatewayLimits.PIPELINED_BYTES),
                new JobRoom(directory, new JobShares(inFlight), new JobShares(uploads)));
    }

    public static Failure tooManyInFlight() {
        return Failure.Kind.BUSY.because("too many requests are in flight on this node");
    }

    public static Failure tooManyReplies() {
        return Failure.Kind.BUSY.because("this node holds too many large replies");
    }
}
