package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.kafka.RecordDecoder;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A stage's letters are sent as one sparse stream, whose offsets come from their batch time. Letters only ever arrive
 * with later times, so the stream's position says which have been sent, and a run that was cut short before it had
 * removed them repeats nothing. Imported letters are the exception, and are refused if they would be passed over.
 */
@Command(
        name = "resend",
        description =
                "Sends dead letters again to the stage where they failed, once each, and removes them. One that fails again is a new dead letter. Those that no source can take stay, and are named.")
final class ResendCommand extends DataCommand {
    private static final int OFFSET_BITS_PER_MILLI = 20;
    private static final int DELETES_AT_ONCE = 1000;
    private static final int KEYS_NAMED = 10;

    private record Group(String stage, String source) {}

    @Option(names = "--stage", paramLabel = "NAME", description = "Only those of this stage.")
    private @Nullable String stage;

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "Keep track under this name, for imported letters that are older than an earlier resend.")
    private String streamName = Catalog.RESEND_STREAM;

    @Override
    void run(Tidetable client) {
        Session session = client.session();
        long resent = 0;
        long kept = 0;
        List<String> refusals = new ArrayList<>();
        for (List<DeadLetter> letters : client.withSnapshot(this::byStage).values()) {
            letters.sort(DeadLetter.OLDEST_FIRST);
            Optional<String> obstacle = obstacle(client, letters.getFirst());
            if (obstacle.isPresent()) {
                remark("kept " + describe(letters) + ": " + obstacle.get());
                kept += letters.size();
                continue;
            }
            try {
                send(client, letters);
            } catch (RefusedException e) {
                refusals.add("kept " + describe(letters) + ": " + e.getMessage());
                continue;
            }
            // The newest goes last, since it shows that the others have been sent.
            inGroups(letters.subList(0, letters.size() - 1), DELETES_AT_ONCE, letter -> remove(session, letter));
            Futures.await(remove(session, letters.getLast()));
            resent += letters.size();
        }
        String summary = "sent " + resent + " dead letters again";
        if (!refusals.isEmpty())
            throw new IllegalStateException(printable(summary + ", but " + String.join("; ", refusals)));
        report(
                summary + (kept == 0 ? "" : ", and kept " + kept + " that cannot be sent"),
                object().put("resent", resent).put("kept", kept));
    }

    private Map<Group, List<DeadLetter>> byStage(Snapshot snapshot) {
        Map<Group, List<DeadLetter>> byStage =
                new TreeMap<>(Comparator.comparing(Group::stage).thenComparing(Group::source));
        DeadLetter.scan(
                snapshot,
                stage,
                letter -> byStage.computeIfAbsent(new Group(letter.stage(), letter.source()), _ -> new ArrayList<>())
                        .add(letter));
        return byStage;
    }

    private static Optional<String> obstacle(Tidetable client, DeadLetter letter) {
        Catalog catalog = client.map().catalog();
        String source = letter.taker();
        if (source.isEmpty()) return Optional.of("they hold no event, as with a gap in a Kafka topic");
        if (letter.undecoded() && decoder(client, source).isEmpty())
            return Optional.of("source '" + source + "' reads no Kafka topic now, so they cannot be decoded");
        int number = catalog.sourceIndex(source);
        return number >= 0 && catalog.sources().get(number).live()
                ? Optional.empty()
                : Optional.of("the running job has no source '" + source + "' to take them");
    }

    private static Optional<RecordDecoder> decoder(Tidetable client, String source) {
        return RecordDecoder.of(
                source, client.admin().job().job().parameters(), client.map().catalog());
    }

    private static String describe(List<DeadLetter> letters) {
        List<String> keys =
                letters.stream().limit(KEYS_NAMED).map(DeadLetter::key).toList();
        return "%d of stage '%s' (%s%s)"
                .formatted(
                        letters.size(),
                        letters.getFirst().stage(),
                        String.join(", ", keys),
                        keys.size() < letters.size() ? ", ..." : "");
    }

    private static CompletableFuture<Saved> remove(Session session, DeadLetter letter) {
        return session.updateAsync(Update.of(Catalog.DEAD_LETTERS, letter.key()).delete());
    }

    /** A run that was cut short has left the last letter that it sent, which gave the stream its position. */
    private static void requireNoneImported(List<DeadLetter> letters, long committed) {
        long sentUpToMillis = committed >> OFFSET_BITS_PER_MILLI;
        if (letters.getFirst().timeMillis() < sentUpToMillis
                && letters.stream().noneMatch(letter -> letter.timeMillis() == sentUpToMillis))
            throw RefusedException.invalid(
                    "some are older than the stage's last resend, so they were imported and may have been"
                            + " sent before. Delete them, or send all with --stream and a new name.");
    }

    private void send(Tidetable client, List<DeadLetter> letters) {
        String source = letters.getFirst().taker();
        Optional<RecordDecoder> decoder = letters.getFirst().undecoded() ? decoder(client, source) : Optional.empty();
        String stream = streamName + "-" + letters.getFirst().stage();
        long committed = Futures.await(client.position(source, stream));
        requireNoneImported(letters, committed);
        try (Producer producer = client.producer(ProducerOptions.of(source).withStream(stream, committed))) {
            EventBatch batch = decoder.map(RecordDecoder::batch).orElseGet(producer::newBatch);
            long next = 0;
            for (DeadLetter letter : letters) {
                if (batch.sizeBytes() >= Spool.BATCH_BYTES) {
                    var _ = producer.send(batch, next);
                    batch.clear();
                }
                next = Math.max(next, letter.timeMillis() << OFFSET_BITS_PER_MILLI) + 1;
                if (next <= committed) continue;
                if (letter.undecoded()) decoder.orElseThrow().addAgain(letter.record());
                else batch.addPacked(letter.record(), 0, letter.record().length);
            }
            if (batch.count() > 0) {
                var _ = producer.send(batch, next);
            }
            producer.flush();
        }
    }
}
