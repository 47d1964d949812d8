package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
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
        within(30, () -> world.servers.stream().allMatch(Server::ready));
        assertThat(status().problems()).noneMatch(problem -> problem.contains(PROBLEM));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersGoOnWithoutANodeThatCannotLoadTheRunningJob(boolean allRestart) {
        Server lacking = follower();
        lacking.handicaps.unloadableJobs.add(1);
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
        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(2));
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
    void expectedToFailARollbackIsAWayOnFromAVersionThatHasChangedRows() {
        deploy(2);
        commitAnEvent();
        world.timeline.runFor(SECOND);
        world.servers.forEach(server -> server.handicaps.unloadableJobs.add(2));
        restartUnserved();
        deploy(1);
        world.timeline.runFor(30 * SECOND);
        assertThatThrownBy(() -> assertThat(world.servers).allMatch(Server::ready))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void expectedToFailTheOthersGoOnWithoutANodeThatCannotLoadANewJob() {
        deployUnloadableOn(List.of(follower()));
        long committed = state.committed();
        world.timeline.runFor(60 * SECOND);
        assertThatThrownBy(() -> assertThat(state.committed()).isGreaterThan(committed))
                .isInstanceOf(AssertionError.class);
    }

    private void deployUnloadableOn(List<Server> servers) {
        servers.forEach(server -> server.handicaps.unloadableJobs.add(2));
        deploy(2);
        world.timeline.runFor(3 * SECOND);
    }

    private void restartUnserved() {
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
        world.timeline.runFor(10 * SECOND);
    }

    private void deploy(int edition) {
        assertThat(answer(leader(), new AdminRequest.Deploy(0, LedgerJob.deployment(LedgerJob.version(edition)))))
                .isInstanceOf(Reply.Done.class);
    }

    private void commitAnEvent() {
        assertThat(answer(leader(), move(offset++))).isInstanceOf(Reply.Committed.class);
    }
}
