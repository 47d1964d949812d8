package io.tidetable.cli.data;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.ConflictException;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.tools.ingest.EventFile;
import io.tidetable.tools.ingest.EventInput;
import io.tidetable.tools.ingest.EventSender;
import io.tidetable.tools.ingest.FileStreams;
import io.tidetable.tools.ingest.MissingFields;
import io.tidetable.tools.ingest.NamedStream;
import io.tidetable.tools.ingest.NewEvents;
import io.tidetable.tools.ingest.Overtaken;
import io.tidetable.tools.ingest.Rereadable;
import io.tidetable.tools.ingest.Resumption;
import io.tidetable.tools.ingest.SkippedLines;
import io.tidetable.tools.ingest.Start;
import io.tidetable.tools.ingest.UnfinishedInputs;
import io.tidetable.tools.input.Extent;
import io.tidetable.tools.input.Input;
import io.tidetable.tools.input.Remarks;
import io.tidetable.tools.input.Spool;
import io.tidetable.tools.input.Writers;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.batch.StreamNotes;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.jobs.NamedJob;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.upgrade.RevisedRules;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "ingest",
        description = {
            "Sends JSON Lines or CSV, gzipped or not, as one stream, and returns once all of it is committed.",
            "The whole input is checked before any of it is sent. The cluster remembers a file by its path and its bytes, so running this again applies nothing twice, also if the file has grown. A file that may be a moved or edited copy of an earlier one is refused, until --same-as or --apply-whole decides."
        })
public final class IngestCommand extends OneJobCommand {
    /** Each reading but the last ends because another run has got further, or a deploy has added a field. */
    private static final int MAX_READINGS = 20;

    @Parameters(paramLabel = "FILE", description = "A file, or - for standard input, which is a new stream each time.")
    private String file = "";

    @Option(names = "--source", paramLabel = "NAME", description = "The job's source. Needed only if it has several.")
    private @Nullable String sourceName;

    @Option(names = "--stream", paramLabel = "NAME", description = "Send the input as this stream, from its offset 0.")
    private @Nullable String streamName;

    @Option(
            names = "--finished",
            description = "The input is complete, so a last line without a line end is never held back.")
    private boolean finished;

    @Option(
            names = "--growing",
            description = "The input is still being written, so a last line without a line end is always held back.")
    private boolean growing;

    @Option(
            names = "--assume-same",
            description = "Go on after the events that the stream has, without comparing them with the input's first.")
    private boolean assumeSame;

    @Option(
            names = "--same-as",
            paramLabel = "STREAM",
            description = "The file is that stream's, moved or edited. Send only what follows the stream's events.")
    private @Nullable String sameAs;

    @Option(
            names = "--apply-whole",
            description =
                    "All events of the input are new, although it begins or ends as an earlier one did, or holds a part of one.")
    private boolean applyWhole;

    @Option(
            names = "--accept-late",
            description = "Send events that event time has passed all the same. They become dead letters.")
    private boolean acceptLate;

    @Option(names = "--accept-leap", description = "The leap of over a day in the last events' times is real.")
    private boolean acceptLeap;

    @Mixin
    private EventFile format = new EventFile();

    @Mixin
    private MissingFields missing = new MissingFields();

    private boolean hasSent;

    /** Why nothing shows whether the last line is whole, if that is so and no flag says it. */
    private @Nullable String doubtOfEnd;

    @Override
    public void run(Tidetable client) throws IOException {
        String stream = isUnnamedInput() ? ProducerOptions.newStreamName(UnfinishedInputs.STREAM_KIND) : streamName;
        if (sameAs != null && stream != null)
            throw new IllegalArgumentException("--same-as is for a file, without --stream");
        if (finished && growing) throw new IllegalArgumentException("give either --finished or --growing");
        String source =
                sourceName != null ? sourceName : onlySource(client.map().catalog());
        if (!client.source(source).job().orElseThrow().equals(client.jobId()))
            throw new IllegalArgumentException("job '%s' does not read the source '%s'"
                    .formatted(client.jobId().name(), source));
        NamedStream named = stream == null ? null : NamedStream.read(client, source, stream);
        if (named != null
                && named.note().isEmpty()
                && format.remarks(this::remark).skipsBadLines())
            throw new IllegalArgumentException("--skip-bad-lines needs a shorter --stream name, of up to "
                    + StreamNotes.SUBJECT_BYTES + " bytes, to record what it skips. Or take the bad lines out");
        Extent extent = Extent.whole(lastLine());
        try (Rereadable copy = Rereadable.of(file, named == null || named.hasPast())) {
            var input = new EventInput(format, file, copy.file(), copy.path(), extent);
            for (int readings = 1; ; readings++) {
                try {
                    ingest(client, missing.excusedIn(client.source(source)), input, named);
                    return;
                } catch (Overtaken | ConflictException | OverlapException e) {
                    if (readings == MAX_READINGS || !copy.canBeReadAgain()) throw cutShort(e, stream);
                    remark("reading the input again, because " + e.getMessage());
                } catch (TidetableException | IOException e) {
                    if (hasSent) throw cutShort(e, stream);
                    throw e;
                }
                if (stream != null) named = NamedStream.read(client, source, stream);
            }
        }
    }

