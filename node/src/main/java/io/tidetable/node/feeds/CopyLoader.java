package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.Feeds;
import java.util.List;

/**
 * Makes a copy equal to a snapshot of its upstream table, while the follower's gate is closed. It deletes only the rows that the
 * table lacks, and a row that is written as it was makes no change. So the copy's changes are just the differences.
 */
record CopyLoader(Feed feed, Tidetable upstream, Tidetable follower, FeedStream stream) {
    private static final int SCAN_THREADS = 4;

    /** Returns the position after the load. */
    FeedPosition load(FeedPosition.Origin origin, Feeds ofFollower) {
        var loading = FeedPosition.loading(origin, stream.start());
        stream.closeGate(loading);
        try (Snapshot theirs = upstream.snapshot()) {
            requireWhole(theirs);
            deleteSurplus(theirs, loading);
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
        try (Snapshot own = follower.snapshot()) {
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
