package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.time.Duration;
import java.util.Optional;

/**
 * Where a feed starts to read. A new feed of an output takes all records that are still kept when it first runs. That may be long
 * after its deploy, so it first notes the epoch from which it must miss none.
 */
public final class FeedStart {
    private FeedStart() {}

    static FeedPosition note(Tidetable upstream, Feed feed) {
        long epoch = upstream.session()
                .get(Outputs.PREFIX + feed.output(), Outputs.RESTORED_KEY)
                .epoch();
        return FeedPosition.unstarted(
                FeedPosition.Origin.ofOutput(upstream.map().cluster(), feed),
                OutputCursor.fromEpoch(epoch + 1).toString());
    }

    /** Where a feed goes on from that position; empty if it has missed records. */
    public static Optional<OutputCursor> cursor(Tidetable upstream, Feed feed, FeedPosition at) {
        OutputCursor saved = OutputCursor.parse(at.cursor());
        if (upstream.readOutput(feed.output(), saved, 1, Duration.ZERO).missed().isPresent()) return Optional.empty();
        return Optional.of(at.unstarted() ? OutputCursor.oldest() : saved);
    }
}
