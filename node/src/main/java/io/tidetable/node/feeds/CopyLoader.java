package io.tidetable.node.feeds;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.FeedPosition.Relief;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.view.Problem;
import java.util.List;

/**
 * Makes a copy equal to a snapshot of its upstream table, while the follower's gate is closed. It deletes only the rows that the
 * table lacks, and a row that is written as it was makes no change. So the copy's changes are just the differences.
 */
record CopyLoader(Feed feed, Tidetable upstream, Tidetable follower, FeedStream stream) {
    private static final int SCAN_THREADS = 4;

    /** Whether the follower is at its memory limit, where it takes no deletes, and a load would leave the copy with fewer rows. */
    boolean wouldFreeMemory() {
        if (stream.start().isEmpty()) return false;
        if (stream.start().get().relief() != Relief.NONE) return true;
        Status own = statusOf(follower);
        if (!own.problemCodes().contains(Problem.Code.MEMORY_FULL)) return false;
        // A status lacks the rows of partitions that are recovering.
        Status theirs = statusOf(upstream);
        return theirs.serving() && rowsOf(feed.upstream(), theirs) < rowsOf(feed.copy(), own);
    }

    private static Status statusOf(Tidetable job) {
        return Futures.await(job.status(job.jobId().name()));
    }

    private static long rowsOf(String table, Status status) {
        return status.tables().stream()
                .filter(size -> size.name().equals(table))
                .mapToLong(Status.TableSize::rows)
                .sum();
    }

    /** Returns the position after the load. */
    FeedPosition load(FeedPosition.Origin origin, Feeds ofFollower, boolean freesMemory) {
        FeedPosition start = FeedPosition.loading(origin, stream.start());
        FeedPosition deleting = freesMemory ? start.with(Relief.DELETING) : start;
        FeedPosition loading = freesMemory ? start.with(Relief.WRITING) : start;
        stream.closeGate(deleting);
        // If the table is still catching up, so will the copy, which counts as lagging until then.
        try (Snapshot theirs = upstream.snapshot().asItStands()) {
            requireWhole(theirs);
            deleteSurplus(theirs, deleting);
            if (freesMemory) {
                stream.send(deleting);
                stream.awaitCommits();
            }
            Catalog catalog = theirs.catalog();
            var rows = new Repacker(
                    feed,
                    catalog.tables().get(catalog.tableIndex(feed.upstream())).fields(),
                    stream.source());
            theirs.scan(feed.upstream(), SCAN_THREADS, page -> {
                synchronized (stream) {
                    page.forEach((key, row) -> add(rows.ofRow(key, row.packed()), loading));
                }
            });
            OutputCursor next = OutputCursor.fromEpoch(theirs.epoch() + 1);
            FeedPosition loaded = new FeedPosition(origin, next.toString(), true).level(ofFollower);
            stream.send(loaded);
            // The epoch that ends a load reports no change of a new field, so the upstream's changes must come later.
            stream.awaitCommits();
            return loaded;
        }
    }

    private void requireWhole(Snapshot theirs) {
        Feed own = theirs.catalog().feeds().filling(feed.upstream()).orElse(null);
        if (own != null
                && theirs.positionOf(own).filter(at -> at.isWholeFor(own)).isEmpty())
            throw new IllegalStateException("that table is a copy which has yet to load");
    }

    private void deleteSurplus(Snapshot theirs, FeedPosition loading) {
        var deletes = new Repacker(feed, List.of(), stream.source());
        try (Snapshot own = follower.snapshot().asItStands()) {
            SurplusKeys.forEach(
                    new SurplusKeys.Table(
                            follower.map().owners().size(), partition -> own.keys(feed.copy(), partition)),
                    new SurplusKeys.Table(
                            upstream.map().owners().size(), partition -> theirs.keys(feed.upstream(), partition)),
                    key -> add(deletes.ofMissingRow(key), loading));
        }
    }

    private void add(byte[] event, FeedPosition loading) {
        stream.add(event);
        if (stream.isFull()) stream.send(loading);
    }
}
