package io.tidetable.node.feeds;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds back the feed of an output that has fallen behind, until the follower's copies of the same upstream's tables have caught up.
 * The gate opens once the copies are about level with the present, but a record must also find the changes of its own epoch.
 */
final class CopiesFirst {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Tidetable follower;
    private final Tidetable upstream;

    /** The copies have the upstream's changes up to this epoch. */
    private long throughEpoch;

    CopiesFirst(Tidetable follower, Tidetable upstream) {
        this.follower = follower;
        this.upstream = upstream;
    }

    /** Blocks until no copy lacks a change that is as old as one of those records. */
    void awaitFor(OutputPage page) {
        if (page.records().isEmpty() || page.records().getLast().epoch() <= throughEpoch) return;
        long epoch = Math.max(page.records().getLast().epoch(), page.next().completeEpoch());
        for (Feed feed : follower.map().catalog().feeds().followed())
            while (isFed(feed) && !hasPassed(feed, epoch)) LockSupport.parkNanos(POLL.toNanos());
        throughEpoch = epoch;
    }

    private boolean isFed(Feed feed) {
        return feed.fillsCopy()
                && upstream.hasTable(Outputs.PREFIX + feed.output())
                && FeedFit.misfit(feed, upstream.map().catalog(), follower.map().catalog())
                        .isEmpty();
    }

    private boolean hasPassed(Feed copy, long epoch) {
        Futures.await(upstream.refresh());
        var map = upstream.map();
        Optional<FeedPosition.Origin> origin =
                FeedPosition.Origin.ofCopy(map.cluster(), map.catalog().feeds(), copy);
        return FeedPosition.of(Futures.await(follower.stream(copy.source(), Feed.STREAM))
                        .state()
                        .bytes())
                .filter(at -> at.whole() && origin.equals(Optional.of(at.origin())))
                .map(at -> upstream.readOutput(copy.output(), OutputCursor.parse(at.cursor()), 1, Duration.ZERO))
                .filter(next -> next.missed().isEmpty()
                        && next.next().completeEpoch() >= epoch
                        && next.records().stream().allMatch(change -> change.epoch() > epoch))
                .isPresent();
    }
}
