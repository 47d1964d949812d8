package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.CopyNews;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps a job from running on half of an upstream epoch, on a copy that is still being loaded, or on one that has yet to catch up
 * after a pause, a restore or any other delay. While a feed has such a part, the gate is closed: reads are stale, timers and watermarks stand still, and other input waits.
 *
 * <p>A copy whose changes the job does not take runs none of the job's code, so its feed always passes. The other feeds finish one
 * at a time, copies before outputs. No feed waits for one that waits itself.
 *
 * @param awaited the streams that must go on for the gate to open; none if it is open
 * @param silent the streams of the copies whose changes the job does not take
 * @param starting the streams of new feeds of outputs. They may note where they start, by a batch without records.
 * @param lacksCopy whether a copy is among the feeds that have a part
 * @param whole whether every feed has whole upstream epochs, so that the gate waits at most for old copies to catch up
 */
public record FeedGate(
        List<StreamId> awaited, List<StreamId> silent, List<StreamId> starting, boolean lacksCopy, boolean whole) {
    public static final FeedGate OPEN = new FeedGate(List.of(), List.of(), List.of(), false, true);

    /** As far as the committed positions show. */
    public static FeedGate of(ClusterState state) {
        return of(state, List.of());
    }

    /** @param lagging the sources of the copies that the job looks up, and that have fallen behind */
    public static FeedGate of(ClusterState state, List<Integer> lagging) {
        Catalog catalog = state.job().catalog();
        List<Feed> feeds = catalog.feeds().followed();
        if (feeds.isEmpty() || state.job().spec().restoring().isPresent()) return OPEN;
        List<Feed> partial = feeds.stream()
                .filter(feed -> FeedPosition.holdsGate(feed, positionOf(feed, catalog, state), catalog.feeds()))
                .sorted(Comparator.comparing(feed -> !feed.fillsCopy()))
                .toList();
        if (partial.isEmpty() && lagging.isEmpty()) return OPEN;
        Predicate<Feed> isSilent = feed -> feed.fillsCopy() && !catalog.isWatched(catalog.tableIndex(feed.copy()));
        return new FeedGate(
                partial.isEmpty()
                        ? copiesThroughFirstOf(lagging, catalog)
                        : streamsOf(
                                partial,
                                partial.stream().anyMatch(isSilent) ? isSilent : partial.getFirst()::equals,
                                catalog),
                streamsOf(feeds, isSilent, catalog),
                streamsOf(feeds, feed -> !feed.fillsCopy() && positionOf(feed, catalog, state).length == 0, catalog),
                partial.isEmpty() || partial.getFirst().fillsCopy(),
                partial.stream().allMatch(feed -> FeedPosition.isWhole(feed, positionOf(feed, catalog, state))));
    }

    /** Each copy comes after those that its changes look up. The earlier ones go on too, or they would fall behind in their turn. */
    private static List<StreamId> copiesThroughFirstOf(List<Integer> lagging, Catalog catalog) {
        List<StreamId> copies = streamsOf(catalog.feeds().followed(), Feed::fillsCopy, catalog);
        for (int count = 1; count <= copies.size(); count++)
            if (lagging.contains(copies.get(count - 1).source())) return copies.subList(0, count);
        return List.of();
    }

    /** Whether the job has only a part of that feed's snapshot, or of an upstream epoch. */
    public static boolean isPartial(Feed feed, ClusterState state) {
        return !FeedPosition.isWhole(feed, positionOf(feed, state.job().catalog(), state));
    }

    /** For the next epoch. */
    public static CopyNews newsOf(ClusterState state) {
        Catalog catalog = state.job().catalog();
        if (!of(state).lacksCopy() || !loadsCopy(catalog, state)) return CopyNews.NONE;
        Map<Integer, List<Integer>> newFields = new HashMap<>();
        for (Feed feed : catalog.feeds().followed()) {
            Optional<FeedPosition> at = FeedPosition.of(positionOf(feed, catalog, state));
            if (!feed.fillsCopy() || at.isEmpty()) continue;
            int table = catalog.tableIndex(feed.copy());
            List<String> names = catalog.tables().get(table).fields().stream()
                    .map(Catalog.Field::name)
                    .toList();
            newFields.put(
                    table,
                    catalog.feeds().fieldsAdded(feed, at.get().loadedSince()).stream()
                            .map(names::indexOf)
                            .toList());
        }
        return new CopyNews(newFields, state.committed() < state.job().firstEpoch());
    }

    /** The tables whose changes might look up a copy that is not loaded, if a job with that catalog were deployed now. */
    public static List<Integer> tablesAtRisk(Catalog next, ClusterState state) {
        if (!loadsCopy(next, state)) return List.of();
        return next.watchedOwnTables().stream()
                .filter(table -> table < state.job().catalog().tables().size())
                .toList();
    }

    /** The catalog with which that deploy takes effect. One that ends a pause or a restore closes the gate until the copies have caught up. */
    public static Catalog catalogOf(Decision.Deploy deploy, ClusterState state) {
        Catalog next = deploy.catalog();
        if (runsFeeds(state.job().spec())
                || !runsFeeds(deploy.job())
                || next.feeds().followed().stream().noneMatch(Feed::fillsCopy)) return next;
        // A restored job counts its versions anew, but it has another id than the job that was backed up.
        return next.declaring(draft -> draft.feeds = draft.feeds.resumed(state.cluster() + next.version()));
    }

    private static boolean runsFeeds(JobSpec job) {
        return !job.paused() && job.restoring().isEmpty();
    }

    private static boolean loadsCopy(Catalog catalog, ClusterState state) {
        return catalog.feeds().followed().stream()
                .anyMatch(feed -> feed.fillsCopy() && !FeedPosition.isWhole(feed, positionOf(feed, catalog, state)));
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

    /** Whether a batch with that position has only deletes of a copy, which a full job takes too. */
    public static boolean onlyDeletes(StreamId stream, StreamState position) {
        return stream.isFeed() && FeedPosition.reliefOf(position.bytes()) == FeedPosition.Relief.DELETING;
    }

    /** Whether the stream is loading a copy with fewer rows than it had, and so may go past the memory limit. */
    public static boolean shrinksCopy(StreamId stream, ClusterState state) {
        return stream.isFeed()
                && FeedPosition.reliefOf(state.stream(stream).state().bytes()) != FeedPosition.Relief.NONE;
    }

    public boolean isClosed() {
        return !awaited.isEmpty();
    }

    /**
     * Whether timers, and updates that look a copy up, must wait. A job without room for records cannot catch up, and only that work
     * can free its memory. So it goes on with its whole copies as they are, as a full job does that was never paused.
     */
    public boolean holdsOwnWork(boolean hasRoomForFeeds) {
        return isClosed() && (hasRoomForFeeds || !whole);
    }

    /** Whether the stream may commit anything, if only a position. */
    public boolean passes(StreamId stream) {
        return passesRecords(stream) || starting.contains(stream);
    }

    public boolean passesRecords(StreamId stream) {
        return !isClosed() || awaited.contains(stream) || silent.contains(stream) || SinkState.isStream(stream.name());
    }

    private static List<StreamId> streamsOf(List<Feed> feeds, Predicate<Feed> which, Catalog catalog) {
        return feeds.stream().filter(which).map(feed -> streamOf(feed, catalog)).toList();
    }

    private static byte[] positionOf(Feed feed, Catalog catalog, ClusterState state) {
        return state.stream(streamOf(feed, catalog)).state().bytes();
    }

    private static StreamId streamOf(Feed feed, Catalog catalog) {
        return new StreamId(catalog.sourceIndex(feed.source()), Feed.STREAM);
    }
}
