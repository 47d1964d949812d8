package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedUpdatesTest extends Script {
    @Test
    void onlyAResumeLetsUpdatesThroughAgain() {
        serve();
        change(new AdminRequest.Deploy(0, Deployment.of(LedgerJob.version(2))));
        assertThat(update(1)).isInstanceOf(Reply.Saved.class);
        change(new AdminRequest.Pause(0, true, true));

        assertThat(update(1)).as("the retry of a saved update").isInstanceOf(Reply.Saved.class);
        assertBusy(update(2));
        int version = state.job().number();
        for (AdminRequest request : List.of(
                new AdminRequest.Pause(0, true),
                new AdminRequest.Deploy(0, Deployment.of(LedgerJob.version(4))),
                new AdminRequest.RollBack(0, version + 1, List.of(), false))) {
            change(request);
            assertBusy(update(2));
        }

        change(new AdminRequest.Pause(0, false));
        assertThat(update(2)).isInstanceOf(Reply.Saved.class);
    }

    private void change(AdminRequest request) {
        assertThat(answer(leader(), request)).isNotInstanceOf(Reply.Refused.class);
        world.timeline.runFor(SECOND);
    }

    private Reply update(int key) {
        return answer(owner(partition(ACCOUNT)), LateRetriesTest.update(key, 0));
    }

    private static void assertBusy(Reply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.BUSY));
    }
}
