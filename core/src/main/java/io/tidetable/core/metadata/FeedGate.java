package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a job from running on half of an upstream epoch, or on a copy that is still being loaded. While a feed has such a part,
 * the gate is closed: reads are stale, timers and watermarks stand still, and other input waits.
 *
 * <p>A copy whose changes the job does not take runs none of the job's code, so its feed always passes. The other feeds finish one
 * at a time, copies before outputs. No feed waits for one that waits itself.
 *
 * @param awaited the streams that must go on for the gate to open; none if it is open
 * @param silent the streams of the copies whose changes the job does not take
 * @param lacksCopy whether a copy is among the feeds that have a part
 */
public record FeedGate(List<StreamId> awaited, List<StreamId> silent, boolean lacksCopy) {
    public static final FeedGate OPEN = new FeedGate(List.of(), List.of(), false);

    public static FeedGate of(ClusterState state) {
        Catalog catalog = state.job().catalog();
        List<Feed> feeds = catalog.feeds().followed();
        if (feeds.isEmpty() || state.job().spec().restoring().isPresent()) return OPEN;
        List<Feed> partial = feeds.stream()
                .filter(feed -> !FeedPosition.isWhole(
                        feed, state.stream(streamOf(feed, catalog)).state().bytes()))
                .sorted(Comparator.comparing(feed -> !feed.fillsCopy()))
                .toList();
        if (partial.isEmpty()) return OPEN;
        Predicate<Feed> isSilent = feed -> feed.fillsCopy() && !catalog.isWatched(catalog.tableIndex(feed.copy()));
        Predicate<Feed> isAwaited = partial.stream().anyMatch(isSilent) ? isSilent : partial.getFirst()::equals;
        return new FeedGate(
                streamsOf(partial, isAwaited, catalog),
                streamsOf(feeds, isSilent, catalog),
                partial.getFirst().fillsCopy());
    }

    /** Whether a batch with that position was packed before a deploy changed its feed's fields. It would give defaults for the new ones. */
    public static boolean isOutdated(StreamId stream, StreamState position, ClusterState state) {
        if (!stream.isFeed() || state.job().spec().restoring().isPresent()) return false;
        Catalog catalog = state.job().catalog();
        return FeedPosition.of(position.bytes()).stream()
                .anyMatch(at -> catalog.feeds().followed().stream()
                        .anyMatch(feed -> streamOf(feed, catalog).equals(stream)
                                && feed.since() != at.origin().followedSince()));
    }

    public boolean isClosed() {
        return !awaited.isEmpty();
    }

    public boolean passes(StreamId stream) {
        return !isClosed() || awaited.contains(stream) || silent.contains(stream) || SinkState.isStream(stream.name());
    }

    private static List<StreamId> streamsOf(List<Feed> feeds, Predicate<Feed> which, Catalog catalog) {
        return feeds.stream().filter(which).map(feed -> streamOf(feed, catalog)).toList();
    }

    private static StreamId streamOf(Feed feed, Catalog catalog) {
        return new StreamId(catalog.sourceIndex(feed.source()), Feed.STREAM);
    }
}
