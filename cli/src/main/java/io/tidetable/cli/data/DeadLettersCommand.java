package io.tidetable.cli.data;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "dead-letters",
        description = "Records that could not be processed.",
        subcommands = {DeadLettersCommand.ListLetters.class, DeadLettersCommand.Resend.class})
public final class DeadLettersCommand {
    @Command(name = "list", description = "Shows the newest dead letters with their cause.")
    static final class ListLetters extends DataCommand {
        private record Listing(TreeSet<DeadLetter> newest, long total) {}

        @Option(names = "--stage", paramLabel = "NAME", description = "Only those of this stage.")
        private @Nullable String stage;

        @Option(names = "--limit", paramLabel = "N", description = "How many to show. Default: ${DEFAULT-VALUE}.")
        private int limit = 100;

        @Override
        void run(Tidetable client) {
            Listing listing = client.withSnapshot(this::list);
            TreeSet<DeadLetter> newest = listing.newest;
            long total = listing.total;
            var json = object().put("total", total);
            var letters = json.putArray("letters");
            StringBuilder text = new StringBuilder();
            for (DeadLetter letter : newest) {
                var shown = letter.toJson(client);
                letters.add(shown);
                text.append(printable(letter.key() + "  " + shown.get("time").asString() + "  " + letter.stage() + ": "
                                + letter.cause()))
                        .append("\n    ")
                        .append(printable(shown.objectNode()
                                .setAll(shown)
                                .retain("record", "record_base64")
                                .toString()))
                        .append('\n');
            }
            report(
                    text
                            + (total + " dead letters")
                            + (newest.size() < total ? ", of which the newest " + newest.size() + " are shown" : ""),
                    json);
        }

        private Listing list(Snapshot snapshot) {
            TreeSet<DeadLetter> newest = new TreeSet<>(DeadLetter.OLDEST_FIRST);
            LongAdder total = new LongAdder();
            DeadLetter.scan(snapshot, stage, letter -> {
                total.increment();
                newest.add(letter);
                if (newest.size() > limit) newest.pollFirst();
            });
            return new Listing(newest, total.sum());
        }
    }

    /**
     * A stage's letters are sent as one sparse stream, whose offsets come from their batch time. Letters only ever arrive
     * with later times, so the stream's position says which have been sent, and a run that was cut short before it had
     * removed them repeats nothing. Imported letters are the exception, and are refused if they would be passed over.
     */
    @Command(
            name = "resend",
            description =
                    "Sends dead letters again to the stage where they failed, once each, and removes them. One that fails again is a new dead letter.")
    static final class Resend extends DataCommand {
        private static final int OFFSET_BITS_PER_MILLI = 20;
        private static final int DELETES_AT_ONCE = 1000;

        @Option(names = "--stage", paramLabel = "NAME", description = "Only those of this stage.")
        private @Nullable String stage;

        @Option(
                names = "--stream",
                paramLabel = "NAME",
                description = "Keep track under this name, for imported letters that are older than an earlier resend.")
        private String streamName = "dead-letters";

        @Override
        void run(Tidetable client) {
            Map<List<String>, List<DeadLetter>> byStage = client.withSnapshot(this::byStage);
            Session session = client.session();
            long total = 0;
            for (List<DeadLetter> letters : byStage.values()) {
                letters.sort(DeadLetter.OLDEST_FIRST);
                send(client, letters);
                // The newest goes last, since it shows that the others have been sent.
                inGroups(letters.subList(0, letters.size() - 1), DELETES_AT_ONCE, letter -> remove(session, letter));
                Futures.await(remove(session, letters.getLast()));
                total += letters.size();
            }
            report("sent " + total + " dead letters again", object().put("resent", total));
        }

        private Map<List<String>, List<DeadLetter>> byStage(Snapshot snapshot) {
            Map<List<String>, List<DeadLetter>> byStage = new HashMap<>();
            DeadLetter.scan(
                    snapshot,
                    stage,
                    letter -> byStage.computeIfAbsent(
                                    List.of(letter.source(), letter.stage()), key -> new ArrayList<>())
                            .add(letter));
            return byStage;
        }

        private static CompletableFuture<Saved> remove(Session session, DeadLetter letter) {
            return session.updateAsync(
                    Update.of(Catalog.DEAD_LETTERS, letter.key()).delete());
        }

        /** A run that was cut short has left the last letter that it sent, which gave the stream its position. */
        private static void requireNoneImported(List<DeadLetter> letters, long committed) {
            long sentUpToMillis = committed >> OFFSET_BITS_PER_MILLI;
            if (letters.getFirst().timeMillis() < sentUpToMillis
                    && letters.stream().noneMatch(letter -> letter.timeMillis() == sentUpToMillis))
                throw new IllegalStateException(
                        "stage '" + printable(letters.getFirst().stage())
                                + "' has letters that are older than its last resend, so they were imported and may have been"
                                + " sent before. Delete them, or send all with --stream and a new name.");
        }

        private void send(Tidetable client, List<DeadLetter> letters) {
            String source = letters.getFirst().source();
            String stream = streamName + "-" + letters.getFirst().stage();
            long committed = Futures.await(client.position(source, stream));
            requireNoneImported(letters, committed);
            try (Producer producer = client.producer(ProducerOptions.of(source).withStream(stream, committed))) {
                EventBatch batch = producer.newBatch();
                long next = 0;
                for (DeadLetter letter : letters) {
                    if (batch.sizeBytes() >= Spool.BATCH_BYTES) {
                        var _ = producer.send(batch, next);
                        batch.clear();
                    }
                    next = Math.max(next, letter.timeMillis() << OFFSET_BITS_PER_MILLI) + 1;
                    if (next > committed) batch.addPacked(letter.record(), 0, letter.record().length);
                }
                if (batch.count() > 0) {
                    var _ = producer.send(batch, next);
                }
                producer.flush();
            }
        }
    }
}
