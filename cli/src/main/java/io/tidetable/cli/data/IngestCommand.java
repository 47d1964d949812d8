package io.tidetable.cli.data;

import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = {
            "Sends JSON Lines or CSV, gzipped or not, as one stream, and returns once all of it is committed.",
            "The whole input is checked before any of it is sent. A file's stream is named by its content, so running this again applies nothing twice, also if the file has grown. An edited copy of an earlier file is refused."
        })
public final class IngestCommand extends DataCommand {
    @Parameters(paramLabel = "FILE", description = "A file, or - for standard input, which is a new stream each time.")
    private String file = "";

    @Option(names = "--source", paramLabel = "NAME", description = "The job's source. Needed only if it has several.")
    private @Nullable String sourceName;

    @Option(names = "--stream", paramLabel = "NAME", description = "Send the input as this stream, from its offset 0.")
    private @Nullable String streamName;

    @Option(
            names = "--finished",
            description = "With --stream: the input is complete, so its last line is sent even without a line end.")
    private boolean finished;

    @Option(
            names = "--assume-same",
            description = "Go on after the events that the stream has, without comparing them with the input's first.")
    private boolean assumeSame;

    @Option(
            names = "--apply-whole",
            description = "Apply all of a file that is refused for sharing many lines with an earlier one.")
    private boolean applyWhole;

    @Mixin
    private EventFile events = new EventFile();

    @Override
    void run(Tidetable client) throws IOException {
        Schema source = client.source(
                sourceName != null ? sourceName : onlySource(client.map().catalog()));
        long named = streamName == null ? 0 : Futures.await(client.position(source.name(), streamName));
        try (Rereadable input = Rereadable.of(file, namedByContent() || named > 0)) {
            Remarks remarks = events.remarks(this::remark);
            try {
                ingest(client, input, new SourceRules(source), remarks, true);
            } catch (UnfitInputException unfit) {
                boolean hasBadLine = remarks.skipped() > 0
                        || (unfit.getCause() instanceof RefusedException refusal
                                && !(refusal instanceof ConflictException));
                if (!hasBadLine) throw unfit;
                FileStreams.Found found = namedByContent()
                        ? peekStream(client, input, source, unfit)
                        : new FileStreams.Found(Objects.requireNonNullElse(streamName, ""), named, false);
                if (found.committed() == 0) throw unfit;
                ingestByFirstThatFits(client, input, otherReadings(client, source, found, remarks.skipsBadLines()));
            }
        }
    }

    private static List<SourceRules> otherReadings(
            Tidetable client, Schema source, FileStreams.Found found, boolean skipping) {
        List<SourceRules> readings = new ArrayList<>();
        if (skipping) {
            String name = SourceRules.boundaryName(found.stream(), source);
            long boundary = Futures.await(client.position(source.name(), name));
            if (boundary > 0 && boundary < found.committed())
                readings.addAll(SourceRules.former(source, boundary, true));
        }
        readings.addAll(SourceRules.former(source, found.committed(), skipping));
        // If none fits, what today's rules make of the input is the likeliest to help.
        if (skipping || readings.isEmpty()) readings.add(new SourceRules(source));
        return readings;
    }

    private boolean namedByContent() {
        return streamName == null && !file.equals(Input.STANDARD);
    }

    private FileStreams.Found peekStream(Tidetable client, Rereadable input, Schema source, UnfitInputException unfit)
            throws IOException {
        try {
            EventFile.Content content = events.identify(file, input.file(), source.withoutRules(0, 0));
            return new FileStreams(new Registers(client, source), Path.of(input.file()), content).peek();
        } catch (UnfitInputException _) {
            throw unfit;
        }
    }

    private void ingestByFirstThatFits(Tidetable client, Rereadable input, List<SourceRules> readings)
            throws IOException {
        for (var next = readings.iterator(); ; ) {
            SourceRules rules = next.next();
            remark(
                    rules.excused() == 0
                            ? "reading it again by the running job's rules"
                            : "reading it again, since its first " + rules.excused()
                                    + " events may have been committed before a deploy raised a bound or added a key");
            try {
                ingest(client, input, rules, events.remarks(this::remark), false);
                return;
            } catch (UnfitInputException e) {
                if (!next.hasNext()) throw e;
            }
        }
    }

