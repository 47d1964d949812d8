package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Caller;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Epochs come twice as often, and all that is stated in intervals stays as it was. */
class CommittingTwiceTest extends Script {
    private long offset;

    CommittingTwiceTest() {
        super(Mode.FAULTS, committing(2));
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
        for (int phase = 0; phase < 250; phase += 25) {
            untilSent(ToRunner.Tick.class, () -> {});
            world.timeline.runFor(phase * MILLI);
            paused.setPaused(true);
            world.timeline.after(450 * MILLI, () -> paused.setPaused(false));
            for (int i = 0; i < 300; i++) {
                world.timeline.runFor(10 * MILLI);
                assertThat(stale(reader)).as("paused %d ms after a tick", phase).isFalse();
            }
            world.timeline.runFor(5 * SECOND);
        }

        others.forEach(server -> server.setPaused(true));
        world.timeline.runFor(SECOND);
        assertThat(stale(reader)).isTrue();
    }

    @Test
    void aCallersKeyLivesAsLongAndItsAnswerCountsIntervals() {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        List<Long> lifetimes = new ArrayList<>();
        Objects.requireNonNull(owner(partition(ACCOUNT)).incarnation())
                .node()
                .handle(new Request.Update(0, 0, 1, 1, Request.Update.CALLER_KEY, body), new Caller() {
                    @Override
                    public void saved(long id, long stamp, long position, long remembered) {
                        lifetimes.add(remembered * state.intervalNanos());
                    }

                    @Override
                    public void reply(Reply reply) {}

                    @Override
                    public String account() {
                        return "";
                    }
                });
        within(1, () -> !lifetimes.isEmpty());
        assertThat(lifetimes).containsExactly(world.setup.tuning().keyLifetime().toNanos());
    }

    private boolean stale(Server reader) {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        return ((Reply.Row) answer(reader, read)).stale();
    }
}
