package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;

/** Keeps a job from running on half of an upstream epoch, or on a copy that is still being loaded. */
public final class FeedGate {
    private FeedGate() {}

    /** Whether a feed has such a part. The job then takes no other events, and its reads are stale. */
    public static boolean isClosed(ClusterState state) {
        Catalog catalog = state.job().catalog();
        for (Feed feed : catalog.feeds().followed()) {
            var stream = new StreamId(catalog.sourceIndex(feed.source()), Feed.STREAM);
            if (!FeedPosition.isWhole(feed, state.stream(stream).state().bytes()))
                return state.job().spec().restoring().isEmpty();
        }
        return false;
    }

    /** Whether the stream gets through a closed gate. */
    public static boolean passes(StreamId stream) {
        return stream.name().equals(Feed.STREAM) || SinkState.isStream(stream.name());
    }
}
