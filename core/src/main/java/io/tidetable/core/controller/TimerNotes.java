package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.wire.Status;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** What the status says of timers, from the owners' reports on an epoch. Each may be as intended, so each is a note. */
final class TimerNotes {
    private TimerNotes() {}

    static List<String> of(Collection<ToController.Prepared> reports) {
        long overdueSeconds = TimeUnit.MILLISECONDS.toSeconds(reports.stream()
                .mapToLong(report -> report.timers().overdueMillis())
                .max()
                .orElse(0));
        Stream<String> overdue = overdueSeconds == 0
                ? Stream.empty()
                : Stream.of("more is due than an epoch takes, so timers run up to " + overdueSeconds
                        + " s behind their clock");
        return Stream.concat(overdue, reports.stream().flatMap(report -> report.timers().notes().stream()))
                .distinct()
                .map(note -> Status.NOTE + note)
                .toList();
    }
}
