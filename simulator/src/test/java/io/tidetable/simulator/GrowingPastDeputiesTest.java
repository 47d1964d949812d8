package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last node's return brings in deputies. Their way is quicker than one member's own link, whose messages must still come first. */
class GrowingPastDeputiesTest extends DeputiesScript {
    private static final long DELAY_NANOS = 300 * MILLI;

    private Server last;

    GrowingPastDeputiesTest() {
        super(500, NODES - 1);
    }

    @BeforeEach
    void beginWithoutDeputies() {
        serve();
        last = others(world.control.voters()).getLast();
        last.kill();
        within(5, () -> state.member(last.name) == null);
        long takeovers = state.takeovers();
        world.control.confuse();
        within(5, () -> state.takeovers() > takeovers);
        load();
    }

    @Test
    void noDecisionOvertakesAPlainOne() {
        Server member = others(world.control.voters()).getFirst();
        untilSent(ToController.Prepared.class, () -> {});
        world.network.delay(leader(), member, TrafficClass.PROMPT, DELAY_NANOS);
        world.timeline.runFor(50 * MILLI);

        letTheLastReturn();

        assertThat(versions.get(member)).isSorted();
    }

    @Test
    void noHeartbeatOvertakesAPlainOne() {
        Server member = others(world.control.voters()).getFirst();
        List<Long> sentNanos = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void received(Server to, Message message) {
                // The machines' clocks are years apart.
                if (message instanceof ToController.Heartbeat heartbeat
                        && Math.abs(heartbeat.sentNanos() - member.clockOffsetNanos - world.now()) < 10 * SECOND)
                    sentNanos.add(heartbeat.sentNanos());
            }
        });
        world.network.delay(member, leader(), TrafficClass.PROMPT, DELAY_NANOS);
        world.timeline.runFor(DELAY_NANOS);

        letTheLastReturn();

        assertThat(sentNanos).isNotEmpty().isSorted();
    }

    private void letTheLastReturn() {
        last.start();
        within(5, () -> state.member(last.name) != null);
        world.timeline.runFor(2 * SECOND);
    }
}
