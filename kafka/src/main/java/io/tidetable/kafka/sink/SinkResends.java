package io.tidetable.kafka.sink;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Row;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Reply;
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
import java.util.function.Predicate;

/**
 * Has a sink write the records of its dead letters again. The request is a stream's offset, which is odd until the sink has tried
 * them all. The calls block.
 */
public record SinkResends(Tidetable cluster, String output) {
    private static final Duration PATIENCE = Duration.ofMinutes(1), POLL = Duration.ofMillis(200);

    record Letter(String key, long timeMillis, String cause, RefusedRecord record) {}

    /**
     * Asks the sinks of those letters' sources, and waits for them. An output that has no sink is left out.
     *
     * @throws IllegalStateException if a sink takes too long
     */
    public static void run(Tidetable cluster, Set<String> sources) {
        JobSpec job = cluster.admin().job().job();
        for (String output : Outputs.names(cluster.map().catalog()))
            if (sources.contains(Outputs.PREFIX + output)
                    && SinkState.topicOf(output, job).isPresent()) new SinkResends(cluster, output).request();
    }

    private void request() {
        long at = offset();
        if (at % 2 == 0) advance(at);
        for (long beganNanos = System.nanoTime(); offset() <= (at | 1); LockSupport.parkNanos(POLL.toNanos()))
            if (System.nanoTime() - beganNanos > PATIENCE.toNanos())
                throw new IllegalStateException("the sink of output '" + output
                        + "' has not tried all its dead letters yet, and goes on with that. See status");
    }

    /** Carries out a request, if there is one. A letter whose record is refused again stays. */
    void serve(Sources.Positions positions, SinkPump pump) {
        var position = new CompletableFuture<Reply.StreamOffset>();
        positions.ask(
                cluster.source(Catalog.LETTER_SOURCE).number(), SinkState.resendStream(output), position::complete);
        long request = Futures.await(position).nextOffset();
        if (request % 2 == 0 || !pump.hasPassedItsLetters()) return;
        pump.forgetResent();
        List<Letter> letters = letters();
        Predicate<String> isOwn = pump.ownRefusals();
        Session session = cluster.session();
        session.sync();
        for (Letter letter : letters) {
            Row row = session.get(Catalog.DEAD_LETTERS, letter.key).row();
            if (row == null || !isOwn.test(row.getString("cause"))) continue;
            pump.resend(letter.key, recordOf(row));
        }
        session.sync();
        advance(request);
    }

    /** The dead letters that the sink has by now. */
    List<Letter> current() {
        cluster.session().sync();
        return letters();
    }

    private OutputRecord recordOf(Row letter) {
        return new LetterCause(letter.getString("cause"))
                .record(cluster.source(Outputs.PREFIX + output), letter.getBytes("record"), letter.getLong("time"));
    }

    private List<Letter> letters() {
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
                                    row.getString("cause"),
                                    RefusedRecord.of(recordOf(row))));
                    }));
            return found.stream()
                    .sorted(Comparator.comparingLong(Letter::timeMillis))
                    .toList();
        });
    }

    private long offset() {
        return Futures.await(cluster.position(Catalog.LETTER_SOURCE, SinkState.resendStream(output)));
    }

    private void advance(long from) {
        var none = new EventBatch(cluster.source(Catalog.LETTER_SOURCE));
        Futures.await(cluster.send(SinkState.resendStream(output), from, from + 1, none));
    }
}
