package io.tidetable.system.jobs;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Says which rows the tables must have. Each write makes a row of its own, with the sum 1. Any thread. */
final class TableModel {
    enum Fate {
        PRESENT,
        ABSENT,
        UNKNOWN
    }

    /** Times of this model's clock. */
    record Span(long start, long end) {
        boolean isBefore(Span other) {
            return end < other.start;
        }

        boolean overlaps(Span other) {
            return !isBefore(other) && !other.isBefore(this);
        }
    }

    record Write(String table, String key, boolean isEvent, Span span, boolean acknowledged) {}

    /** The table lost all its rows, and got those of the backup if there is one. */
    private record Wipe(String table, Span span, Optional<Span> backup) {}

    private record Erased(Write write, long time) {}

    private final AtomicLong clock = new AtomicLong();
    private final List<Write> writes = new CopyOnWriteArrayList<>();
    private final List<Wipe> wipes = new CopyOnWriteArrayList<>();
    private final List<Erased> erased = new CopyOnWriteArrayList<>();

    long now() {
        return clock.incrementAndGet();
    }

    Span time(Runnable action) {
        long start = now();
        action.run();
        return new Span(start, now());
    }

    void add(Write write) {
        writes.add(write);
    }

    void wiped(String table, Span span, Optional<Span> backup) {
        wipes.add(new Wipe(table, span, backup));
    }

    void erased(Write write) {
        erased.add(new Erased(write, now()));
    }

    /** Those that have ended, oldest first. */
    List<Write> writesTo(String table) {
        return writes.stream().filter(write -> write.table.equals(table)).toList();
    }

    Fate fateOf(Write write) {
        return fateOf(write, now());
    }

    private Fate fateOf(Write write, long time) {
        Wipe wipe = wipes.stream()
                .filter(each -> each.table.equals(write.table) && each.span.end < time)
                .reduce((_, later) -> later)
                .orElse(new Wipe(write.table, new Span(0, 0), Optional.empty()));
        if (erased.stream().anyMatch(each -> each.write.equals(write) && each.time > wipe.span.end && each.time < time))
            return Fate.ABSENT;
        if (wipe.span.isBefore(write.span)) return write.acknowledged ? Fate.PRESENT : Fate.UNKNOWN;
        if (wipe.span.overlaps(write.span) || !write.acknowledged) return Fate.UNKNOWN;
        if (wipe.backup.isEmpty() || wipe.backup.get().isBefore(write.span)) return Fate.ABSENT;
        return write.span.isBefore(wipe.backup.get()) ? fateOf(write, wipe.backup.get().start) : Fate.UNKNOWN;
    }
}
