package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.HashSet;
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

    /** Producers come and go, and resend through other nodes. So relays guess wrong, and pass on attempts that are not admitted. */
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
