package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What epochs take of streams that have a backlog on one node. */
class EpochSharesTest extends Script {
    private static final List<String> STREAMS = List.of("first", "second");
    private static final int BATCHES = 100;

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
    void afterAFailoverTheFirstEpochTakesWhatEarlierOnesHaveShownToFit() {
        commitOnce();
        offer("earlier", 0);
        within(10, () -> next("earlier") == BATCHES);
        world.timeline.runFor(SECOND);
        Server victim = follower();
        victim.kill();
        within(5, () -> state.member(victim.name) == null || state.nodes().spares(victim.name));

        assertThat(firstEpochWithBacklog()).containsOnly((long) BATCHES);
    }

    @Test
    void andNoLessThanTheEpochAfterIt() {
        commitOnce();
        Server victim = follower();
        victim.kill();
        within(5, () -> state.member(victim.name) == null);

        long first = firstEpochWithBacklog().getFirst();
        within(2, () -> taken().getFirst() > first);

        assertThat(taken().getFirst() - first).isLessThanOrEqualTo(first);
    }

    @Test
    void bulkInputWaitsForItsShareAndMakesNoReadStale() {
        commitOnce();
        world.timeline.runFor(5 * SECOND);
        offer("bulk", Request.Produce.BULK);
        offer("live", 0);
        within(10, () -> next("live") > 0);
        assertThat(next("live")).isEqualTo(BATCHES);
        assertThat(next("bulk")).isLessThan(BATCHES / 4);

        long began = world.now();
        within(10, () -> {
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
            assertThat(ask(owner(partition(ACCOUNT)), read))
                    .singleElement()
                    .matches(reply -> reply instanceof Reply.Row row && !row.stale());
            return next("bulk") == BATCHES;
        });
        assertThat(world.now() - began).as("it waited for over two intervals").isGreaterThan(SECOND);
    }

    private void commitOnce() {
        serve();
        answer(leader(), move(0));
        world.timeline.runFor(2 * SECOND);
    }

    private List<Long> firstEpochWithBacklog() {
        STREAMS.forEach(stream -> offer(stream, 0));
        within(10, () -> taken().stream().anyMatch(taken -> taken > 0));
        return taken();
    }

    private void offer(String stream, int queuedMillis) {
        for (long offset = 0; offset < BATCHES; offset++) {
            byte[] event = Ledger.event(stream + offset, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2);
            ask(leader(), new Request.Produce(0, 0, source(), stream, offset, offset + 1, 1, event, queuedMillis));
        }
    }

    private List<Long> taken() {
        return STREAMS.stream().map(this::next).toList();
    }

    private long next(String stream) {
        return state.stream(new StreamId(source(), stream)).next();
    }

    private int source() {
        return state.job().catalog().sourceIndex("moves");
    }
}
