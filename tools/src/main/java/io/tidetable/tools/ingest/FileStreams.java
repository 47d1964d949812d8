package io.tidetable.tools.ingest;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.FileIndex;
import io.tidetable.tools.ingest.stream.FilePath;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.FirstEvents;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.text.Printable;
import io.tidetable.tools.upgrade.ReleasedFiles;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stream of a file for which the user named none. The first rule that fits decides.
 *
 * <ol>
 *   <li>A file that begins with the bytes of the last file at its path goes on with that file's stream, unless that has moved.
 *       The path is the real one, behind all links. A pipe without a path is refused instead, and so is a file that has
 *       replaced the stream's, unless one of the two flags decides.
 *   <li>With {@code --same-as}, the file goes on with that stream.
 *   <li>A file that begins with the whole of one that an earlier release took goes on with that file's stream.
 *   <li>Without {@code --apply-whole}, a file is refused if it has a stream's first event, or has a stream's path and holds
 *       that stream's last event.
 *   <li>Any other file gets a new stream.
 * </ol>
 *
 * Without {@code --apply-whole}, a file is also refused if its new lines hold {@link HeldFiles lines that were taken}. With that flag,
 * a grown file is refused unless they do.
 */
public final class FileStreams {
    /**
     * @param adopted whether the stream's state does not describe this file yet, although the stream has events
     * @param remark what the user should be told once the file has passed its checks, or nothing
     */
    public record Found(Start start, boolean adopted, String remark) {}

    private final Tidetable client;
    private final Schema source;
    private final EventInput input;
    private final FilePath path;
    private final FilePath link;
    private final Opening opening;
    private final FileIndex byPath;

    /** The files that the user has called by this name, if the name leads through a link. */
    private final Optional<FileIndex> byLink;

    private final FirstEvents firstEvents;

    /** One for each hash of the opening, so the last is that of the first event. */
    private final List<FileIndex> byFirstEvent;

    private final Map<String, Reply.StreamOffset> known = new LinkedHashMap<>();
    private final List<Survey> surveys = new ArrayList<>();

    /** @param sameAs a stream to look at, beside those that share the file's path or first event */
    public FileStreams(Tidetable client, Schema source, EventInput input, @Nullable String sameAs) throws IOException {
        this.client = client;
        this.source = source;
        this.input = input;
        path = input.path();
        var askedByPath = FileIndex.ofPath(client, source, path);
        link = FilePath.of(input.name());
        var askedByLink = Optional.of(link)
                .filter(name -> name.hash() != path.hash() && !path.isPipe())
                .map(name -> FileIndex.ofPath(client, source, name));
        opening = Opening.of(input, source);
        var askedByFirstEvent = opening.hashes().stream()
                .map(hash -> FileIndex.ofFirstEvent(client, source, hash))
                .toList();
        firstEvents = new FirstEvents(client, source);
        byFirstEvent = awaitAll(askedByFirstEvent.stream());
        byPath = Futures.await(askedByPath);
        byLink = askedByLink.map(Futures::await);
        Stream<String> names = Stream.concat(withPath().stream(), withFirstEvent().stream());
        for (var stream : awaitAll(Stream.concat(names, Stream.ofNullable(sameAs))
                .distinct()
                .map(name -> client.stream(source.name(), name)))) {
            known.put(stream.stream(), stream);
            FileState.of(stream).ifPresent(state -> surveys.add(new Survey(stream.stream(), state)));
        }
        Survey.take(surveys, input, source);
    }

    public Found find(@Nullable String sameAs, boolean applyWhole, Resumption.Trust trust) throws IOException {
        for (Survey survey : surveys)
            if (isKnownByLink(survey) && survey.isSameFile()) return new Found(survey.start(), true, "");
        for (Survey survey : surveys) {
            if (!hasPath(survey) || !survey.isSameFile()) continue;
            if (path.isPipe() && !survey.stream.equals(sameAs)) throw repeatedPipe(survey.stream);
            if (!hasReplaced(survey)) return new Found(survey.start(), false, "");
            if (sameAs == null && !applyWhole) throw replaced(survey.stream);
        }
        if (opening.hashes().isEmpty()) return new Found(Start.ofNew(ownPrefix() + 0), false, "");
        if (sameAs != null) return sameAs(sameAs, trust);
        // Another run has found that this file is new, and has committed nothing so far.
        for (String stream : withFirstEvent())
            if (stream.startsWith(ownPrefix()) && offsetOf(stream) == 0)
                return new Found(Start.ofNew(stream), false, "");

        ReleasedFiles.Match released = new ReleasedFiles(client, source).find(opening.firstLine(), input::hashes);
        Optional<Reply.StreamOffset> old =
                released.stream().filter(stream -> FileState.of(stream).isEmpty());
        if (old.isPresent()) {
            boolean certain = released.sameContent() && trust == Resumption.Trust.NONE;
            return new Found(
                    compared(
                            old.get().stream(),
                            old.get().nextOffset(),
                            certain ? Resumption.Trust.SAME_CONTENT : trust),
                    true,
                    released.sameContent()
                            ? ""
                            : "this file begins with the whole of one that an earlier release sent, so it goes on with"
                                    + " that stream. To apply all of it, give --stream a new name");
        }
        if (!applyWhole) refuseIfKnown(released);
        for (Survey survey : surveys)
            if ((hasPath(survey) || isKnownByLink(survey))
                    && !survey.state.hasEvents()
                    && !applyWhole
                    && trust != Resumption.Trust.ASSUMED) SkippedLines.refuseIfEdited(survey.state, LinePlace.START);
        boolean pathIsKnown = surveys.stream().anyMatch(this::hadPath);
        return new Found(
                Start.ofNew(ownPrefix() + byFirstEvent.getLast().changes()),
                false,
                pathIsKnown ? "another file had this path before, so all events of this one are new" : "");
    }

