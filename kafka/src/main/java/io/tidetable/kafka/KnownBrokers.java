package io.tidetable.kafka;

import java.util.Map;
import java.util.Set;

/** The brokers that a sink last found. Each of its writers has new clients, which must outlive the brokers that it names. One thread. */
final class KnownBrokers {
    private Set<String> addresses = Set.of();

    /** As {@link BrokerSurvey.Verdict#steer}, after a new survey. Blocks. */
    Map<String, String> steer(Map<String, String> named) throws InterruptedException {
        Map<String, String> settings = named;
        BrokerSurvey.Verdict verdict = BrokerSurvey.once(settings);
        if (verdict.agreed().isEmpty() && verdict.disputed().isEmpty() && !addresses.isEmpty()) {
            settings = BrokerSurvey.startingAt(addresses, named);
            verdict = BrokerSurvey.once(settings);
        }
        if (!verdict.agreed().isEmpty()) addresses = verdict.agreed();
        return verdict.steer(settings);
    }
}
