package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where the balancer leaves 100 partitions of five nodes, and whether it then leaves them alone. */
class BalancingTest extends Script {
    private static final int EVENTS = 1000;

    private long offset;

    BalancingTest() {
        super(Mode.FAULTS, setup(5, 100, 2, true));
    }

    @Test
    void aNodeThatReturnsWithMoreWeightGetsItsShareAndNoMore() {
        serve();
        Server heavy = follower();
        heavy.kill();
        heavy.weight = 6;
        heavy.start();
        world.timeline.runFor(150 * SECOND);

        assertThat(owned(heavy)).isBetween(56L, 62L);
        assertStill(20);
    }

    @Test
    void everyNodeStandsByForAShareOfEachOwnerAlsoAfterOneHasReturnedEmpty() {
        serve();
        assertStandbysSpread();

        Server returning = follower();
        returning.kill();
        world.timeline.runFor(30 * SECOND);
        returning.start();
        world.timeline.runFor(150 * SECOND);

        assertStandbysSpread();
        assertStill(20);
    }

    /** Each node owns about 20 partitions, and has four others to stand by for them. */
    private void assertStandbysSpread() {
        Map<List<String>, Long> byPair = IntStream.range(0, state.partitions())
                .mapToObj(partition ->
                        state.placement(partition).assigned().names().subList(0, 2))
                .collect(Collectors.groupingBy(pair -> pair, Collectors.counting()));
        assertThat(byPair)
                .hasSize(20)
                .allSatisfy((_, count) -> assertThat(count).isBetween(2L, 8L));
    }

    @Test
    void aLastingHotKeyHasOtherPartitionsMovedAwayOnce() {
        serve();
        load(() -> ACCOUNT.name());
        world.timeline.runFor(120 * SECOND);

        assertThat(owned(owner(partition(ACCOUNT)))).isLessThan(15);
        assertStill(20);
    }

    @Test
    void aHotKeyThatChangesEveryFewSecondsMovesNothing() {
        serve();
        load(() -> "hot" + world.now() / (3 * SECOND));

        assertStill(180);
    }

    @Test
    void anOwnerThatIsLateUnderAFloodOfUpdatesIsNotTakenForSlow() {
        serve();
        Server flooded = owner(partition(ACCOUNT));
        flooded.handicaps.workSlowdown = 400;
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        world.timeline.every(
                MILLI / 20, () -> ask(flooded, new Request.Update(0, 0, ++offset, 0, state.committed(), body)));

        assertStill(5);
        assertThat(state.nodes().fenced()).isEmpty();
    }

    private void assertStill(int seconds) {
        long routingVersion = state.routingVersion();
        world.timeline.runFor(seconds * SECOND);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }

    /** Each event makes two records, of which three in ten are for the hot account. */
    private void load(Supplier<String> hot) {
        world.timeline.every(500 * MILLI, () -> {
            var events = new ByteArrayOutputStream();
            for (int i = 0; i < EVENTS; i++) {
                String account = i % 10 < 6 ? hot.get() : "a" + i;
                events.writeBytes(Ledger.event(
                        "e" + i, new Ledger.Key(Ledger.ACCOUNTS, account), new Ledger.Key(Ledger.TARGETS, "t"), 2));
            }
            ask(
                    leader(),
                    new Request.Produce(
                            0, 0, move(0).source(), "s", offset, offset + EVENTS, EVENTS, events.toByteArray()));
            offset += EVENTS;
        });
    }
}
