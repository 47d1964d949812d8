package io.tidetable.client.internal.erasure;

import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.jobs.JobClients;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.Feeds;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What an erasure deletes in each job: the rows that its caller has named, their copies, and the copies of those. */
final class ErasedRows {
    private final List<RowKey> named;
    private final List<RowKey> keys;
    private final Tidetable asker;
    private final JobClients jobs;
    private final JobOutages outages;
    private final Map<String, String> jobOfTable = new HashMap<>();
    private final Map<String, List<RowKey>> byJob;

    ErasedRows(List<RowKey> named, Tidetable asker, JobClients jobs, JobOutages outages) {
        this(named, table -> true, asker, jobs, outages);
    }

    private ErasedRows(
            List<RowKey> named, Predicate<String> exists, Tidetable asker, JobClients jobs, JobOutages outages) {
        this.named = named;
        keys = keysAlone(named);
        this.asker = asker;
        this.jobs = jobs;
        this.outages = outages;
        byJob = withCopies().stream()
                .filter(row -> exists.test(row.table()))
                .collect(Collectors.groupingBy(row -> jobOf(row.table())));
    }

    /** For an erasure that has waited. A table may have gone meanwhile, while its copies and the jobs' histories still have the key. */
    static ErasedRows later(List<RowKey> named, Tidetable asker, JobClients jobs, JobOutages outages) {
        return new ErasedRows(named, table -> exists(table, jobs), asker, jobs, outages);
    }

    /** The jobs whose tables the caller has named. */
    Set<String> owners() {
        return named.stream().map(row -> jobOf(row.table())).collect(Collectors.toSet());
    }

    /** Those that the caller has named, and their copies. */
    Set<String> tables() {
        return byJob.values().stream().flatMap(List::stream).map(RowKey::table).collect(Collectors.toSet());
    }

    List<RowKey> in(String job) {
        return byJob.getOrDefault(job, keys);
    }

    /** A copy that lost a row by itself would differ from its table for good. One whose table has gone can be erased alone. */
    void requireOriginals() {
        Set<RowKey> all = byJob.values().stream().flatMap(List::stream).collect(Collectors.toSet());
        for (RowKey row : named) {
            Feed feed = outages.attempt(jobOf(row.table()), () -> asker.jobOf(row.table()))
                    .flatMap(job -> job.map().catalog().feeds().filling(row.table()))
                    .orElse(null);
            if (feed == null || all.contains(new RowKey(feed.upstream(), row.key()))) continue;
            if (exists(feed.upstream(), jobs))
                throw RefusedException.invalid(
                        "'%s' is a copy of '%s'. Erase the key in that table, which erases the copy too"
                                .formatted(row.table(), feed.upstream()));
        }
    }

    /**
     * What to erase in a job that has none of the rows: their keys, in the one table that every job has. A dead letter's own key
     * means nothing in another job.
     */
    private static List<RowKey> keysAlone(List<RowKey> rows) {
        return rows.stream()
                .filter(row -> !row.table().equals(Catalog.DEAD_LETTERS))
                .map(row -> new RowKey(Catalog.DEAD_LETTERS, row.key()))
                .toList();
    }

    private String jobOf(String table) {
        return jobOfTable.computeIfAbsent(
                table,
                name -> listing(name, jobs)
                        .filter(job -> !asker.hasTable(name))
                        .orElseGet(() -> asker.jobOf(name).jobId().name()));
    }

    static boolean exists(String table, JobClients jobs) {
        return jobs.main().hasTable(table) || listing(table, jobs).isPresent();
    }

    private static Optional<String> listing(String table, JobClients jobs) {
        return jobs.directory()
                .find(job -> job.names().tables().contains(table))
                .map(NamedJob::name);
    }

    private Set<RowKey> withCopies() {
        Map<String, List<String>> copies = new HashMap<>();
        Set<RowKey> all = new LinkedHashSet<>();
        for (Deque<RowKey> left = new ArrayDeque<>(named); !left.isEmpty(); ) {
            RowKey row = left.remove();
            if (!all.add(row)) continue;
            for (String copy : copies.computeIfAbsent(row.table(), this::copiesOf))
                left.add(new RowKey(copy, row.key()));
        }
        return all;
    }

    private List<String> copiesOf(String table) {
        List<String> followers = new ArrayList<>(List.of(JobDirectory.MAIN));
        for (NamedJob job : jobs.directory().jobs())
            if (job.names().follows().contains(Feeds.outputOf(table))) followers.add(job.name());
        return followers.stream()
                .flatMap(job -> outages.attempt(job, () -> feedsOf(job)).orElse(List.of()).stream())
                .filter(feed -> feed.fillsCopy() && feed.upstream().equals(table))
                .map(Feed::copy)
                .toList();
    }

    private List<Feed> feedsOf(String name) {
        Tidetable job = asker.job(name);
        Futures.await(job.refresh());
        return job.map().catalog().feeds().followed();
    }
}
