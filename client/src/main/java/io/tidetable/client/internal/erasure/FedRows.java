package io.tidetable.client.internal.erasure;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.JobDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** What an erasure must know of feeds, which carry a key into other jobs. */
final class FedRows {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    private FedRows() {}

    /**
     * Whether the table is a copy that gets all changes of its original. The feed then deletes an erased row, and a row that is
     * there afterwards has been written anew. Deleting that one would make the copy differ for good.
     */
    static boolean isFed(String table, Tidetable follower) {
        Feed feed = follower.map().catalog().feeds().filling(table).orElse(null);
        if (feed == null) return false;
        Tidetable upstream;
        try {
            Futures.await(follower.job(JobDirectory.MAIN).refresh());
            upstream = follower.jobOf(Outputs.PREFIX + feed.output());
        } catch (UnknownNameException removed) {
            return false;
        }
        Futures.await(upstream.refresh());
        var map = upstream.map();
        Optional<FeedPosition.Origin> current =
                FeedPosition.Origin.ofCopy(map.cluster(), map.catalog().feeds(), feed);
        return current.isPresent()
                && current.equals(follower.withSnapshot(snapshot -> snapshot.positionOf(feed))
                        .map(FeedPosition::origin));
    }

    /**
     * Waits until the follower has all records of the upstream's epochs up to that one. Any of them could bring an erased key back.
     *
     * @param rows the follower's erased rows; none once they need no further delete
     * @throws RefusedException if a feed does not get so far
     */
    static void awaitFed(Tidetable follower, Tidetable upstream, long epoch, List<RowKey> rows) {
        long startNanos = System.nanoTime();
        Futures.await(follower.refresh());
        for (Feed feed : follower.map().catalog().feeds().followed()) {
            boolean needsReload = false;
            while (upstream.hasTable(Outputs.PREFIX + feed.output())) {
                Optional<OutputPage> passed = pageAfter(epoch, feed, follower, upstream);
                if (passed.isPresent()) {
                    // The missed records of an output never arrive. But a copy keeps its old rows until it is loaded
                    // anew.
                    if (passed.get().missed().isEmpty() || !feed.fillsCopy()) break;
                    needsReload = needsReload || reloadTouches(rows, feed, follower, upstream);
                    if (!needsReload) break;
                }
                if (System.nanoTime() - startNanos > PATIENCE.toNanos())
                    throw new RefusedException(
                            Refusal.UNAVAILABLE,
                            "in job '" + follower.jobId().name() + "', " + feed.describe() + " is paused or behind");
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    /** Whether the erasure's job passes the test or has gone, and the follower has all that the job has sent. */
    static boolean isFedOnce(
            KeyHolder.UpstreamErasure erasure, Tidetable follower, List<RowKey> rows, Predicate<Tidetable> test) {
        try {
            Tidetable main = follower.job(JobDirectory.MAIN);
            Futures.await(main.refresh());
            if (main.map().jobs().wasRemoved(erasure.job())) return true;
            Tidetable upstream = follower.job(erasure.jobName());
            if (!test.test(upstream)) return false;
            awaitFed(follower, upstream, upstream.session().sync(), rows);
            return true;
        } catch (RefusedException e) {
            if (!Call.passes(e.reason())) throw e;
            return false;
        }
    }

    /** Whether a row of the copy or of its table names a key. A row that the erasure itself deletes from the copy does not count. */
    private static boolean reloadTouches(List<RowKey> rows, Feed feed, Tidetable follower, Tidetable upstream) {
        if (rows.isEmpty()) return false;
        Set<RowKey> deleted = isFed(feed.copy(), follower) ? Set.of() : Set.copyOf(rows);
        return follower.withSnapshot(snapshot -> new KeyHolders(snapshot, rows).anyRow(feed.copy(), deleted))
                || upstream.withSnapshot(snapshot -> new KeyHolders(snapshot, rows).anyRow(feed.upstream(), Set.of()));
    }

    /** What the feed would read next, if no record up to that epoch is left for it. */
    private static Optional<OutputPage> pageAfter(long epoch, Feed feed, Tidetable follower, Tidetable upstream) {
        return follower.withSnapshot(snapshot -> snapshot.positionOf(feed))
                .filter(at -> at.whole()
                        && !at.unstarted()
                        && at.origin().cluster() == upstream.map().cluster())
                .map(at -> upstream.readOutput(feed.output(), OutputCursor.parse(at.cursor()), 1, Duration.ZERO))
                .filter(page -> page.next().completeEpoch() >= epoch
                        && page.records().stream().allMatch(next -> next.epoch() > epoch));
    }
}
