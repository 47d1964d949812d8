package io.tidetable.kafka.source;

import io.tidetable.kafka.common.KnownBrokers;
import io.tidetable.kafka.common.SourceSettings;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The two admin clients with which a feed watches its topic. One describes the topic while the other asks for its ends, so that a
 * round takes one round trip.
 *
 * <p>A broker that is cut off from Kafka's controller goes on answering with old data, and a client that knows it stays with it.
 * So the clients are replaced now and then by new ones, which start from each broker in turn. One thread.
 */
final class Probes implements AutoCloseable {
    private static final Duration RENEWAL = Duration.ofSeconds(15);

    record Clients(Brokers topic, Brokers ends) {
        private void close() {
            topic.close();
            ends.close();
        }
    }

    private final SourceSettings settings;
    private final KnownBrokers known;
    private @Nullable Clients clients;

    /** Completes with the next clients once they have connected, or with none if they know less than the present ones. */
    private @Nullable CompletableFuture<Optional<Clients>> successors;

    /** It starts anywhere, so that the nodes do not all turn to one broker. */
    private int turn = ThreadLocalRandom.current().nextInt();

    private long renewedNanos = System.nanoTime();

    Probes(SourceSettings settings, KnownBrokers known) {
        this.settings = settings;
        this.known = known;
    }

    /** @param partitions those whose ends the clients are asked for */
    Clients clients(Set<TopicPartition> partitions) {
        if (successors != null && successors.isDone()) {
            Clients next = successors.join().orElse(null);
            successors = null;
            if (next != null) {
                close();
                clients = next;
            }
        }
        if (clients == null) clients = open(known);
        Clients present = clients;
        if (successors == null && System.nanoTime() - renewedNanos > RENEWAL.toNanos()) {
            renewedNanos = System.nanoTime();
            KnownBrokers start = known.inTurn(turn++);
            successors = CompletableFuture.supplyAsync(
                            () -> succeed(present, open(start), partitions), Thread::startVirtualThread)
                    .exceptionally(_ -> Optional.empty());
        }
        return present;
    }

    private Clients open(KnownBrokers start) {
        SourceSettings reaching = settings.through(start);
        return new Clients(new Brokers(reaching, known), new Brokers(reaching, known));
    }

    private static Optional<Clients> succeed(Clients present, Clients next, Set<TopicPartition> partitions) {
        boolean fit = false;
        try {
            Map<TopicPartition, Position> before = present.ends.offsets(partitions, OffsetSpec.latest());
            next.topic.describe(null);
            Map<TopicPartition, Position> after = next.ends.offsets(partitions, OffsetSpec.latest());
            fit = before.entrySet().stream()
                    .allMatch(end ->
                            after.getOrDefault(end.getKey(), end.getValue()).leaderEpoch()
                                    >= end.getValue().leaderEpoch());
            return fit ? Optional.of(next) : Optional.empty();
        } catch (ExecutionException | InterruptedException e) {
            throw new CompletionException(e);
        } finally {
            if (!fit) next.close();
        }
    }

    /** The next call makes new clients. */
    @Override
    public void close() {
        if (clients != null) clients.close();
        if (successors != null) {
            var _ = successors.thenAccept(next -> next.ifPresent(Clients::close));
        }
        clients = null;
        successors = null;
    }
}
