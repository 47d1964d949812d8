package io.tidetable.core.controller.time;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.view.Problem;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the status says of timers, from the owners' reports on an epoch. Each may be as intended, so each is a note. */
public final class TimerNotes {
    private static final int MAX_NAMES = 5;

    private TimerNotes() {}

    /** @param missing the streams that had a backlog, and gave the epoch nothing */
    public static List<Problem> of(
            Collection<ToController.Prepared> reports, List<StreamId> missing, Predicate<StreamId> pushedBack) {
        long overdueSeconds = TimeUnit.MILLISECONDS.toSeconds(reports.stream()
                .mapToLong(report -> report.timers().overdueMillis())
                .max()
                .orElse(0));
        Stream<String> overdue = overdueSeconds == 0
                ? Stream.empty()
                : Stream.of("more is due than an epoch takes, so timers run up to " + overdueSeconds
                        + " s behind their clock");
        Stream<String> held =
                naming("event time waits for the backlog of ", missing.stream().filter(pushedBack.negate()));
        Stream<String> ahead = naming(
                "too many records wait for event time, so it must catch up before more is taken of ",
                missing.stream().filter(pushedBack));
        return Stream.of(overdue, held, ahead, reports.stream().flatMap(report -> report.timers().notes().stream()))
                .flatMap(notes -> notes)
                .distinct()
                .map(Problem.Code.TIMERS::note)
                .toList();
    }

    /** No note if there is no stream. */
    static Stream<String> naming(String note, Stream<StreamId> streams) {
        List<String> names = streams.map(StreamId::name).toList();
        if (names.isEmpty()) return Stream.empty();
        int shown = Math.min(names.size(), MAX_NAMES);
        return Stream.of(note
                + names.subList(0, shown)
                + (names.size() > shown ? " and " + (names.size() - shown) + " more" : ""));
    }
}
