package io.tidetable.kafka.sink;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Row;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.catalog.SinkState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Has a sink write the records of its stored dead letters. The request is a stream's offset, which is odd until the sink has tried
 * them all. The stream's state names the topic that the user says lacks the records, if the user does. The calls block.
 */
public record SinkResends(Tidetable cluster, String output) {
    private static final Duration PATIENCE = Duration.ofMinutes(1), POLL = Duration.ofMillis(200);

    /** No topic has a slash in its name. */
    private static final StreamState UNCONFIRMED = confirming("/");

    record Letter(String key, long timeMillis, LetterCause cause) {}

    /**
     * Asks the sinks of those letters' sources, and waits for them. An output that has no sink is left out.
     *
     * @param confirmed whether the user says that each sink's topic lacks the records of all its letters
     * @throws IllegalStateException if a sink takes too long
     */
    public static void run(Tidetable cluster, Set<String> sources, boolean confirmed) {
        JobSpec job = cluster.admin().job().job();
        for (String output : cluster.map().catalog().outputNames())
            if (sources.contains(Outputs.PREFIX + output))
                SinkState.topicOf(output, job)
                        .ifPresent(topic ->
                                new SinkResends(cluster, output).request(confirmed ? confirming(topic) : UNCONFIRMED));
    }

    private static StreamState confirming(String topic) {
        return new StreamState(topic.getBytes(StandardCharsets.UTF_8));
    }

    private void request(StreamState confirmation) {
        Reply.StreamOffset at;
        do at = awaitServed();
        while (!advance(at, confirmation));
        var _ = awaitServed();
    }

    private Reply.StreamOffset awaitServed() {
        for (long beganNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL.toNanos())) {
            var at = Futures.await(cluster.stream(Catalog.LETTER_SOURCE, SinkState.resendStream(output)));
            if (at.nextOffset() % 2 == 0) return at;
            if (System.nanoTime() - beganNanos > PATIENCE.toNanos())
                throw new IllegalStateException("the sink of output '" + output
                        + "' has not tried all its dead letters yet, and goes on with that. See status");
        }
    }

    /**
     * Carries out a request, if there is one. A letter whose record is refused again stays.
     *
     * @param topicId asks the brokers, since the topic may be made anew under a running writer
     */
    void serve(Sources.Positions positions, SinkPump pump, String topic, Supplier<String> topicId) {
        var position = new CompletableFuture<Reply.StreamOffset>();
        positions.ask(
                cluster.source(Catalog.LETTER_SOURCE).number(), SinkState.resendStream(output), position::complete);
        Reply.StreamOffset request = Futures.await(position);
        if (request.nextOffset() % 2 == 0 || !pump.hasCaughtUp()) return;
        pump.forgetResent();
        boolean confirmed = request.state().equals(confirming(topic));
        String id = topicId.get();
        Session session = cluster.session();
        for (Letter letter : current()) {
            if (!confirmed && !letter.cause.provesLack(topic, id, cluster.map().cluster())) continue;
            Row row = session.get(Catalog.DEAD_LETTERS, letter.key).row();
            if (row != null)
                pump.resend(
                        letter.key,
                        letter.cause.record(
                                cluster.source(Outputs.PREFIX + output), row.getBytes("record"), letter.timeMillis));
        }
        session.sync();
        var _ = advance(request, UNCONFIRMED);
    }

    /** Whether this cluster has ever had a sink that made letters. */
    boolean mayHaveMadeAny() {
        return Futures.await(cluster.position(Catalog.LETTER_SOURCE, SinkState.refusalStream(output))) > 0;
    }

    /** The dead letters that the sink has by now, oldest first. */
    List<Letter> current() {
        cluster.session().sync();
        return cluster.withSnapshot(snapshot -> {
            Queue<Letter> found = new ConcurrentLinkedQueue<>();
            snapshot.scan(
                    Catalog.DEAD_LETTERS,
                    1,
                    page -> page.forEach((key, row) -> {
                        if (row.getString("stage").equals(SinkState.STAGE)
                                && row.getString("source").equals(Outputs.PREFIX + output))
                            found.add(new Letter(
                                    new String(key, StandardCharsets.UTF_8),
                                    row.getLong("time"),
                                    new LetterCause(row.getString("cause"))));
                    }));
            return found.stream()
                    .sorted(Comparator.comparingLong(Letter::timeMillis))
                    .toList();
        });
    }

    void delete(String letter) {
        cluster.session().update(Update.of(Catalog.DEAD_LETTERS, letter).delete());
    }

    private boolean advance(Reply.StreamOffset from, StreamState state) {
        var none = new EventBatch(cluster.source(Catalog.LETTER_SOURCE));
        return Futures.await(StreamStates.replace(cluster, from, state, none));
    }
}
