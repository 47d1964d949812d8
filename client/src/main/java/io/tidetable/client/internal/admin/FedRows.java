package io.tidetable.client.internal.admin;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.UnknownNameException;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.client.internal.net.Call;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** What an erasure must know of feeds, which carry a key into other jobs. */
final class FedRows {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    private FedRows() {}

    /** Those rows, and their copies in other jobs, and the copies of those. */
    static List<RowKey> withCopies(List<RowKey> rows, JobClients jobs) {
        Map<String, List<String>> copies = new HashMap<>();
        Set<RowKey> all = new LinkedHashSet<>();
        for (Deque<RowKey> left = new ArrayDeque<>(rows); !left.isEmpty(); ) {
            RowKey row = left.remove();
            if (!all.add(row)) continue;
            for (String copy : copies.computeIfAbsent(row.table(), table -> copiesOf(table, jobs)))
                left.add(new RowKey(copy, row.key()));
        }
        return List.copyOf(all);
    }

    /** A copy that lost a row by itself would differ from its table for good. One whose table has gone can be erased alone. */
    static void requireOriginals(List<RowKey> rows, Tidetable asker, JobClients jobs) {
        Set<RowKey> all = Set.copyOf(rows);
        for (RowKey row : rows) {
            Feed feed = asker.jobOf(row.table())
                    .map()
                    .catalog()
                    .feeds()
                    .filling(row.table())
                    .orElse(null);
            if (feed == null || all.contains(new RowKey(feed.upstream(), row.key()))) continue;
            if (jobs.main().hasTable(feed.upstream())
                    || jobs.directory()
                            .find(job -> job.names().tables().contains(feed.upstream()))
                            .isPresent())
                throw RefusedException.invalid(
                        "'%s' is a copy of '%s'. Erase the key in that table, which erases the copy too"
                                .formatted(row.table(), feed.upstream()));
        }
    }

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

    /** Whether nothing in the upstream holds the keys any more, and the follower has all that it has sent. */
    static boolean hasEnded(KeyHolder.UpstreamErasure erasure, Tidetable follower) {
        try {
            Tidetable main = follower.job(JobDirectory.MAIN);
            Futures.await(main.refresh());
            if (main.map().jobs().wasRemoved(erasure.job())) return true;
            Tidetable upstream = follower.job(erasure.jobName());
            if (!upstream.erasure(erasure.number()).waitsFor().isEmpty()) return false;
            awaitFed(follower, upstream, upstream.session().sync());
            return true;
        } catch (RefusedException e) {
            if (!Call.passes(e.reason())) throw e;
            return false;
        }
    }

    private static boolean hasPassed(Feed feed, Tidetable follower, Tidetable upstream, long epoch) {
        return follower.withSnapshot(snapshot -> snapshot.positionOf(feed))
                .filter(at ->
                        at.whole() && at.origin().cluster() == upstream.map().cluster())
                .map(at -> upstream.readOutput(feed.output(), OutputCursor.parse(at.cursor()), 1, Duration.ZERO))
                .filter(page -> page.next().completeEpoch() >= epoch
                        && page.records().stream().allMatch(next -> next.epoch() > epoch))
                .isPresent();
    }

    private static List<String> copiesOf(String table, JobClients jobs) {
        List<Tidetable> followers = new ArrayList<>(List.of(jobs.main()));
        for (NamedJob job : jobs.directory().jobs())
            if (job.names().follows().contains(Feeds.outputOf(table))) followers.add(Futures.await(jobs.of(job)));
        followers.forEach(job -> Futures.await(job.refresh()));
        return followers.stream()
                .flatMap(job -> job.map().catalog().feeds().followed().stream())
                .filter(feed -> feed.fillsCopy() && feed.upstream().equals(table))
                .map(Feed::copy)
                .toList();
    }
}
