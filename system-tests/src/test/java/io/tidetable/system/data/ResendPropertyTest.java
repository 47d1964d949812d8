package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.system.support.TallyJob;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever is resent, by whichever callers and across a deploy, success is answered only for events that were applied,
 * and each is applied once.
 *
 * <p>In each round, callers race on many streams with new events, true resends, altered ones and mixtures. A deploy and a
 * restart of all lie between rounds. The seed fixes what is tried, and the property holds whoever wins a race.
 */
@Timeout(300)
class ResendPropertyTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int STREAMS = 40;
    private static final int ROUNDS = 9;
    private static final int DEPLOY_ROUND = 3;
    private static final int RESTART_ROUND = 6;

    /** Two events at one offset differ in their variants. The variant is also its size, so 0 is invalid after the deploy. */
    private record Event(int stream, int offset, int variant) {
        String id() {
            return stream + "-" + offset + "-" + variant;
        }

        String line() {
            return "{\"id\": \"%s\", \"size\": %d}\n".formatted(id(), variant);
        }
    }

    private enum Answer {
        SUCCESS,
        INVALID,
        OTHER
    }

    private record Call(List<Event> events, boolean trueResend, CompletableFuture<Answer> answer) {}

    private final Random random = new Random(SEED);
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Call> calls = new ArrayList<>();
    private final List<Producer> producers = new ArrayList<>();
    private final List<List<Event>> applied =
            Stream.<List<Event>>generate(ArrayList::new).limit(STREAMS).toList();
    private final Map<Event, Integer> firstSentIn = new HashMap<>();
    private int round;

    @Test
    void successIsOnlyForEventsThatWereAppliedOnce(@TempDir Path folder) throws IOException {
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 16)
                .with("interval", "200ms")
                .with("job", LedgerJob.writeJar(TallyJob.class, folder.resolve("tally.jar")));
        try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), options)) {
            for (; round < RESTART_ROUND; round++) playRound(cluster);
        }
        try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), options)) {
            for (; round < ROUNDS; round++) playRound(cluster);
        }
        assertThat(calls)
                .filteredOn(call -> call.answer.join() == Answer.SUCCESS)
                .anyMatch(Call::trueResend)
                .anyMatch(call -> !call.trueResend);
    }

    private void playRound(LocalCluster cluster) throws IOException {
        if (round == DEPLOY_ROUND)
            Run.on(cluster, "job", "deploy", "--param", "strict=1").json();
        try (Tidetable one = cluster.connect();
                Tidetable other = cluster.connect()) {
            for (int stream = 0; stream < STREAMS; stream++)
                for (int callers = 1 + random.nextInt(3); callers > 0; callers--) {
                    List<Event> events = choose(stream);
                    switch (random.nextInt(4)) {
                        case 0 -> send(random.nextBoolean() ? one : other, events);
                        case 1 -> produce(random.nextBoolean() ? one : other, events);
                        default -> post(cluster, events);
                    }
                }
            calls.forEach(call -> call.answer.join());
            producers.forEach(Producer::abort);
            producers.clear();
            check(one);
        }
    }

    private List<Event> choose(int stream) {
        List<Event> known = applied.get(stream);
        int from = random.nextBoolean() ? known.size() : random.nextInt(known.size() + 1);
        int to = from + 1 + random.nextInt(12);
        int altered = random.nextInt(3) == 0 ? random.nextInt(from, to) : -1;
        int variant = random.nextInt(3);
        return IntStream.range(from, to)
                .mapToObj(offset -> offset < known.size() && offset != altered
                        ? known.get(offset)
                        : new Event(stream, offset, variant))
                .toList();
    }

    private void post(LocalCluster cluster, List<Event> events) {
        Event first = events.getFirst();
        var port = cluster.nodes().get(random.nextInt(2)).address().http();
        var request = HttpRequest.newBuilder(URI.create("http://%s/v1/sources/events/events?stream=s%d&offset=%d"
                        .formatted(port, first.stream, first.offset)))
                .POST(HttpRequest.BodyPublishers.ofString(
                        events.stream().map(Event::line).collect(Collectors.joining())));
        note(
                events,
                http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                        .thenApply(response -> switch (response.statusCode()) {
                            case 200 -> Answer.SUCCESS;
                            case 400 -> Answer.INVALID;
                            default -> Answer.OTHER;
                        }));
    }

    private void send(Tidetable client, List<Event> events) {
        Event first = events.getFirst();
        if (canPack(events)) noteJava(events, client.send("s" + first.stream, first.offset, pack(client, events)));
    }

    private void produce(Tidetable client, List<Event> events) {
        if (!canPack(events)) return;
        Event first = events.getFirst();
        Producer producer = client.producer(ProducerOptions.of("events").withStream("s" + first.stream, first.offset));
        producers.add(producer);
        for (int from = 0, size = 1 + random.nextInt(4); from < events.size(); from += size) {
            List<Event> batch = events.subList(from, Math.min(events.size(), from + size));
            noteJava(batch, producer.send(pack(client, batch)));
        }
    }

    /** A Java program cannot set a value below the bound. */
    private boolean canPack(List<Event> events) {
        return round < DEPLOY_ROUND || events.stream().allMatch(event -> event.variant > 0);
    }

    private static EventBatch pack(Tidetable client, List<Event> events) {
        EventBatch batch = new EventBatch(client.source("events"));
        for (Event event : events)
            batch.setString(0, event.id()).setLong(1, event.variant).endEvent();
        return batch;
    }

    private void noteJava(List<Event> events, CompletableFuture<?> answer) {
        note(events, answer.handle((_, failure) -> failure == null ? Answer.SUCCESS : Answer.OTHER));
    }

    private void note(List<Event> events, CompletableFuture<Answer> answer) {
        events.forEach(event -> firstSentIn.putIfAbsent(event, round));
        calls.add(new Call(events, applied.get(events.getFirst().stream).containsAll(events), answer));
    }

    private void check(Tidetable client) {
        List<CompletableFuture<Long>> positions = IntStream.range(0, STREAMS)
                .mapToObj(stream -> client.position("events", "s" + stream))
                .toList();
        positions.forEach(Futures::await);
        Session session = client.session();
        session.sync();
        Map<Event, CompletableFuture<Long>> times = new HashMap<>();
        for (Event event : firstSentIn.keySet())
            times.put(
                    event,
                    session.getAsync(RowKey.of("tallies", event.id()))
                            .thenApply(
                                    read -> read.row() == null ? 0 : read.row().getLong("times")));
        times.forEach((event, count) ->
                assertThat(count.join()).as("seed %d: %s", SEED, event).isLessThanOrEqualTo(1));

        for (int stream = 0; stream < STREAMS; stream++) {
            List<Event> known = applied.get(stream);
            for (int offset = known.size(); offset < positions.get(stream).join(); offset++) {
                List<Event> winners = Stream.of(0, 1, 2)
                        .map(variantsAt(stream, offset))
                        .filter(event ->
                                times.containsKey(event) && times.get(event).join() == 1)
                        .toList();
                assertThat(winners)
                        .as("seed %d: offset %d of %d", SEED, offset, stream)
                        .hasSize(1);
                known.add(winners.getFirst());
            }
        }
        times.forEach((event, count) -> {
            if (count.join() == 0) return;
            List<Event> known = applied.get(event.stream);
            if (event.offset < known.size())
                assertThat(event)
                        .as("seed %d: the only one at its offset", SEED)
                        .isEqualTo(known.get(event.offset));
            assertThat(event.variant > 0 || firstSentIn.get(event) < DEPLOY_ROUND)
                    .as("seed %d: %s meets the rules of its time", SEED, event)
                    .isTrue();
        });
        for (Call call : calls) {
            if (call.answer.join() == Answer.SUCCESS)
                assertThat(call.events)
                        .as("seed %d: events that got success", SEED)
                        .allMatch(event -> times.get(event).join() == 1);
            if (call.trueResend)
                assertThat(call.answer.join()).as("seed %d: %s", SEED, call).isNotEqualTo(Answer.INVALID);
        }
    }

    private static Function<Integer, Event> variantsAt(int stream, int offset) {
        return variant -> new Event(stream, offset, variant);
    }
}