    /** @param firstReading whether the input may still be read by former rules */
    private void ingest(Tidetable client, Rereadable input, SourceRules rules, Remarks remarks, boolean firstReading)
            throws IOException {
        try (Spool spool = new Spool(rules)) {
            EventFile.Content content =
                    events.read(file, input.file(), streamName != null && !finished, spool, remarks);
            FileStreams.Found found = findStream(client, spool, input, content);
            String stream = found.stream();
            long before = found.committed();
            if (before < Math.min(rules.excused(), spool.records()))
                throw new IOException("the file was rewritten while it was being read. Nothing was applied.");
            if (firstReading && remarks.skipped() > 0 && spool.records() < before)
                throw new UnfitInputException("lines that were committed may have been skipped", null);
            if (found.grown())
                remark("this file begins with the whole of one that was sent earlier, so it goes on with that stream."
                        + " To apply all of it again, give --stream a new name");
            var resumption = new Resumption(
                    stream,
                    before,
                    streamName != null || found.grown(),
                    remarks.skipsBadLines() || rules.excused() > 0);
            boolean unclear = before > 0
                    && (remarks.skipped() > 0 || rules.excused() > 0)
                    && assumeSame
                    && rulesDecideOffsets(input, rules.present(), before);
            long uncompared = assumeSame && !unclear
                    ? Math.min(before, spool.records())
                    : resumption.check(client, spool, unclear ? Resumption.UNCLEAR_OFFSET : Resumption.ADVICE);
            if (!applyWhole && found.grown() && before > 0 && spool.records() > before)
                refuseJoinedFile(client, input, rules, content, before);
            if (rules.excused() > 0 && remarks.skipsBadLines() && spool.records() > before)
                Futures.await(new Registers(client, spool.source())
                        .set(SourceRules.boundaryName(stream, rules.present()), rules.excused()));
            send(client, spool, stream, before);
            summarize(stream, spool.records(), Math.min(before, spool.records()), uncompared, remarks);
        }
    }

    /**
     * Whether a line among the stream's events breaks only a key or a bound. An earlier run may have taken it or skipped it, as
     * the job was then. So even a user who knows that the lines are the same cannot say at which one the stream goes on.
     */
    private boolean rulesDecideOffsets(Rereadable input, Schema source, long committed) throws IOException {
        SourceRules loosest = SourceRules.loosest(source, committed);
        try (Spool spool = new Spool(loosest)) {
            events.read(file, input.file(), streamName != null && !finished, spool, new Remarks(_ -> {}, true));
        }
        return loosest.excuseNeeded();
    }

    private void refuseJoinedFile(
            Tidetable client, Rereadable input, SourceRules rules, EventFile.Content content, long committed)
            throws IOException {
        RunMarks newLines = events.runsAfter(committed, file, input.file(), rules);
        if (content.likeness().goesOnWithAnother(newLines, new Registers(client, rules.schema())))
            throw new IOException(
                    "after its first " + committed + " events, which are committed, this file goes on with"
                            + " the lines of another that was sent earlier. Nothing was applied, since those would count twice."
                            + " Send the new lines from a file of their own, or apply all that follow with --apply-whole.");
    }

    private FileStreams.Found findStream(Tidetable client, Spool spool, Rereadable input, EventFile.Content content)
            throws IOException {
        Schema source = spool.source();
        if (namedByContent())
            return new FileStreams(new Registers(client, source), Path.of(input.file()), content)
                    .find(spool.records(), applyWhole);
        String stream = streamName != null ? streamName : ProducerOptions.newStreamName("stdin");
        return new FileStreams.Found(stream, Futures.await(client.position(source.name(), stream)), false);
    }

    private void send(Tidetable client, Spool spool, String stream, long committed) throws IOException {
        try {
            spool.sendEvents(client, stream, committed);
        } catch (TidetableException e) {
            String how = streamName == null && file.equals(Input.STANDARD)
                    ? " with the same input and --finished --stream " + stream
                    : "";
            throw new IOException(
                    e.getMessage() + ". Part of the input may be committed: run this again" + how
                            + " to go on from there.",
                    e);
        }
    }

    private void summarize(String stream, long events, long already, long uncompared, Remarks remarks) {
        long skipped = remarks.skipped();
        String text = already == 0
                ? "committed " + events + " events"
                : already == events
                        ? "all " + events + " events were already committed; nothing was applied again"
                        : "committed " + (events - already) + " events; the first " + already
                                + " were already committed";
        report(
                text
                        + (uncompared == 0
                                ? ""
                                : ", though " + uncompared + " of those were not compared with this input")
                        + (skipped == 0 ? "" : "; skipped " + skipped + " bad lines")
                        + (remarks.heldBackFrom() == 0
                                ? ""
                                : "; held back the unfinished line " + remarks.heldBackFrom())
                        + " (stream " + printable(stream) + ")",
                object().put("stream", stream)
                        .put("events", events)
                        .put("applied", events - already)
                        .put("already_committed", already)
                        .put("uncompared", uncompared)
                        .put("skipped_lines", skipped)
                        .put("held_back_from_line", remarks.heldBackFrom()));
    }

    private static String onlySource(Catalog catalog) {
        List<String> names = catalog.sources().stream()
                .filter(source -> source.live()
                        && !source.name().startsWith(Catalog.IMPORT_PREFIX)
                        && !source.name().startsWith(Catalog.RETRY_PREFIX))
                .map(Catalog.Source::name)
                .toList();
        if (names.size() != 1)
            throw new IllegalArgumentException(
                    "choose one of the job's sources with --source: " + String.join(", ", names));
        return names.getFirst();
    }
}
