package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Relays pass the first round on before the opening, and the manifest still decides what is folded (R2). */
class EarlyRelayTest extends Script {
    private final Set<Long> relayedLate = new HashSet<>();
    private int relayedEarly;
    private long offset;

    EarlyRelayTest() {
        super(Mode.FAULTS, setup(9, 18, 2, false));
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToExecutor.RelayedEarly) relayedEarly++;
                if (message instanceof ToExecutor.Relayed relayed && relayed.round() == 0)
                    relayedLate.add(relayed.epoch());
            }
        });
    }

    @Test
    void aSteadyReadersBlocksNeverWaitForTheOpening() {
        serve();
        Server reader = follower();
        // Otherwise the opening would be as quick as the blocks.
        world.network.delay(reader, leader(), TrafficClass.PROMPT, 5 * MILLI);
        world.timeline.every(50 * MILLI, () -> ask(reader, move(offset++)));
        world.timeline.runFor(SECOND);
        relayedLate.clear();
        long epoch = state.committed();

        world.timeline.runFor(3 * SECOND);

        assertThat(state.committed()).isGreaterThan(epoch + 5);
        assertThat(relayedEarly).isPositive();
        assertThat(relayedLate).isEmpty();
    }

    /** All nodes offer the same offset, each with an event for an account of its own. */
    @Test
    void onlyTheAdmittedAttemptIsFolded() {
        serve();
        Map<Server, List<List<Reply>>> replies = new HashMap<>();
        for (Server reader : world.servers) world.network.delay(reader, leader(), TrafficClass.PROMPT, 5 * MILLI);
        for (; offset < 10; offset++) {
            for (Server reader : world.servers)
                replies.computeIfAbsent(reader, _ -> new ArrayList<>()).add(ask(reader, batchOf(reader, "s", offset)));
            world.timeline.runFor(SECOND);
        }

        assertThat(relayedEarly).isPositive();
        for (Server reader : world.servers) {
            long taken = replies.get(reader).stream()
                    .filter(answer -> answer.getFirst() instanceof Reply.Committed)
                    .count();
            assertThat(eventsOf(reader)).isEqualTo(taken);
        }
    }

    @Test
    void aReaderThatNoRelayHasExpectedIsFoldedToo() {
        serve();
        Server steady = follower();
        world.network.delay(steady, leader(), TrafficClass.PROMPT, 5 * MILLI);
        world.timeline.every(50 * MILLI, () -> ask(steady, move(offset++)));
        for (Server reader : world.servers) {
            world.timeline.runFor(SECOND);
            delayBlocks(reader, 20 * MILLI);

            assertThat(answer(reader, batchOf(reader, reader.name, 0))).isInstanceOf(Reply.Committed.class);

            assertThat(eventsOf(reader)).isOne();
            delayBlocks(reader, 0);
        }
    }

    private void delayBlocks(Server reader, long nanos) {
        for (Server relay : world.servers) world.network.delay(reader, relay, TrafficClass.EPOCH, nanos);
    }

    private Request.Produce batchOf(Server reader, String stream, long at) {
        byte[] event = Ledger.event(stream + at, accountOf(reader), new Ledger.Key(Ledger.TARGETS, "t"), 2);
        return new Request.Produce(0, 0, move(0).source(), stream, at, at + 1, 1, event);
    }

    private long eventsOf(Server reader) {
        byte[] row = ((Reply.Row) read(accountOf(reader), state.committed())).row();
        return Ledger.row(row, 0, row.length)[Ledger.COUNT];
    }

    private static Ledger.Key accountOf(Server reader) {
        return new Ledger.Key(Ledger.ACCOUNTS, "a" + reader.index);
    }

    /** Producers come and go, and resend through other nodes, so relays guess wrong. */
    @Test
    void everyEventIsFoldedOnceWhateverTheRelaysGuess() {
        work();
        trial.clients.setLossRate(0.1);
        world.network.setHiccupRate(0.005);
        world.timeline.runFor(30 * SECOND);
        world.network.setHiccupRate(0);
        trial.clients.setLossRate(0);

        trial.settle(Set.of());

        trial.judge();
        assertThat(relayedEarly).isPositive();
        assertThat(relayedLate).isNotEmpty();
    }
}