    /** Refuses new lines that hold an earlier file or a part of one, unless the user says that they are new. */
    public void checkNewLines(NewEvents events, boolean applyWhole) throws IOException {
        // A run that was cut short has checked just these bytes, or was told to apply them.
        for (Survey survey : surveys)
            if (survey.stream.equals(events.start().stream())
                    && survey.state.hasEvents()
                    && survey.state.sha256().equals(events.print().whole())) return;
        if (applyWhole && !events.start().hasEvents()) return;
        firstEvents.addThoseOfEarlierRelease();
        HeldFiles.Held held = new HeldFiles(client, events).find(firstEvents).orElse(null);
        if (applyWhole && held == null)
            throw new IOException("this file begins with the whole of the last file at its path, so it counts as that"
                    + " file, grown, and --apply-whole would skip its first "
                    + events.start().after().events()
                    + " events. Nothing was applied. If it has grown, leave the flag out. If it is another file, and"
                    + " all its events are new, give --stream a new name.");
        if (applyWhole || held == null) return;
        String moved = events.start().offset() > 0 || held.isReordered()
                ? ""
                : " If this is that file, moved or edited, send only what follows its events with --same-as "
                        + held.stream();
        throw new IOException(Printable.printable("this file holds " + held.finding()
                + ". Nothing was applied, since they would count twice. Take those lines out or, if they are new events,"
                + " add --apply-whole to the same command." + moved));
    }

    /**
     * Lists the stream under the file's first event and path. Call it before anything is sent.
     *
     * @throws Overtaken if the stream is new, and a file with the same first event has meanwhile got another stream
     */
    public void record(Start start, long firstEvent) throws Overtaken {
        if (opening.hashes().isEmpty()) throw new Overtaken();
        String stream = start.stream();
        if (start.offset() == 0) {
            if (firstEvent != opening.firstEvent()
                    || !byFirstEvent.getLast().tryToAdd(stream).streams().contains(stream)) throw new Overtaken();
        } else if (firstEvent == opening.firstEvent()) byFirstEvent.getLast().add(stream);
        else Futures.await(FileIndex.ofFirstEvent(client, source, firstEvent)).add(stream);
        firstEvents.add(firstEvent);
        addToPaths(stream);
    }

    /**
     * Lists a stream for a file that has only skipped lines, and returns the start in that stream. Such a file has no first event.
     * Its lines may be sent again from any other path.
     */
    public Start recordWithoutEvents(Start start) {
        Start own = start.offset() > 0
                ? start
                : Start.ofNew("%s%016x-skipped-%d".formatted(FileIndex.PREFIX, path.hash(), byPath.changes()));
        addToPaths(own.stream());
        return own;
    }

    private void addToPaths(String stream) {
        byPath.add(stream);
        byLink.ifPresent(index -> index.add(stream));
    }

    private Found sameAs(String stream, Resumption.Trust trust) throws IOException {
        long offset = offsetOf(stream);
        if (offset == 0 && withFirstEvent().contains(stream)) return new Found(Start.ofNew(stream), false, "");
        if (offset == 0 || !stream.startsWith(FileIndex.PREFIX))
            throw new IOException(Printable.printable("--same-as: source '" + source.name() + "' has no file's stream '"
                    + stream + "'. A stream with a name of your own goes on with --stream."));
        Survey survey = surveys.stream()
                .filter(each -> each.stream.equals(stream))
                .findFirst()
                .orElse(null);
        if (survey == null) return new Found(compared(stream, offset, trust), true, "");
        if (survey.isSameFile()) return new Found(survey.start(), true, "");
        boolean sameFirstEvent = survey.hasSameBytes() || opening.hashes().contains(survey.state.firstEvent());
        boolean vouched = trust == Resumption.Trust.ASSUMED;
        LinePlace place = survey.endOfTakenEvents(sameFirstEvent, vouched);
        if (!vouched) SkippedLines.refuseIfEdited(survey.state, place);
        return new Found(
                Start.inCopy(stream, survey.state, opening.firstEvent(), place),
                true,
                "going on after line " + place.line() + ". Changes in that line or above it are not applied");
    }

