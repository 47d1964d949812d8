package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.wire.Status;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What the status says of timers, from the owners' reports on an epoch. Each may be as intended, so each is a note. */
final class TimerNotes {
    private static final int MOST_NAMES = 5;

    private TimerNotes() {}

    /** @param awaited the streams that held event time, and gave the epoch nothing */
    static List<String> of(Collection<ToController.Prepared> reports, List<String> awaited) {
        long overdueSeconds = TimeUnit.MILLISECONDS.toSeconds(reports.stream()
                .mapToLong(report -> report.timers().overdueMillis())
                .max()
                .orElse(0));
        Stream<String> overdue = overdueSeconds == 0
                ? Stream.empty()
                : Stream.of("more is due than an epoch takes, so timers run up to " + overdueSeconds
                        + " s behind their clock");
        Stream<String> held = awaited.isEmpty()
                ? Stream.empty()
                : Stream.of("event time waits for the backlog of %s%s"
                        .formatted(
                                awaited.subList(0, Math.min(awaited.size(), MOST_NAMES)),
                                awaited.size() > MOST_NAMES ? " and " + (awaited.size() - MOST_NAMES) + " more" : ""));
        return Stream.of(overdue, held, reports.stream().flatMap(report -> report.timers().notes().stream()))
                .flatMap(notes -> notes)
                .distinct()
                .map(note -> Status.NOTE + note)
                .toList();
    }
}