    private boolean isUnnamedInput() {
        return streamName == null && file.equals(Input.STANDARD);
    }

    private Extent.LastLine lastLine() throws IOException {
        if (finished) return Extent.LastLine.WHOLE;
        if (growing) return Extent.LastLine.HALF_WRITTEN;
        Optional<Writers> writers = Writers.of(file);
        if (writers.isPresent()) return () -> mayGrow(writers.get());
        if (streamName == null) return Extent.LastLine.WHOLE;
        doubtOfEnd = "a pipe does not show whether more will follow";
        return Extent.LastLine.HALF_WRITTEN;
    }

    private boolean mayGrow(Writers writers) throws IOException {
        if (writers.mayGrow()) return true;
        if (writers.mayBeHidden()) doubtOfEnd = "another user or machine may still be writing the file";
        return doubtOfEnd != null;
    }

    /** Refuses an input whose last line was held back, unless a later run is sure to have the rest of it. */
    private void checkHeldBack(long line) throws IOException {
        if (isUnnamedInput())
            throw new IOException("standard input is a file that may be unfinished, and no later run could send"
                    + " only its rest. Nothing was applied. Name the file in place of -, or add --finished.");
        if (doubtOfEnd != null)
            throw new IOException(
                    "line " + line + " has no end, and " + doubtOfEnd
                            + ". Nothing was applied. Add --finished if the input is complete, or --growing to hold that line back.");
    }

    /** @param named the stream, unless it is to be found by the file's path and bytes */
    private void ingest(Tidetable client, Schema source, EventInput input, @Nullable NamedStream named)
            throws IOException {
        Resumption.Trust trust = assumeSame ? Resumption.Trust.ASSUMED : Resumption.Trust.NONE;
        FileStreams streams = null;
        FileStreams.Found found;
        if (named != null) found = new FileStreams.Found(named.start(client, source, input, trust), false, "");
        else {
            streams = new FileStreams(client, source, input, sameAs);
            found = streams.find(sameAs, applyWhole, trust);
        }
        Start known = applyWhole && !found.start().hasEvents() ? found.start().fromFirstLine() : found.start();
        if (!assumeSame) SkippedLines.refuseUnrecorded(input, source, known);
        SkippedLines skipped = SkippedLines.of(input, source, known);
        // Whoever goes on without a comparison has been told that edits above that place are not applied.
        boolean settles = skipped.readable() != 0 && (assumeSame || known.uncompared() > 0);
        Start start = settles ? skipped.settled() : known;
        Remarks remarks = format.remarks(this::remark).after(start.takenLines());
        try (Spool spool = new Spool(source)) {
            NewEvents events = NewEvents.read(input, start, spool, remarks);
            if (remarks.heldBackFrom() > 0) checkHeldBack(remarks.heldBackFrom());
            boolean anyNew = spool.records() > 0;
            // A field that a deploy adds during the run is no reason to stop half way.
            if (anyNew && !hasSent)
                missing.check(
                        source,
                        events.fields(),
                        DroppedFields.of(client.map().catalog(), source.name()),
                        remarks,
                        "mend its name, or use --column FIELD=NAME");
            if (anyNew && streams != null) streams.checkNewLines(events, applyWhole);
            var unfinished = new UnfinishedInputs(client, source, events.firstEvent());
            if (anyNew && !start.hasEvents()) unfinished.refuseSecondTry(start.stream(), applyWhole);
            if (!found.remark().isEmpty()) remark(found.remark());
            boolean changesState = !start.isPastAll() && (found.adopted() || settles || remarks.skipped() > 0);
            if (streams != null && (anyNew || changesState)) {
                if (anyNew || start.hasEvents()) streams.record(start, events.firstEvent());
                else events = events.from(streams.recordWithoutEvents(start));
                // A second reading in this run is of the same copy.
                if (input.path().isPipe()) sameAs = events.start().stream();
            }
            send(client, events, unfinished);
            if (!anyNew && changesState) sendState(client, events, named);
            if (skipped.readable() > 0 && !settles) throw skipped.failure(spool.records());
            summarize(events.start(), spool.records(), remarks);
        }
    }

