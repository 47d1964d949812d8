package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Version 2 of the job writes a table that version 1 does not. */
class DroppedDutiesTest extends Script {
    private static final List<Duty> WRITERS = List.of(Duty.parse("writers:lately"));

    @BeforeEach
    void deployTheWriter() {
        serve();
        assertThat(deploy(2, List.of())).isInstanceOf(Reply.Done.class);
    }

    @Test
    void aDeployThatDropsATablesWritersMustNameThem() {
        assertThat(deploy(1, List.of()))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).endsWith("--drop writers:lately"));
        assertThat(deploy(1, List.of(Duty.parse("writers:latly")))).isInstanceOf(Reply.Refused.class);
        assertThat(state.job().number()).isEqualTo(2);

        assertThat(deploy(1, WRITERS)).isInstanceOf(Reply.Done.class);
        assertThat(deploy(1, WRITERS)).as("run again").isInstanceOf(Reply.Done.class);
    }

    @Test
    void aRollbackThatDropsATablesWritersMustNameThem() {
        assertThat(answer(leader(), new AdminRequest.RollBack(0, 2, List.of())))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).endsWith("roll back with --drop writers:lately"));
        assertThat(state.job().number()).isEqualTo(2);

        assertThat(answer(leader(), new AdminRequest.RollBack(0, 2, WRITERS))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void aDeployThatDropsAllParametersLeavesAPausedJobPaused() {
        assertThat(answer(leader(), new AdminRequest.Pause(0, true))).isInstanceOf(Reply.Done.class);
        Deployment afresh = Deployment.of(LedgerJob.version(2)).withoutParameters(List.of("*"));
        assertThat(answer(leader(), new AdminRequest.Deploy(0, afresh))).isInstanceOf(Reply.Done.class);
        assertThat(state.job().spec().paused()).isTrue();
    }

    @Test
    void namingWhatTheNewJobStillHasIsRefused() {
        assertThat(deploy(4, WRITERS)).isInstanceOf(Reply.Refused.class);
    }

    private Reply deploy(int version, List<Duty> dropped) {
        return answer(
                leader(),
                new AdminRequest.Deploy(
                        0, Deployment.of(LedgerJob.version(version)).dropping(dropped)));
    }
}
