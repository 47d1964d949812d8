package io.tidetable.core.controller.input;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.EpochRun.StreamHash;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.jobs.Feed;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the streams to push back on because they run ahead of the watermark. See journal/streams-that-run-ahead.md.
 *
 * <pre>
 * free        -> pushed back, when it is ahead after an epoch in which waiting records were short of room on any node
 * pushed back -> free,        when it is no longer ahead
 * </pre>
 *
 * A clock's slowest stream is never ahead. While a node is at its memory limit, the slowest streams alone are taken, as far as
 * the nodes' spare memory goes, since only they can free what waits. Nothing here is saved: a new controller frees all streams,
 * and learns again from its epochs.
 */
final class Alignment {
    private Set<StreamHash> pushedBack = Set.of();

    private List<StreamHash> slowest = List.of();

    /** Those of the last tick. */
    private List<StreamHash> only = List.of();

    private boolean needsRelief;
    private boolean full;

    /** Call before each tick. The clocks stand still while the gate is closed, so only the feeds that it awaits can free what waits. */
    void follow(FeedGate gate, Catalog catalog) {
        if (!gate.isClosed()) {
            addCopies(catalog);
            return;
        }
        pushedBack = Set.of();
        slowest = gate.awaited().stream()
                .map(feed -> StreamHash.of(feed.source(), feed.name()))
                .toList();
    }

    /** The feed of an output that is behind waits for the copies. */
    private void addCopies(Catalog catalog) {
        List<Feed> feeds = catalog.feeds().followed();
        Function<Feed, StreamHash> hash = feed -> StreamHash.of(catalog.sourceIndex(feed.source()), Feed.STREAM);
        if (feeds.stream().map(hash).anyMatch(slowest::contains))
            slowest = Stream.concat(
                            slowest.stream(),
                            feeds.stream().filter(Feed::fillsCopy).map(hash))
                    .distinct()
                    .toList();
    }

    /** Call for each tick: the streams that it lets in if memory keeps all others out, or else none. */
    List<StreamHash> only() {
        only = needsRelief ? slowest : List.of();
        return only;
    }

    /** Call with the answers to each tick. Returns whether memory lets its epoch take the input that they offer. */
    boolean takesInput(Collection<ToController.Report> reports) {
        full = reports.stream().anyMatch(report -> report.memory().full());
        needsRelief = full
                && reports.stream()
                        .allMatch(report ->
                                !report.memory().full() || report.memory().takesSlowStreams());
        return !full || (needsRelief && !only.isEmpty());
    }

    /** Whether the last answers leave room for the slowest streams, if only past the limit. */
    boolean hasRoomForSlowest() {
        return !full || needsRelief;
    }

    void committed(Collection<ToController.Prepared> reports) {
        Set<StreamHash> ahead = new LinkedHashSet<>();
        reports.forEach(report -> ahead.addAll(report.timers().waiting().ahead()));
        if (reports.stream().noneMatch(ToController.Prepared::crowded)) ahead.retainAll(pushedBack);
        pushedBack = ahead;
        slowest = reports.stream()
                .flatMap(report -> report.timers().waiting().slowest().stream())
                .toList();
    }

    /** Call for a tick that needed no epoch. The job then has no watermark, though the one before it may have had. */
    void clear() {
        pushedBack = Set.of();
        slowest = List.of();
    }

    List<StreamHash> pushedBack() {
        return List.copyOf(pushedBack);
    }

    boolean pushesBack(StreamId stream) {
        StreamHash hash = StreamHash.of(stream.source(), stream.name());
        return pushedBack.contains(hash) || (!only.isEmpty() && !only.contains(hash));
    }
}
