package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that the controller accepts, and other nodes cannot load. No checkpoint covers the first job's lineage meanwhile. */
class UnloadableJobTest extends Script {
    private static final String PROBLEM = "job version 2 cannot be loaded on this node: a file is missing";

    private long offset;

    UnloadableJobTest() {
        super(Mode.FAULTS, withRareCheckpoints(5, 5));
    }

    @BeforeEach
    void commitUnderTheFirstJob() {
        serve();
        commitAnEvent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusNamesItAndARollbackEndsIt(boolean restartFirst) {
        deployUnloadableOn(world.servers);
        assertThat(status().problems()).anyMatch(problem -> problem.contains(PROBLEM));
        if (restartFirst) restartUnserved();

        deploy(1);
        commitAnEvent();
        restartAll();
        commitAnEvent();

        assertThat(status().problems()).noneMatch(problem -> problem.contains(PROBLEM));
    }

    @Test
    void aNodeGoesOnOnceItCanLoadIt() {
        deployUnloadableOn(List.of(follower()));

        world.servers.forEach(server -> server.handicaps.unloadableJobs.clear());

        commitAnEvent();
        world.timeline.runFor(world.setup.tuning().stallAfter().toNanos());
        within(30, () -> world.servers.stream().allMatch(Server::ready));
        assertThat(status().problems()).noneMatch(problem -> problem.contains(PROBLEM));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersGoOnWithoutANodeThatCannotLoadTheRunningJob(boolean allRestart) {
        Server lacking = follower();
        lacking.handicaps.unloadableJobs.add(LedgerJob.version(1));
        if (allRestart) {
            restartUnserved();
        } else {
            lacking.cutPower();
            world.timeline.runFor(5 * SECOND);
            lacking.start();
        }

        for (int i = 0; i < 20; i++) {
            world.timeline.runFor(4 * SECOND);
            Server other = world.servers.get((world.servers.indexOf(lacking) + 1) % world.servers.size());
            assertThat(answer(other, move(offset++))).isInstanceOf(Reply.Committed.class);
        }
        assertThat(owned(lacking)).isZero();

        lacking.handicaps.unloadableJobs.clear();
        within(60, () -> owned(lacking) > 0);
        commitAnEvent();
    }

    @Test
    void itsLineageWaitsUntilItLoadsAgain() {
        deploy(2);
        commitAnEvent();
        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(LedgerJob.version(2)));
        restartUnserved();
        deploy(1);
        world.timeline.runFor(2 * SECOND);
        assertThat(status().problems()).anyMatch(problem -> problem.contains(PROBLEM));

        world.servers.forEach(server -> server.handicaps.unloadableJobs.clear());

        within(30, () -> world.servers.stream().allMatch(Server::ready));
        commitAnEvent();
        assertThat(state.nodes().fenced())
                .as("the nodes that were the last to try again")
                .isEmpty();
    }

    @Test
    void aMendedJarReplaysTheLineageOfAVersionThatNoLongerLoads() {
        Reply.Row before = runAndLoseEdition(2);

        deploy(mended(2));

        assertServesAgain(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJarThatComputesOtherRowsServesNoneAndLeavesBothWaysOpen(boolean loadsAgain) {
        Reply.Row before = runAndLoseEdition(2);
        long committed = state.committed();

        deploy(4);
        world.timeline.runFor(30 * SECOND);
        assertThat(state.committed()).isEqualTo(committed);
        assertThat(status().problems())
                .anyMatch(problem -> problem.matches(".*replayed to another digest.*deploy a jar.*"))
                .noneMatch(problem -> problem.contains("accept-replay"))
                .anyMatch(problem -> problem.contains("Version 3 replays its work"));

        if (loadsAgain) world.servers.forEach(server -> server.handicaps.unloadableJobs.clear());
        else deploy(mended(2));
        assertServesAgain(before);
    }

    @Test
    void noRecoveryNeedsAReplacedVersionForLong() {
        deploy(2);
        world.timeline.runFor(3 * SECOND);

        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(LedgerJob.version(1)));
        restartAll();

        commitAnEvent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersGoOnWithoutNodesThatCannotLoadANewJob(boolean controllerToo) {
        List<Server> lacking = controllerToo ? List.of(follower(), leader()) : List.of(follower());
        deployUnloadableOn(lacking);
        world.timeline.runFor(10 * SECOND);

        Server other = world.servers.stream()
                .filter(server -> !lacking.contains(server))
                .findFirst()
                .orElseThrow();
        assertThat(answer(other, move(offset++))).isInstanceOf(Reply.Committed.class);

        lacking.forEach(server -> server.handicaps.unloadableJobs.clear());
        within(90, () -> lacking.stream().allMatch(server -> owned(server) > 0));
        commitAnEvent();
    }

    @Test
    void noNodeIsFencedForANewJobThatNoneCanLoad() {
        deployUnloadableOn(world.servers);
        world.timeline.runFor(30 * SECOND);

        assertThat(state.nodes().fenced()).isEmpty();
    }

    /** Returns the row that the edition has changed. */
    private Reply.Row runAndLoseEdition(int edition) {
        deploy(edition);
        commitAnEvent();
        var row = (Reply.Row) read(ACCOUNT, state.committed());
        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(LedgerJob.version(edition)));
        restartUnserved();
        return row;
    }

    private void assertServesAgain(Reply.Row before) {
        within(
                60,
                () -> world.servers.stream().allMatch(Server::ready)
                        && state.jobs().size() == 1);
        assertThat(((Reply.Row) read(ACCOUNT, state.committed())).row()).isEqualTo(before.row());
        commitAnEvent();
        restartAll();
        commitAnEvent();
        assertThat(status().problems()).noneMatch(problem -> problem.contains(PROBLEM));
    }

    /** Another jar with the same folds. */
    private static JobSpec mended(int edition) {
        return new JobSpec(new byte[1], LedgerJob.version(edition).parameters());
    }

    private void deployUnloadableOn(List<Server> servers) {
        servers.forEach(server -> server.handicaps.unloadableJobs.add(LedgerJob.version(2)));
        deploy(2);
        world.timeline.runFor(3 * SECOND);
    }

    private void restartUnserved() {
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
        world.timeline.runFor(10 * SECOND);
    }

    private void deploy(int edition) {
        deploy(LedgerJob.version(edition));
    }

    private void deploy(JobSpec job) {
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(job))))
                .isInstanceOf(Reply.Done.class);
    }

    private void commitAnEvent() {
        assertThat(answer(leader(), move(offset++))).isInstanceOf(Reply.Committed.class);
    }
}
