package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator who is not sure that a rollback took effect runs it again. */
class RepeatedRollbackTest extends Script {
    private static final JobSpec GOOD = LedgerJob.version(2);
    private static final JobSpec FAULTY = LedgerJob.version(4);

    @BeforeEach
    void rollBackOnce() {
        serve();
        deploy(GOOD);
        deploy(FAULTY);
        assertSwitchesTo(GOOD, false);
    }

    @Test
    void aSecondRollbackIsRefusedEvenAfterAPauseAndARestart() {
        assertRefused(false, "rolled back already");

        assertThat(answer(leader(), new AdminRequest.Pause(0, true))).isInstanceOf(Reply.Done.class);
        assertThat(answer(leader(), new AdminRequest.Pause(0, false))).isInstanceOf(Reply.Done.class);
        deploy(GOOD);
        world.servers.forEach(Server::kill);
        world.servers.forEach(Server::start);
        within(60, () -> world.servers.stream().allMatch(Server::ready));

        assertRefused(false, "rolled back already");
    }

    @Test
    void anUndoIsSafeToRepeatTooAndCanBeRolledBack() {
        assertSwitchesTo(FAULTY, true);
        assertRefused(true, "nothing to undo");
        assertSwitchesTo(GOOD, false);
    }

    @Test
    void aLaterDeployCanBeRolledBack() {
        deploy(FAULTY);
        assertRefused(true, "nothing to undo");
        assertSwitchesTo(GOOD, false);
    }

    private void assertSwitchesTo(JobSpec job, boolean undo) {
        assertThat(rollBack(undo)).isInstanceOf(Reply.Done.class);
        assertThat(state.job().spec().isLike(job)).isTrue();
    }

    private void assertRefused(boolean undo, String reason) {
        int version = state.job().number();
        assertThat(rollBack(undo))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).contains(reason));
        assertThat(state.job().number()).isEqualTo(version);
    }

    private Reply rollBack(boolean undo) {
        return answer(leader(), new AdminRequest.RollBack(0, state.job().number(), List.of(), undo));
    }

    private void deploy(JobSpec job) {
        assertThat(answer(leader(), new AdminRequest.Deploy(0, Deployment.of(job))))
                .isInstanceOf(Reply.Done.class);
    }
}
