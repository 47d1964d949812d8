package io.tidetable.cli.data;

import static java.util.stream.Collectors.groupingBy;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.EventBatch;
import io.tidetable.client.ResendStream;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Where;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.sink.SinkResends;
import io.tidetable.tools.deadletter.DeadLetter;
import io.tidetable.tools.deadletter.LetterOrder;
import io.tidetable.tools.deadletter.OldestLetters;
import io.tidetable.tools.deadletter.ResendMarks;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.upgrade.ReleasedBatch;
import io.tidetable.wire.upgrade.RevisedRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Each letter is sent as a {@link Resent}, which the cluster removes in the epoch that applies it. So the letters in a
 * snapshot are exactly those still to be sent, whatever became of earlier runs.
 *
 * <p>All runs use the {@link ResendStream}, from where it stood in their snapshot, one batch at a time. If another run or an
 * erasure gets in first, this one's is refused whole, and it takes a new snapshot.
 */
@Command(
        name = "resend",
        description =
                "Sends dead letters again to the stage where they failed, once each, and removes them. One that fails again is a new dead letter. Those that no source can take stay, and are named.")
public final class ResendCommand extends OneJobCommand {
    private static final int BATCH_BYTES = Limits.BATCH_BYTES / 2;

    /** A node must route a batch whole, however many records the job makes of each letter. */
    private static final int BATCH_LETTERS = 16_384;

    private static final int KEYS_NAMED = 10;

    /**
     * @param letters all up to {@code throughMillis}, in the order of their events
     * @param newestMillis the time of the snapshot's newest letter
     * @param outdated the letters that only say that a firing was sent too late
     * @param doubtful the firings and records that have come back because they need {@code --out-of-order}
     */
    private record Pending(
            List<DeadLetter> letters,
            long throughMillis,
            long newestMillis,
            List<DeadLetter> outdated,
            List<DeadLetter> doubtful,
            ResendMarks marks,
            ResendStream stream) {}

