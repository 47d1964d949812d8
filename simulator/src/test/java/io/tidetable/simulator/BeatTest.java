package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** When ticks come, and for how long an epoch stays readable. */
class BeatTest {
    abstract static class Loaded extends Script {
        private final Set<Long> ticks = new HashSet<>();
        private long offset;
        boolean sending = true;

        Loaded(Setup setup) {
            super(Mode.FAULTS, setup);
        }

        @BeforeEach
        void begin() {
            serve();
            Server taker = leader();
            world.timeline.every(50 * MILLI, () -> {
                if (sending) ask(taker, move(offset++));
            });
            world.watch(new Watcher() {
                @Override
                public void sent(Server from, Server to, Message message) {
                    if (message instanceof ToExecutor.Tick tick) ticks.add(tick.tick());
                }
            });
            world.timeline.runFor(3 * SECOND);
            world.dice.endLongDelays();
            world.timeline.runFor(SECOND);
        }

        @Test
        void anIdleClusterTicksOnceAnIntervalAndCommitsNothing() {
            sending = false;
            world.timeline.runFor(2 * SECOND);
            long committed = state.committed();
            assertThat(ticksInTwoSeconds()).isEqualTo(4);
            assertThat(state.committed()).isEqualTo(committed);
        }

        @Test
        void anEpochStaysReadableForAnIntervalAfterTheNextHasCommitted() {
            long epoch = state.committed();
            while (state.committed() == epoch) world.timeline.runFor(MILLI);
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), epoch, true, 0);
            world.timeline.runFor(400 * MILLI);
            assertThat(answer(owner(partition(ACCOUNT)), read)).isInstanceOf(Reply.Row.class);
            world.timeline.runFor(700 * MILLI);
            assertThat(answer(owner(partition(ACCOUNT)), read)).isInstanceOf(Reply.Refused.class);
        }

        int ticksInTwoSeconds() {
            ticks.clear();
            world.timeline.runFor(2 * SECOND);
            return ticks.size();
        }
    }

    @Nested
    class ByDefault extends Loaded {
        ByDefault() {
            super(withExactBatches(false));
        }

        @Test
        void liveInputIsTakenTwiceAnInterval() {
            assertThat(ticksInTwoSeconds()).isEqualTo(8);
        }

        @Test
        void anEpochOfOverHalfAnIntervalIsFollowedByATickAtOnce() {
            untilSent(ToExecutor.Tick.class, () -> world.control.stall(350 * MILLI));
            long committed = state.committed();
            while (state.committed() == committed) world.timeline.runFor(MILLI);
            world.timeline.runFor(100 * MILLI);
            assertThat(state.committed()).isEqualTo(committed + 2);
        }
    }

    @Nested
    class WithExactBatches extends Loaded {
        WithExactBatches() {
            super(withExactBatches(true));
        }

        @Test
        void liveInputIsTakenOnceAnInterval() {
            assertThat(ticksInTwoSeconds()).isEqualTo(4);
        }
    }
}
