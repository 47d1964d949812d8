package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.port.EpochRun.StreamHash;
import io.tidetable.core.state.StreamId;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the streams to push back on because they run ahead of event time. See journal/streams-that-run-ahead.md.
 *
 * <pre>
 * free        -> pushed back, when it is ahead after an epoch in which waiting records were short of room on any node
 * pushed back -> free,        when it is no longer ahead
 * </pre>
 *
 * A clock's slowest stream is never ahead, so it always gets in. Nothing here is saved: a new controller frees all streams,
 * and learns again from its epochs.
 */
final class Alignment {
    private Set<StreamHash> pushedBack = Set.of();

    void committed(Collection<ToController.Prepared> reports) {
        Set<StreamHash> ahead = new LinkedHashSet<>();
        reports.forEach(report -> ahead.addAll(report.timers().waiting().ahead()));
        if (reports.stream().noneMatch(ToController.Prepared::crowded)) ahead.retainAll(pushedBack);
        pushedBack = ahead;
    }

    /** Call for a tick that needed no epoch. The job then has no event time, though the one before it may have had. */
    void clear() {
        pushedBack = Set.of();
    }

    List<StreamHash> pushedBack() {
        return List.copyOf(pushedBack);
    }

    boolean pushesBack(StreamId stream) {
        return pushedBack.contains(StreamHash.of(stream.source(), stream.name()));
    }
}
