package io.tidetable.kafka.source;

import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.survey.BrokerSurvey;
import io.tidetable.kafka.survey.Verdict;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The clients with which a feed watches its topic. One asks for the topic's ends while the brokers are surveyed, so that a round
 * takes one round trip.
 *
 * <p>A client stays with a leader that has been deposed without knowing it. So whenever the survey finds other brokers or leaders,
 * the clients are replaced by new ones, which start from the survey's members. One thread.
 */
final class Probes implements AutoCloseable {
    record Clients(Brokers topic, Brokers ends) {}

    private final SourceSettings settings;
    private final KnownBrokers known;
    private final BrokerSurvey survey;
    private @Nullable Clients clients;
    private @Nullable Verdict verdict;

    Probes(SourceSettings settings, KnownBrokers known) {
        this.settings = settings;
        this.known = known;
        survey = new BrokerSurvey(settings);
    }

    Clients clients() {
        if (clients == null) {
            SourceSettings reaching = settings.through(known);
            clients = new Clients(new Brokers(reaching), new Brokers(reaching));
        }
        return clients;
    }

    /** @param last the topic as it was described before, if it was */
    Verdict survey(@Nullable Topic last) throws ExecutionException, InterruptedException {
        Verdict found = survey.ask(clients().topic().admin(), last);
        if (found.view().isPresent()) known.learn(found.members());
        if (!found.equals(verdict)) dropClients();
        verdict = found;
        return found;
    }

    /** The next call makes new clients. */
    void dropClients() {
        if (clients == null) return;
        clients.topic.close();
        clients.ends.close();
        clients = null;
    }

    @Override
    public void close() {
        dropClients();
        survey.close();
    }
}
