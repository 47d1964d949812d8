package io.tidetable.client.internal.admin;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.JobDirectory;
import java.time.Duration;
import java.util.Optional;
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
        Optional<FeedPosition.Origin> current = upstream.map()
                .catalog()
                .feeds()
                .publication(feed.upstream())
                .map(published -> new FeedPosition.Origin(upstream.map().cluster(), published.since(), feed.since()));
        return current.isPresent()
                && current.equals(follower.withSnapshot(snapshot -> snapshot.positionOf(feed))
                        .map(FeedPosition::origin));
    }

    /**
     * Waits until the follower has all records of the upstream's epochs up to that one. Any of them could bring an erased key back.
     *
     * @throws RefusedException if a feed does not get so far
     */
    static void awaitFed(Tidetable follower, Tidetable upstream, long epoch) {
        long startNanos = System.nanoTime();
        Futures.await(follower.refresh());
        for (Feed feed : follower.map().catalog().feeds().followed()) {
            while (upstream.hasTable(Outputs.PREFIX + feed.output()) && !hasPassed(feed, follower, upstream, epoch)) {
                if (System.nanoTime() - startNanos > PATIENCE.toNanos())
                    throw new RefusedException(
                            Refusal.UNAVAILABLE,
                            "in job '" + follower.jobId().name() + "', " + feed.describe() + " is paused or behind");
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    /** Whether the erasure's job passes the test or has gone, and the follower has all that the job has sent. */
    static boolean isFedOnce(KeyHolder.UpstreamErasure erasure, Tidetable follower, Predicate<Tidetable> test) {
        try {
            Tidetable main = follower.job(JobDirectory.MAIN);
            Futures.await(main.refresh());
            if (main.map().jobs().wasRemoved(erasure.job())) return true;
            Tidetable upstream = follower.job(erasure.jobName());
            if (!test.test(upstream)) return false;
            awaitFed(follower, upstream, upstream.session().sync());
            return true;
        } catch (RefusedException e) {
            if (!Call.passes(e.reason())) throw e;
            return false;
        }
    }

    private static boolean hasPassed(Feed feed, Tidetable follower, Tidetable upstream, long epoch) {
        return follower.withSnapshot(snapshot -> snapshot.positionOf(feed))
                .filter(at -> at.whole()
                        && !at.unstarted()
                        && at.origin().cluster() == upstream.map().cluster())
                .map(at -> upstream.readOutput(feed.output(), OutputCursor.parse(at.cursor()), 1, Duration.ZERO))
                // A copy that has missed changes keeps its old rows until it is loaded anew.
                .filter(page -> page.missed().isEmpty() || !feed.fillsCopy())
                .filter(page -> page.next().completeEpoch() >= epoch
                        && page.records().stream().allMatch(next -> next.epoch() > epoch))
                .isPresent();
    }
}
