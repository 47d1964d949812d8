package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Epochs come twice as often, and all that is stated in intervals stays as it was. */
class CommittingTwiceTest extends Script {
    private long offset;

    CommittingTwiceTest() {
        super(Mode.FAULTS, withExactBatches(false));
    }

    @BeforeEach
    void begin() {
        serve();
        Server taker = leader();
        world.timeline.every(100 * MILLI, () -> ask(taker, move(offset++)));
        world.timeline.runFor(5 * SECOND);
    }

    @Test
    void aPauseOfNearlyAnIntervalLeavesReadsFreshAndALongerStallDoesNot() {
        untilSent(ToExecutor.Tick.class, () -> {});
        long before = state.committed();
        world.timeline.runFor(5 * SECOND);
        assertThat(state.committed() - before).isEqualTo(20);

        Server reader = owner(partition(ACCOUNT));
        List<Server> others =
                world.servers.stream().filter(server -> !server.equals(reader)).toList();
        Server paused = others.stream()
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
        // A retransmission would add up to 200 ms to each pause, which is more than the slack.
        world.dice.endLongDelays();
        untilSent(ToExecutor.Tick.class, () -> paused.setPaused(true));
        assertFreshThroughPause(paused, 650, reader, "paused for longer, at the tick");
        world.timeline.runFor(5 * SECOND);
        for (int phase = 0; phase < 250; phase += 25) {
            untilSent(ToExecutor.Tick.class, () -> {});
            world.timeline.runFor(phase * MILLI);
            paused.setPaused(true);
            assertFreshThroughPause(paused, 550, reader, "paused " + phase + " ms after a tick");
            world.timeline.runFor(5 * SECOND);
        }

        others.forEach(server -> server.setPaused(true));
        world.timeline.runFor(SECOND);
        assertThat(stale(reader)).isTrue();
    }

    @Test
    void aCallersKeyLivesAsLongAndItsAnswerCountsIntervals() {
        List<Long> lifetimes = new ArrayList<>();
        Objects.requireNonNull(owner(partition(ACCOUNT)).incarnation()).node().handle(delete(1), new Caller() {
            @Override
            public void reply(Reply reply) {
                lifetimes.add(((Reply.Saved) reply).epochs() * state.intervalNanos());
            }

            @Override
            public String account() {
                return "";
            }
        });
        within(1, () -> !lifetimes.isEmpty());
        assertThat(lifetimes).containsExactly(world.setup.tuning().keyLifetime().toNanos());
    }

    @Test
    void aBackupStatesTheTimeThatAKeyHasLeft() {
        answer(owner(partition(ACCOUNT)), delete(1));
        world.timeline.runFor(10 * SECOND);

        long lifeMillis = world.setup.tuning().keyLifetime().toMillis();
        assertThat(backedUp().getFirst().millisLeft()).isBetween(lifeMillis - 10_500, lifeMillis - 9_000);
    }

    @Test
    void aRestoredKeyIsRememberedForAllTheTimeThatItHadLeft() {
        Server owner = owner(partition(ACCOUNT));
        answer(owner, delete(1));
        world.timeline.runFor(SECOND);
        UsedKeys.Key used = backedUp().getFirst();
        var restored = new UsedKeys.Key(2, used.low(), used.bodyHash(), true, 80_000);
        answer(owner, new Request.RestoreKeys(0, new UsedKeys(partition(ACCOUNT), List.of(restored))));
        long restoredBy = state.committed();

        world.timeline.runFor(79 * SECOND);
        assertThat(backedUp()).extracting(UsedKeys.Key::high).contains(2L);
        assertThat(((Reply.Saved) answer(owner, delete(2))).stamp()).isLessThanOrEqualTo(restoredBy);
    }

    private void assertFreshThroughPause(Server paused, int millis, Server reader, String when) {
        world.timeline.after(millis * MILLI, () -> paused.setPaused(false));
        for (int i = 0; i < 300; i++) {
            world.timeline.runFor(10 * MILLI);
            assertThat(stale(reader)).as(when).isFalse();
        }
    }

    private List<UsedKeys.Key> backedUp() {
        var scan = new Request.ScanKeys(0, partition(ACCOUNT), 0, state.committed());
        return ((Reply.Keys) answer(owner(partition(ACCOUNT)), scan)).used().keys();
    }

    private static Request.Update delete(long key) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        return new Request.Update(0, 0, key, 1, Request.Update.CALLER_KEY, body);
    }

    private boolean stale(Server reader) {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        return ((Reply.Row) answer(reader, read)).stale();
    }
}