    private void refuseIfKnown(ReleasedFiles.Match released) throws IOException {
        for (Survey survey : surveys) {
            boolean likely = survey.hasSameBytes() || (hadPath(survey) && survey.holdsLastEvent());
            if (likely) throw refusal(survey);
        }
        for (Survey survey : surveys) if (withFirstEvent().contains(survey.stream)) throw refusal(survey);
        if (!withFirstEvent().isEmpty())
            throw refusal(
                    "has the first event of another file", withFirstEvent().getFirst());
        if (released.stream().isPresent())
            throw refusal("begins with the whole of another file", released.stream().get().stream());
        if (released.knownStart() && opening.hashes().size() == 1)
            throw new IOException("this file begins as one that an earlier release sent, but is not that file."
                    + " Nothing was applied, since the events that they share would count twice. To send only what"
                    + " follows that file's events, give --same-as the stream that the earlier run printed. If all"
                    + " events of this file are new, use --apply-whole.");
    }

    private IOException refusal(Survey survey) {
        if (survey.hasSameBytes() && !survey.isSameFile())
            return refusal(
                    "has more text in line " + survey.state.last().line() + " than "
                            + survey.state.path().text() + " had",
                    survey.stream);
        String shared = survey.isSameFile()
                ? "begins with the whole of"
                : withFirstEvent().contains(survey.stream) ? "has the first event of" : "holds the last event of";
        String earlier = hadPath(survey)
                ? "the file that had this path before"
                : survey.state.path().text();
        return refusal(shared + " " + earlier, survey.stream);
    }

    private static IOException refusal(String finding, String stream) {
        return new IOException(Printable.printable("this file " + finding
                + ", which another run has taken. Nothing was"
                + " applied, since the events that they share would count twice. If this is that file, moved or"
                + " edited, send only what follows its events with --same-as " + stream + " or, if all events of this"
                + " file are new, use --apply-whole."));
    }

    private static IOException replaced(String stream) {
        return new IOException(Printable.printable("this file has replaced one that another run has taken, and begins"
                + " with all of its bytes. Nothing was applied. If it is a copy of that file, grown or not, use --same-as "
                + stream + " or, if all events of this file are new, use --apply-whole."));
    }

    private static IOException repeatedPipe(String stream) {
        return new IOException(Printable.printable("another run has taken just these bytes, and a pipe does not show"
                + " whether they come from the same file. Nothing was applied. If they do, use --same-as " + stream
                + " or, if all events of this input are new, give --stream a new name."));
    }

    private Start compared(String stream, long committed, Resumption.Trust trust) throws IOException {
        return new Resumption(client, source, input, stream, committed).find(trust);
    }

    /** Once a stream has moved away, a longer file at its old path may be the next one of a rotated log. */
    private boolean hasPath(Survey survey) {
        return byPath.isNewest(survey.stream) && (survey.state.path().hash() == path.hash() || !survey.isLonger());
    }

    /** A stream that has moved away remembers only the file at its new path. */
    private boolean hasReplaced(Survey survey) {
        FilePath known = survey.state.path();
        return survey.state.hasEvents() && known.hash() == path.hash() && path.isOtherFileThan(known);
    }

    /** Whether the stream remembers the link's own path, as those of releases up to 0.8.0 do, and no other. */
    private boolean isKnownByLink(Survey survey) {
        return byLink.filter(index -> index.isNewest(survey.stream)).isPresent()
                && survey.state.path().hash() == link.hash();
    }

    private boolean hadPath(Survey survey) {
        return withPath().contains(survey.stream) || survey.state.path().hash() == path.hash();
    }

    private List<String> withPath() {
        return Stream.concat(Stream.of(byPath), byLink.stream())
                .flatMap(index -> index.streams().stream())
                .toList();
    }

    private List<String> withFirstEvent() {
        return byFirstEvent.reversed().stream()
                .flatMap(index -> index.streams().stream())
                .toList();
    }

    private long offsetOf(String stream) {
        return Objects.requireNonNull(known.get(stream)).nextOffset();
    }

    /** Starts the names of the streams that are made for files with this path and first event. */
    private String ownPrefix() {
        return "%s%016x%016x-"
                .formatted(FileIndex.PREFIX, path.hash(), opening.hashes().isEmpty() ? 0 : opening.firstEvent());
    }

    private static <T> List<T> awaitAll(Stream<CompletableFuture<T>> questions) {
        return questions.toList().stream().map(Futures::await).toList();
    }
}
