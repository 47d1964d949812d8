package io.tidetable.node.feeds;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.util.List;
import java.util.function.BinaryOperator;

/** Makes a copy equal to a snapshot of its upstream table. The follower takes no other input meanwhile. */
record CopyLoader(Feed feed, Tidetable upstream, Tidetable follower, FeedStream stream) {
    private static final int SCAN_THREADS = 4;

    /** Returns where the upstream's changes go on. */
    OutputCursor load(FeedPosition.Origin origin) {
        var loading = new FeedPosition(origin, "", false);
        stream.send(loading);
        stream.awaitCommits();
        var deletes = new Repacker(feed, List.of(), stream.fields());
        try (Snapshot own = follower.snapshot()) {
            send(own, feed.copy(), (key, _) -> deletes.ofMissingRow(key), loading);
        }
        try (Snapshot theirs = upstream.snapshot()) {
            Catalog catalog = theirs.catalog();
            var rows = new Repacker(
                    feed,
                    catalog.tables().get(catalog.tableIndex(feed.upstream())).fields(),
                    stream.fields());
            send(theirs, feed.upstream(), rows::ofRow, loading);
            OutputCursor next = OutputCursor.fromEpoch(theirs.epoch() + 1);
            stream.send(new FeedPosition(origin, next.toString(), true));
            return next;
        }
    }

    private void send(Snapshot snapshot, String table, BinaryOperator<byte[]> eventOfKeyAndRow, FeedPosition loading) {
        snapshot.scan(table, SCAN_THREADS, page -> {
            synchronized (stream) {
                page.forEach((key, row) -> {
                    stream.add(eventOfKeyAndRow.apply(key, row.packed()));
                    if (stream.isFull()) stream.send(loading);
                });
            }
        });
    }
}
