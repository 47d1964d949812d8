package io.tidetable.node.jobs;

import io.tidetable.client.internal.jobs.NodeNeeds;
import io.tidetable.core.spi.cluster.OtherJobs;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** How a node's own process asks {@link NodeNeeds}. It uses the nodes' account, so no operator's rights hide a job from it. */
final class JobsNeeds implements OtherJobs {
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Between two looks at the status, while the jobs' processes hand over. */
    private static final Duration HANDOVER_WAIT = Duration.ofSeconds(3);

    /** An older answer may have been given for an earlier retirement. */
    private static final Duration TRUSTED = Duration.ofSeconds(1);

    private record Heard(Status status, long nanos) {}

    private final BooleanSupplier hasNoNamedJobs;
    private final Supplier<Optional<Status>> ofAllJobs;
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile Optional<Heard> last = Optional.empty();

    /** @param ofAllJobs blocks, and is empty if this node does not answer */
    JobsNeeds(BooleanSupplier hasNoNamedJobs, Supplier<Optional<Status>> ofAllJobs) {
        this.hasNoNamedJobs = hasNoNamedJobs;
        this.ofAllJobs = ofAllJobs;
    }

    @Override
    public boolean mayNeed(String node) {
        if (hasNoNamedJobs.getAsBoolean()) return false;
        if (asking.compareAndSet(false, true)) Thread.startVirtualThread(this::refresh);
        return last.filter(heard -> System.nanoTime() - heard.nanos < TRUSTED.toNanos())
                .map(heard -> NodeNeeds.isInUse(heard.status, node))
                .orElse(true);
    }

    /** As {@link ProcessRole#objection}. */
    Optional<Reply> objection(AdminRequest.Retire retire) {
        if (hasNoNamedJobs.getAsBoolean()) return Optional.empty();
        Optional<Status> status = current();
        if (status.isEmpty())
            return Optional.of(new Reply.Refused(
                    retire.id(), Refusal.UNAVAILABLE, "no controller has said which nodes are needed"));
        return status.filter(all -> NodeNeeds.isInUse(all, retire.node()))
                .map(_ -> new Reply.Refused(retire.id(), Refusal.INVALID, NodeNeeds.whyNotRetired(retire.node())));
    }

    /**
     * Blocks while a named job may need that node, which is about to stop. A process that is out of its job cannot hand over, but
     * the job may do without the node all the same.
     *
     * @param processes completes when the node's processes of named jobs have ended, and says whether all have handed over
     */
    void awaitRelease(String node, boolean returning, CompletableFuture<Boolean> processes) {
        while (!processes
                .copy()
                .completeOnTimeout(false, HANDOVER_WAIT.toNanos(), TimeUnit.NANOSECONDS)
                .join()) {
            boolean ended = processes.isDone();
            if (hasNoNamedJobs.getAsBoolean()
                    || current()
                            .filter(all -> ended
                                    ? !NodeNeeds.holdsUpStop(all, node, returning)
                                    : !NodeNeeds.isInUse(all, node))
                            .isPresent()) return;
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private void refresh() {
        try {
            last = current().map(status -> new Heard(status, System.nanoTime()));
            LockSupport.parkNanos(PAUSE.toNanos());
        } finally {
            asking.set(false);
        }
    }

    private Optional<Status> current() {
        return ofAllJobs.get().filter(status -> !status.controller().isEmpty());
    }
}