    @Option(names = "--stage", paramLabel = "NAME", description = "Only those of this stage.")
    private @Nullable String stage;

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "Keep track under this name, for imported letters that are older than an earlier resend.")
    private String marksName = Catalog.RESEND_STREAM;

    @Option(
            names = "--out-of-order",
            description =
                    "Also send letters that may undo something newer, such as an event that would overwrite a field, a table's changes or undecoded Kafka records, which then come after their keys' later ones.")
    private boolean outOfOrder;

    @Option(
            names = "--topic-lacks-them",
            description =
                    "With --stage '(sink)': you have checked that the sink's topic lacks the records of all those letters.")
    private boolean topicLacksThem;

    private final Map<String, Optional<RecordDecoder>> decoders = new HashMap<>();

    private long resent;
    private long outdatedFirings;

    @Override
    public void run(Tidetable client) {
        // A pass holds its letters up to three times. A sink takes all its letters at once.
        long budgetBytes = SinkState.STAGE.equals(stage)
                ? Long.MAX_VALUE
                : Runtime.getRuntime().maxMemory() / 12;
        Pending first = scan(client, () -> new OldestLetters(budgetBytes, Long.MIN_VALUE, Long.MAX_VALUE));
        long lastMillis = first.newestMillis;
        Pending left = runPass(client, first);
        while (first.throughMillis < lastMillis) {
            long passedMillis = first.throughMillis;
            first = scan(client, () -> new OldestLetters(budgetBytes, passedMillis, lastMillis));
            left = runPass(client, first);
        }
        summarize(client, first, left, lastMillis);
    }

    /** Sends those letters, and returns the ones that stay. */
    private Pending runPass(Tidetable client, Pending first) {
        Set<ByteBuffer> keys = new HashSet<>();
        first.letters.forEach(letter -> keys.add(letter.identity()));
        if (SinkState.STAGE.equals(stage))
            SinkResends.run(
                    client, first.letters.stream().map(DeadLetter::source).collect(Collectors.toSet()), topicLacksThem);
        // A record that fails again makes a new letter, which is left for the next run.
        Pending left = first;
        for (boolean done = keys.isEmpty(); !done; ) {
            if (left.stream.isOpen()) done = send(client, left);
            else left.stream.toggle(client);
            left = scan(client, () -> OldestLetters.allThrough(Math.min(first.throughMillis, first.newestMillis)));
            left.letters.removeIf(letter -> !keys.contains(letter.identity()));
        }
        if (!keys.isEmpty() && left.stream.isOpen()) left.stream.toggle(client);
        advanceMarks(client, first.letters, left);
        discardOutdated(client, left.outdated);
        resent += keys.size() - left.letters.size();
        outdatedFirings += left.outdated.size();
        return left;
    }

    private void summarize(Tidetable client, Pending first, Pending left, long lastMillis) {
        List<String> refusals = new ArrayList<>();
        for (List<DeadLetter> kept : byOrigin(left.letters)) {
            var byDoubt = kept.stream().collect(Collectors.partitioningBy(first.marks::mayHaveBeenSent));
            byDoubt.forEach((doubtful, letters) -> {
                if (letters.isEmpty()) return;
                if (doubtful) refusals.add("kept " + describe(letters));
                else remark("kept " + describe(letters) + ": " + whyKept(client, letters.getFirst()));
            });
        }
        // Those were sent, and have come back as new letters.
        List<DeadLetter> returned = left.doubtful.stream()
                .filter(letter -> letter.timeMillis() > lastMillis)
                .toList();
        for (List<DeadLetter> letters : byOrigin(returned))
            remark("kept " + describe(letters) + ": " + LetterOrder.whyReturned(letters.getFirst()));
        resent = Math.max(0, resent - returned.size());
        int kept = left.letters.size() + returned.size();
        String summary = "sent " + resent + " dead letters again";
        if (!refusals.isEmpty())
            throw new IllegalStateException(Printable.printable(summary + ", but " + String.join("; ", refusals)
                    + ". They are no newer than their stage's last resend, so they were imported, or left by an earlier"
                    + " release's resend that was cut short, and may have been applied. Delete them, or send them with"
                    + " --stream and a new name."));
        report(
                summary + (kept == 0 ? "" : ", and kept " + kept + " that cannot be sent"),
                JsonObjects.object().put("resent", resent).put("kept", kept).put("outdated", outdatedFirings));
    }

    private void discardOutdated(Tidetable client, List<DeadLetter> outdated) {
        if (outdated.isEmpty()) return;
        for (List<DeadLetter> firings : byOrigin(outdated))
            remark(
                    "%d firings of stage '%s' did nothing, because their timers have been set anew or their rows are gone"
                            .formatted(firings.size(), firings.getFirst().stage()));
        List<Where> tests = new ArrayList<>(List.of(Where.parse("literal(cause):" + Resent.OUTDATED_FIRING)));
        if (stage != null) tests.add(Where.parse("stage:" + stage));
        client.admin().deleteRows(Catalog.DEAD_LETTERS, tests, _ -> {});
    }

    private Pending scan(Tidetable client, Supplier<OldestLetters> choice) {
        return client.withSnapshot(snapshot -> {
            OldestLetters oldest = choice.get();
            List<DeadLetter> outdated = new ArrayList<>();
            List<DeadLetter> doubtful = new ArrayList<>();
            DeadLetter.scan(snapshot, stage, letter -> {
                if (LetterOrder.hasReturned(letter)) doubtful.add(letter);
                if (letter.cause().equals(Resent.OUTDATED_FIRING)) outdated.add(letter);
                else oldest.offer(letter);
            });
            return new Pending(
                    oldest.letters(),
                    oldest.throughMillis(),
                    oldest.newestMillis(),
                    outdated,
                    doubtful,
                    new ResendMarks(snapshot, marksName),
                    ResendStream.in(snapshot));
        });
    }

    /** Returns false if another run or an erasure got in between. */
    private boolean send(Tidetable client, Pending pending) {
        List<DeadLetter> due = pending.letters.stream()
                .filter(letter -> holdsAnEvent(letter) && !pending.marks.mayHaveBeenSent(letter))
                .toList();
        for (List<DeadLetter> ofOrigin : byOrigin(due))
            if (!pending.marks.announce(client, ofOrigin.getLast())) return false;
        if (!pending.marks.hasForeignLetters())
            due = due.stream().sorted(DeadLetter.BY_FIRST_FAILURE).toList();

        var batch = new EventBatch(client.source(Catalog.LETTER_SOURCE), BatchKind.RESENT_LETTERS);
        ResendStream stream = pending.stream;
        boolean revised = RevisedRules.holdIn(client.map().catalog());
        boolean foreign = revised && pending.marks.hasForeignLetters();
        for (var letters = due.iterator(); letters.hasNext(); ) {
            pack(client, letters.next(), revised, foreign).ifPresent(event -> batch.addPacked(event, 0, event.length));
            boolean full = batch.sizeBytes() >= BATCH_BYTES || batch.count() == BATCH_LETTERS;
            if (batch.count() == 0 || (!full && letters.hasNext())) continue;
            if (!stream.send(client, batch)) return false;
            stream = stream.after(batch);
            batch.clear();
        }
        return true;
    }

    private static boolean holdsAnEvent(DeadLetter letter) {
        return !letter.taker().isEmpty() && !letter.stage().equals(SinkState.STAGE);
    }

    private Optional<byte[]> pack(Tidetable client, DeadLetter letter, boolean revised, boolean foreign) {
        byte[] key = letter.identity().array();
        if (!letter.undecoded()) {
            ReleasedBatch.Letter held = letter.held();
            String stream = revised ? letter.unorderedStream() : "";
            return Optional.of(
                    Resent.entryOf(key, held.stage(), letter.taker(), held.record(), outOfOrder, foreign, stream));
        }
        // Its partition has been read on since, so the record would come after its key's later ones.
        if (!outOfOrder) return Optional.empty();
        var resent = new Resent(key, letter.stage(), letter.taker(), BatchKind.KAFKA_RECORDS, true, foreign, "");
        return decoder(client, letter).map(decoder -> {
            decoder.batch().clear();
            decoder.addAgain(letter.record());
            return resent.toEntry(decoder.batch().toBytes());
        });
    }

    private Optional<RecordDecoder> decoder(Tidetable client, DeadLetter letter) {
        return decoders.computeIfAbsent(
                letter.taker(),
                source -> RecordDecoder.of(
                        source,
                        client.admin().job().job().parameters(),
                        client.map().catalog()));
    }

    /** A mark stays behind each letter that is kept, so that a later job can still take that. */
    private static void advanceMarks(Tidetable client, List<DeadLetter> letters, Pending left) {
        Map<String, Long> keptFrom = left.letters.stream()
                .filter(letter -> !left.marks.mayHaveBeenSent(letter))
                .collect(Collectors.toMap(ResendCommand::origin, DeadLetter::timeMillis, Math::min));
        List<DeadLetter> passed = letters.stream()
                .filter(letter -> letter.timeMillis() < keptFrom.getOrDefault(origin(letter), Long.MAX_VALUE))
                .filter(letter -> !left.marks.mayHaveBeenSent(letter))
                .toList();
        for (List<DeadLetter> sent : byOrigin(passed)) left.marks.advanceTo(client, sent.getLast());
    }

    private String whyKept(Tidetable client, DeadLetter letter) {
        if (letter.taker().isEmpty())
            return "they hold no event, and only report something, such as a failed update or a gap in a Kafka topic. Delete each with: update dead_letters KEY --delete";
        if (letter.stage().equals(SinkState.STAGE))
            return "they are records of an output, which Kafka refused. Raise Kafka's limit, and send them with --stage '(sink)'. If they still stay, they may be from a backup or for another topic, so the sink's topic may have their records: delete the letters whose records it has, and add --topic-lacks-them";
        if (letter.undecoded() && decoder(client, letter).isEmpty())
            return "source '" + letter.taker() + "' reads no Kafka topic now, so they cannot be decoded";
        Optional<String> doubt = outOfOrder
                ? Optional.empty()
                : LetterOrder.doubt(letter, client.map().catalog());
        if (doubt.isPresent()) return doubt.get();
        return "the running job has no source '" + letter.taker()
                + "' to take them, and no stage of that name whose input can hold their records."
                + " If they have a value in a field that the job has dropped, deploy a job that declares that field too";
    }

    private static Collection<List<DeadLetter>> byOrigin(List<DeadLetter> letters) {
        return letters.stream()
                .collect(groupingBy(ResendCommand::origin, TreeMap::new, Collectors.toList()))
                .values();
    }

    private static String origin(DeadLetter letter) {
        return letter.stage() + " of " + letter.source();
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
}