    /** One batch is committed whole or not at all, so only a larger input is listed as unfinished. */
    private void send(Tidetable client, NewEvents events, UnfinishedInputs unfinished) throws IOException {
        String stream = events.start().stream();
        boolean lists = isUnnamedInput() && events.batchEnds().size() > 1;
        if (lists) unfinished.begin(stream);
        hasSent |= !events.batchEnds().isEmpty();
        senderOf(client, events).send();
        if (lists || (streamName != null && stream.startsWith(UnfinishedInputs.STREAM_KIND + "-")))
            unfinished.end(stream);
    }

    /** For an input without new events. Standard input without a name never comes again. */
    private void sendState(Tidetable client, NewEvents events, @Nullable NamedStream named) throws Overtaken {
        var sender = senderOf(client, events);
        if (named == null) sender.sendStateAlone();
        else if (!isUnnamedInput() && named.note().isPresent())
            sender.sendStateTo(named.note().get());
    }

    private EventSender senderOf(Tidetable client, NewEvents events) {
        return new EventSender(
                client,
                events,
                acceptLate,
                acceptLeap,
                RevisedRules.holdIn(client.map().catalog()));
    }

    private IOException cutShort(Exception cause, @Nullable String stream) {
        String how =
                streamName == null && stream != null ? " with the same input and --finished --stream " + stream : "";
        String advice = "";
        if (cause instanceof RefusedException refused && refused.reason() == Refusal.LATE)
            advice = " Add --accept-late, which makes dead letters of the late events.";
        if (cause instanceof RefusedException refused && refused.reason() == Refusal.LEAP)
            advice = " Correct the dates first, or add --accept-leap if the leap is real.";
        return new IOException(
                String.valueOf(cause.getMessage()).replaceFirst("\\.$", "")
                        + ". Part of the input may be committed: run this again" + how + " to go on from there."
                        + advice,
                cause);
    }

    private void summarize(Start start, long applied, Remarks remarks) {
        long already = start.after().events();
        long skippedEarlier = start.skipped();
        if (skippedEarlier > 0)
            remark("an earlier run skipped " + skippedEarlier
                    + " bad lines, and no later run takes those. Send them from a file of their own");
        boolean isNewFile = applied > 0 && streamName == null && !file.equals(Input.STANDARD);
        String text = already == 0
                ? "committed " + applied + " events" + (isNewFile ? " of a new file" : "")
                : applied == 0
                        ? "all " + already + " events were already committed; nothing was applied again"
                        : "committed " + applied + " events; the first " + already + " were already committed";
        report(
                text
                        + (start.uncompared() == 0
                                ? ""
                                : ", though " + start.uncompared() + " of those were not compared with this input")
                        + (remarks.skipped() == 0 ? "" : "; skipped " + remarks.skipped() + " bad lines")
                        + (remarks.heldBackFrom() == 0
                                ? ""
                                : "; held back the unfinished line " + remarks.heldBackFrom())
                        + " (stream " + Printable.printable(start.stream()) + ")",
                JsonObjects.object()
                        .put("stream", start.stream())
                        .put("events", already + applied)
                        .put("applied", applied)
                        .put("already_committed", already)
                        .put("uncompared", start.uncompared())
                        .put("skipped_lines", skippedEarlier + remarks.skipped())
                        .put("held_back_from_line", remarks.heldBackFrom()));
    }

    private static String onlySource(Catalog catalog) {
        List<String> names = catalog.sources().stream()
                .filter(source -> source.live()
                        && source.kind() instanceof SourceKind.Declared
                        && catalog.feeds().followed().stream()
                                .noneMatch(feed -> feed.source().equals(source.name())))
                .map(Catalog.Source::name)
                .toList();
        if (names.size() != 1)
            throw new IllegalArgumentException(
                    "choose one of the job's sources with --source: " + String.join(", ", names));
        return names.getFirst();
    }

    @Override
    protected Tidetable impliedJob(Tidetable main) {
        if (sourceName != null) return Futures.await(main.jobOfSourceAsync(sourceName));
        List<String> readers = main.map().jobs().jobs().stream()
                .filter(job -> !job.names().sources().isEmpty())
                .map(NamedJob::name)
                .toList();
        if (readers.isEmpty() || !main.map().catalog().names().sources().isEmpty()) return main;
        if (readers.size() > 1)
            throw new IllegalArgumentException("the jobs " + readers + " take events: choose one with --job");
        return main.job(readers.getFirst());
    }
}
