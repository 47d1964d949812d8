package io.tidetable.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.Peer;
import java.util.List;
import org.junit.jupiter.api.Test;

class StagingTest {
    private static final Peer RELAY = new Peer("n1", 1, "n1:7000");

    private final Staging staging = new Staging();

    /** In a job with one round, other owners may prepare an epoch before this one has begun it. A relay sends nothing twice. */
    @Test
    void blocksThatAreRelayedForAnEarlyTickWaitBesideThoseOfTheOpenEpoch() {
        var open = ToExecutor.RelayedEarly.of(7, List.of(), List.of(RELAY));
        var next = ToExecutor.RelayedEarly.of(8, List.of(), List.of(RELAY));
        staging.add(RELAY, open);
        staging.add(RELAY, next);

        staging.dropRelayedBefore(7);

        assertThat(staging.takeRelayedEarly(RELAY.incarnation(), 7)).containsSame(open);
        assertThat(staging.takeRelayedEarly(RELAY.incarnation(), 7)).isEmpty();
        assertThat(staging.takeRelayedEarly(RELAY.incarnation(), 8)).containsSame(next);
    }
}
