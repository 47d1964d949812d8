package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.StreamId;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two streams have a backlog on one node when epochs resume. */
class SlowStartTest extends Script {
    private static final List<String> STREAMS = List.of("first", "second");
    private static final int BATCHES = 100;

    @AfterEach
    void end() {
        trial.close();
    }

    @Test
    void afterALongOutageTheFirstEpochTakesALittleOfEachStreamAndTheRestSoonFollows() {
        commitOnce();
        List<Peer> before = state.members().stream().map(Member::peer).toList();
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(server -> server.handicaps.diskDelayNanos = SECOND / 10);
        world.servers.forEach(Server::start);
        within(
                30,
                () -> before.stream().noneMatch(state::isMember)
                        && state.members().size() == before.size());
        world.timeline.runFor(SECOND / 10);

        assertThat(firstEpochWithBacklog()).allMatch(taken -> taken > 0 && taken < BATCHES / 4);
        within(10, () -> taken().stream().allMatch(taken -> taken == BATCHES));
    }

    @Test
    void afterAnOrdinaryFailoverItTakesAll() {
        commitOnce();
        Server victim = follower();
        victim.kill();
        within(5, () -> state.member(victim.name) == null);

        assertThat(firstEpochWithBacklog()).containsOnly((long) BATCHES);
    }

    @Test
    void oneCommitBetweenEachTwoFaultsIsNoLongOutage() {
        commitOnce();
        for (int round = 1; round <= 20; round++) {
            answer(leader(), move(round));
            long generation = state.generation();
            Server victim = follower();
            victim.kill();
            victim.start();
            within(5, () -> state.generation() > generation);
        }

        assertThat(firstEpochWithBacklog()).containsOnly((long) BATCHES);
    }

    private void commitOnce() {
        serve();
        answer(leader(), move(0));
        world.timeline.runFor(2 * SECOND);
    }

    private List<Long> firstEpochWithBacklog() {
        for (String stream : STREAMS)
            for (long offset = 0; offset < BATCHES; offset++) {
                byte[] event = Ledger.event(stream + offset, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2);
                ask(leader(), new Request.Produce(0, 0, source(), stream, offset, offset + 1, 1, event));
            }
        within(10, () -> taken().stream().anyMatch(taken -> taken > 0));
        return taken();
    }

    private List<Long> taken() {
        return STREAMS.stream()
                .map(stream -> state.stream(new StreamId(source(), stream)).next())
                .toList();
    }

    private int source() {
        return state.job().catalog().sourceIndex("moves");
    }
}
