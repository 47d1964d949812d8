package io.tidetable.node.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.node.Statuses;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JobsNeedsTest {
    private volatile Status status = Statuses.of("n2", "draining", true);
    private final JobsNeeds needs = new JobsNeeds(() -> false, () -> Optional.of(status));

    @Test
    void theNodeItselfRefusesToRetireANodeThatAJobNeeds() {
        assertThat(refusal()).contains(Refusal.INVALID);
        status = Statuses.of("", "down", false);
        assertThat(refusal()).contains(Refusal.UNAVAILABLE);
        status = Statuses.of("n2", "drained", false);
        assertThat(refusal()).isEmpty();
    }

    @Test
    @Timeout(60)
    void aNodeMayBeNeededUntilTheJobsHaveSaidOtherwise() throws InterruptedException {
        assertThat(needs.mayNeed("n1")).isTrue();
        status = Statuses.of("n2", "drained", false);
        while (needs.mayNeed("n1")) Thread.sleep(10);
    }

    @Test
    @Timeout(60)
    void aDrainedNodeDoesNotWaitForAProcessThatCannotHandOver() {
        status = Statuses.of("n2", "drained", false);
        var neverEnds = new CompletableFuture<Boolean>();

        needs.awaitRelease("n1", false, neverEnds);

        assertThat(neverEnds).isNotDone();
    }

    @Test
    @Timeout(60)
    void aProcessThatEndedWithoutAHandoverIsWaitedOutUntilItsJobHasNewCopies() {
        Iterator<Boolean> holdsCopies = List.of(true, true, false).iterator();
        var repairing =
                new JobsNeeds(() -> false, () -> Optional.of(Statuses.of("n2", "draining", holdsCopies.next())));

        repairing.awaitRelease("n1", false, CompletableFuture.completedFuture(false));

        assertThat(holdsCopies).isExhausted();
    }

    private Optional<Refusal> refusal() {
        return needs.objection(new AdminRequest.Retire(0, "n1")).map(reply -> ((Reply.Refused) reply).reason());
    }
}
