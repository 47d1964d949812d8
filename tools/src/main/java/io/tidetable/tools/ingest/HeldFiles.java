package io.tidetable.tools.ingest;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.ingest.stream.FileIndex;
import io.tidetable.tools.ingest.stream.FileState;
import io.tidetable.tools.ingest.stream.FirstEvents;
import io.tidetable.tools.ingest.stream.LinePlace;
import io.tidetable.tools.ingest.stream.TakenRecords;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds lines that a stream has already taken among an input's new lines: the whole of another stream's file in any order, or a part of any
 * file. A file whose events all have one text is not looked for, since nothing tells it from an event that merely repeats.
 */
final class HeldFiles {
    /** @param finding says what the input holds, and where */
    record Held(String stream, String finding, boolean isReordered) {
        Held(String stream, String finding) {
            this(stream, finding, false);
        }
    }

    /** A part that lacks its file's first event is found only if that file is among so many of the newest. */
    private static final int RECENT_FILES = 100;

    /** Files of 0.7.0 may be missing from the list of first events. They are found if they start within that many new records. */
    private static final int UNLISTED_RECORDS = 17;

    /** In place of the one record that has a hash. */
    private static final long SEVERAL = -1;

    private final Tidetable client;
    private final Schema source;
    private final NewEvents events;
    private final RecordLog records;
    private final long firstNew;

    HeldFiles(Tidetable client, NewEvents events) {
        this.client = client;
        this.events = events;
        source = events.spool().source();
        records = events.records();
        long record = 1;
        while (record <= records.size()
                && records.line(record) <= events.start().takenLines()) record++;
        firstNew = record;
    }

    Optional<Held> find(FirstEvents listed) throws IOException {
        Set<Long> starting = firstEventsInNewLines(listed.hashes());
        List<Survey> files = filesWith(Stream.concat(starting.stream(), listed.newest(RECENT_FILES)));
        return wholeFile(files.stream()
                        .filter(file -> starting.contains(file.state.firstEvent()))
                        .toList())
                .or(() -> part(files))
                .or(this::ownPart)
                .or(() -> reordered(files));
    }

    private Optional<Held> reordered(List<Survey> files) {
        long count = records.size() - firstNew + 1;
        long sum = records.sumFrom(firstNew);
        return files.stream()
                .filter(file -> {
                    TakenRecords taken = file.state.taken();
                    return taken.records() == count && taken.equalToLast() < count && taken.sum() == sum;
                })
                .findFirst()
                .map(file -> new Held(
                        file.stream,
                        "all " + file.state.last().events() + " events of "
                                + file.state.path().text() + ", which another run has taken, in another order",
                        true));
    }

    private Optional<Held> part(List<Survey> files) {
        var search = new PassageSearch<Survey>(records, firstNew);
        files.forEach(file -> search.add(file, file.state.passages()));
        return search.find()
                .map(found ->
                        held(found.file().stream, found.file().state.path().text(), found));
    }

    private Optional<Held> ownPart() {
        long taken = firstNew - 1;
        return new PassageSearch<String>(records, firstNew)
                .add(
                        events.start().stream(),
                        Passages.of(records, Passages.RECORDS, List.of(taken)).upTo(taken))
                .find()
                .map(found -> held(found.file(), "its own earlier lines", found));
    }

    private Optional<Held> wholeFile(List<Survey> files) throws IOException {
        if (files.isEmpty()) return Optional.empty();
        Map<Long, List<Survey>> byLastEvent = files.stream()
                .collect(Collectors.groupingBy(file -> file.state.last().hash()));
        Set<Long> firsts = files.stream().map(file -> file.state.firstEvent()).collect(Collectors.toSet());
        Map<Long, Long> onlyRecordWith = new HashMap<>();
        for (long record = firstNew; record <= records.size(); record++) {
            long hash = records.hash(record);
            List<Survey> ending = byLastEvent.getOrDefault(hash, List.of());
            if (!ending.isEmpty() || firsts.contains(hash)) onlyRecordWith.merge(hash, record, (_, _) -> SEVERAL);
            for (Survey file : ending)
                if (endsIn(record, file.state)) return Optional.of(held(file, records.line(record)));
        }

        // A bad line's text may depend on the encoding, or have been mended.
        List<Survey> inexact = files.stream()
                .filter(file ->
                        file.state.last().skipped() > 0 || !file.state.taken().areKnown())
                .toList();
        for (Survey file : inexact) {
            LinePlace last = file.state.last();
            long from = onlyRecordWith.getOrDefault(file.state.firstEvent(), SEVERAL);
            long to = onlyRecordWith.getOrDefault(last.hash(), SEVERAL);
            long badLines = to - from + 1 - last.events();
            if (from != SEVERAL && to > from && badLines >= 0 && badLines <= last.skipped())
                return Optional.of(held(file, records.line(to)));
        }
        if (firstNew > 1) return Optional.empty();
        Survey.take(inexact, events.input(), source);
        return inexact.stream()
                .filter(Survey::hasSameBytes)
                .findFirst()
                .map(file -> held(file, file.state.last().line()));
    }

    private boolean endsIn(long record, FileState file) {
        TakenRecords taken = file.taken();
        return taken.equalToLast() < taken.records()
                && record - taken.records() >= firstNew - 1
                && records.hash(record - 1) == file.last().hashAbove()
                && records.hashOfRun(record, taken.records()) == taken.hash();
    }

    private Set<Long> firstEventsInNewLines(Set<Long> firstEvents) {
        Set<Long> found = new HashSet<>();
        for (long record = firstNew; record <= records.size(); record++)
            if (record < firstNew + UNLISTED_RECORDS || firstEvents.contains(records.hash(record)))
                found.add(records.hash(record));
        return found;
    }

    private List<Survey> filesWith(Stream<Long> firstEvents) {
        var indexes = firstEvents
                .distinct()
                .map(hash -> FileIndex.ofFirstEvent(client, source, hash))
                .toList();
        var streams = indexes.stream()
                .flatMap(index -> Futures.await(index).streams().stream())
                .filter(name -> !name.equals(events.start().stream()))
                .distinct()
                .map(name -> client.stream(source.name(), name))
                .toList();
        return streams.stream()
                .map(Futures::await)
                .flatMap(stream -> FileState.of(stream).map(state -> new Survey(stream.stream(), state)).stream())
                .toList();
    }

    private static Held held(Survey file, long lastLine) {
        return new Held(
                file.stream,
                "all " + file.state.last().events() + " events of "
                        + file.state.path().text() + ", which another run has taken; the last is in line " + lastLine);
    }

    private static Held held(String stream, String file, PassageSearch.Found<?> part) {
        return new Held(
                stream,
                "a part of " + file + ", which another run has taken; the lines " + part.firstLine() + " to "
                        + part.lastLine() + " belong to that part");
    }
}
