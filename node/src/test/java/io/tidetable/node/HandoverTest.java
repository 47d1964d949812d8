package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.Caller;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoverTest {
    private static final Duration AMPLE = Duration.ofMinutes(1);
    private static final Duration BRIEF = Duration.ofMillis(300);
    private static final Reply DONE = new Reply.Done(0);
    private static final Reply EMPTIED = report("n2", "draining", false);

    @Test
    void theLimitIsBlamedWhileThereIsAController() {
        assertThat(Handover.obstacle(reportNaming("n2")))
                .contains("handover-limit")
                .doesNotContain("controller");
        assertThat(Handover.obstacle(reportNaming(""))).isEqualTo("there is no controller");
    }

    @Test
    void aRefusedHandoverIsAskedForAgain() throws InterruptedException {
        Reply up = report("n2", "up", true);
        var node = new Scripted(up, refused(Refusal.BUSY), up, refused(Refusal.UNAVAILABLE), up, DONE, EMPTIED);

        assertThat(new Handover("n1", node, AMPLE).run(false)).isTrue();
        assertThat(node.handOvers).isEqualTo(3);
    }

    @Test
    void aHandoverThatANewIncarnationHasForgottenIsAskedForAgain() throws InterruptedException {
        var node = new Scripted(
                report("n2", "draining", true), refused(Refusal.UNAVAILABLE), report("n2", "up", false), DONE, EMPTIED);

        assertThat(new Handover("n1", node, AMPLE).run(false)).isTrue();
        assertThat(node.handOvers).isEqualTo(1);
    }

    @Test
    void aNodeThatIsStillNeededOrCannotKnowHasNotHandedOver() throws InterruptedException {
        for (Reply last :
                List.of(report("n2", "draining", true), report("n1", "draining", false), report("", "draining", false)))
            assertThat(new Handover("n1", new Scripted(last), BRIEF).run(false)).isFalse();
    }

    @Test
    void aNodeThatANamedJobNeedsHasNotHandedOver() throws InterruptedException {
        var node = new Scripted(EMPTIED);
        node.waitsForJobs = true;

        assertThat(new Handover("n1", node, BRIEF).run(false)).isFalse();
    }

    private static Reply reportNaming(String controller) {
        return report(controller, "up", true);
    }

    private static Reply report(String controller, String state, boolean holdsCopies) {
        return new Reply.StatusReport(0, Statuses.of(controller, state, holdsCopies));
    }

    private static Reply refused(Refusal reason) {
        return new Reply.Refused(0, reason, "not now");
    }

    /** Gives its replies in turn, and then repeats the last. */
    private static final class Scripted implements Handover.Leaver {
        private final Deque<Reply> replies;
        int handOvers;
        boolean waitsForJobs;

        Scripted(Reply... replies) {
            this.replies = new ArrayDeque<>(List.of(replies));
        }

        @Override
        public void handle(Request request, Caller caller) {
            if (request instanceof AdminRequest.HandOver) handOvers++;
            caller.reply(replies.size() > 1 ? replies.removeFirst() : replies.getFirst());
        }

        @Override
        public boolean isBlank() {
            return false;
        }

        @Override
        public boolean waitsForJobs() {
            return waitsForJobs;
        }

        @Override
        public boolean hasFailed() {
            return false;
        }
    }
}
