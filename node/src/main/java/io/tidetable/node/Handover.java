package io.tidetable.node;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a node's partitions to others before it stops, so that nobody has to recover them. */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final Duration POLL = Duration.ofMillis(100);
    /** How long there may be no controller. One that drains hands over the lead too. */
    private static final Duration CONTROLLER_CHANGE = Duration.ofSeconds(3);

    private static final String TIME_IS_UP =
            "the handover-limit has passed. Raise it to give the partitions more time to move";

    private final String id;
    private final BiConsumer<Request, Caller> node;
    private final long deadlineNanos;

    Handover(String id, BiConsumer<Request, Caller> node, Duration limit) {
        this.id = id;
        this.node = node;
        deadlineNanos = System.nanoTime() + limit.toNanos();
    }

    /**
     * Returns when no partition needs the node and it does not lead, when the cluster cannot take its partitions, or at the deadline.
     *
     * @param returning whether the node comes back with its disk. Otherwise a partition needs it until others have whole copies.
     */
    void run(boolean returning) throws InterruptedException {
        LOG.info(
                returning
                        ? "handing partitions over for a restart, and keeping the copies"
                        : "handing partitions over");
        Reply reply = ask(new AdminRequest.HandOver(0, id, returning));
        boolean moving = reply instanceof Reply.Done;
        long patienceEndsNanos = System.nanoTime() + CONTROLLER_CHANGE.toNanos();
        while (moving) {
            reply = ask(new Request.GetStatus(0));
            if (reply instanceof Reply.StatusReport(long _, Status status)) {
                if (!needs(status)) {
                    LOG.info("handed all partitions over");
                    return;
                }
                if (!status.controller().isEmpty()) patienceEndsNanos = System.nanoTime() + CONTROLLER_CHANGE.toNanos();
            }
            Thread.sleep(POLL);
            moving = System.nanoTime() - patienceEndsNanos < 0 && System.nanoTime() - deadlineNanos < 0;
        }
        LOG.warn("stopping without a full handover, so the followers will recover the rest: {}", obstacle(reply));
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

    private boolean needs(Status status) {
        return status.controller().equals(id)
                || status.nodes().stream().anyMatch(member -> member.id().equals(id) && member.holdsCopies());
    }

    private Reply ask(Request request) {
        Reply late = new Reply.Unknown(0, TIME_IS_UP);
        long leftNanos = deadlineNanos - System.nanoTime();
        if (leftNanos <= 0) return late;
        return OwnCalls.ask(id, node, request, Duration.ofNanos(leftNanos)).orElse(late);
    }
}
