package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures {@link HealthSignal#STUCK}. {@link TaskTimes} times only epochs that commit, and in an epoch of several rounds all owners
 * wait for the one that hangs. So each node says itself whether a worker has stood still.
 */
final class StuckWorkers {
    /** A worker on a crowded machine may stand still because it gets no core, for this share of the time or more. */
    private static final double STARVED_SHARE = 0.75;

    private final Tuning tuning;
    private final Map<Peer, Long> stuckNanos = new HashMap<>();

    StuckWorkers(Tuning tuning) {
        this.tuning = tuning;
    }

    void age(long elapsedNanos, Map<Peer, ToController.Vitals> latest) {
        stuckNanos.keySet().retainAll(latest.keySet());
        latest.forEach((member, vitals) -> {
            boolean starved = vitals.cores().withheldNanos() >= STARVED_SHARE * tuning.roundNanos();
            if (vitals.strain().stuckNanos() < tuning.roundNanos()) stuckNanos.remove(member);
            else stuckNanos.merge(member, starved ? 0 : elapsedNanos, Long::sum);
        });
    }

    long nanos(Peer member) {
        return stuckNanos.getOrDefault(member, 0L);
    }

    int count() {
        return stuckNanos.size();
    }
}
