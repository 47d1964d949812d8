package io.tidetable.node.feeds;

import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import io.tidetable.wire.catalog.FeedFit;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.JobStatus;
import io.tidetable.wire.view.Problem;

/**
 * Finds a copy's upstream. After a pause or a restore, the follower's gate is closed until the copy has caught up. If no job gives
 * what the feed takes, the copy has nothing to catch up with, so a follower that does not look it up goes on with the copy as it is.
 */
record CopyStart(Feed feed, Catalog follower, FeedStream stream) {
    Tidetable upstreamIn(Tidetable cluster) {
        Tidetable upstream;
        try {
            upstream = cluster.jobOf(Outputs.PREFIX + feed.output());
        } catch (UnknownNameException e) {
            openGate();
            throw e;
        }
        if (stream.start().filter(this::isLevel).isPresent()) return upstream;
        Status job = Futures.await(upstream.status(upstream.jobId().name()));
        if (job.problemCodes().contains(Problem.Code.RESTORE))
            throw new IllegalStateException("the restore of its job has not finished");
        Futures.await(upstream.refresh());
        Catalog given = upstream.map().catalog();
        if (FeedFit.misfit(feed, given, follower).isPresent()) openGate();
        else if (!job.jobs().getFirst().state().equals(JobStatus.PAUSED))
            given.feeds().filling(feed.upstream()).ifPresent(own -> requireLevel(upstream, own));
        return upstream;
    }

    /** The table is a copy too, and its job may have been resumed or restored just now. */
    private static void requireLevel(Tidetable upstream, Feed own) {
        byte[] position = Futures.await(upstream.stream(own.source(), Feed.STREAM))
                .state()
                .bytes();
        if (FeedPosition.holdsGate(own, position, upstream.map().catalog().feeds()))
            throw new IllegalStateException("that table is a copy which has yet to load");
    }

    private void openGate() {
        stream.start()
                .filter(at -> at.isWholeFor(feed) && !isLevel(at))
                .ifPresent(at -> stream.send(at.level(follower.feeds())));
    }

    private boolean isLevel(FeedPosition at) {
        return at.isLevel(feed, follower.feeds());
    }
}
