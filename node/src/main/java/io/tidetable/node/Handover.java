package io.tidetable.node;

import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a node's partitions to others before it stops, so that nobody has to recover them. No obstacle ends it before its limit. */
final class Handover {
    /** The process that stops. Its incarnation may change meanwhile. */
    interface Leaver {
        /** The request may get no answer. */
        void handle(Request request, Caller caller);

        /** Whether its disk has no data of any job. */
        boolean isBlank();

        /** Whether a named job has yet to do without this machine. */
        boolean waitsForJobs();

        /** Whether it has met a reason why it cannot go on. */
        boolean hasFailed();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final Duration POLL = Duration.ofMillis(100);

    /** A request is lost without a word when the controller or the incarnation changes. */
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(2);

    private static final String TIME_IS_UP =
            "the handover-limit has passed. Raise it to give the partitions more time to move";

    private final String id;
    private final Leaver node;
    private final long deadlineNanos;
    private String obstacle = TIME_IS_UP;

    Handover(String id, Leaver node, Duration limit) {
        this.id = id;
        this.node = node;
        deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /**
     * Returns true as soon as no job needs the node, or false at the deadline.
     *
     * @param returning whether the node comes back with its disk. Otherwise a partition needs it until others have whole copies.
     */
    boolean run(boolean returning) throws InterruptedException {
        LOG.info(
                returning
                        ? "handing partitions over for a restart, and keeping the copies"
                        : "handing partitions over");
        while (System.nanoTime() - deadlineNanos < 0 && !node.hasFailed()) {
            if (node.isBlank() || advance(returning)) {
                LOG.info("handed all partitions over");
                return true;
            }
            Thread.sleep(POLL);
        }
        LOG.warn("stopping without a full handover, so the followers will recover the rest: {}", obstacle);
        return false;
    }

    static String obstacle(Reply last) {
        return switch (last) {
            case Reply.Refused refused -> refused.message();
            case Reply.Unknown unknown -> unknown.message();
            case Reply.StatusReport(long _, Status status)
            when status.controller().isEmpty() -> "there is no controller";
            default -> TIME_IS_UP;
        };
    }

    /** Asks for the handover unless it is under way, and returns whether it is complete. */
    private boolean advance(boolean returning) {
        if (!(ask(new Request.GetStatus(0)).orElse(null) instanceof Reply.StatusReport(long _, Status status))
                || status.controller().isEmpty()) return false;
        if (!NodeNeeds.isLeaving(status, id)) {
            var _ = ask(new AdminRequest.HandOver(0, id, returning));
            return false;
        }
        if (NodeNeeds.holdsUpStop(status, id, returning)) return false;
        obstacle = "the handover-limit has passed, and a named job may still need this node";
        return !node.waitsForJobs();
    }

    private Optional<Reply> ask(Request request) {
        long waitNanos = Math.clamp(deadlineNanos - System.nanoTime(), 0, ANSWER_WAIT.toNanos());
        Optional<Reply> reply = OwnCalls.ask(id, node::handle, request, Duration.ofNanos(waitNanos));
        reply.ifPresent(last -> obstacle = obstacle(last));
        return reply;
    }
}
