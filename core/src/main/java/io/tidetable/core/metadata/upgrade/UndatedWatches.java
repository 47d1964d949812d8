package io.tidetable.core.metadata.upgrade;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.catalog.WatchDates;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Releases up to 0.5.0 did not record when a job began to take a table's changes. Their checkpoints may still hold rows that
 * expired before that, and the first epoch after the upgrade would report those. Where the control state cannot rule such
 * rows out, the table is listed in {@link Catalog#undatedWatches}, and no epoch opens until a deploy gives the date.
 */
public final class UndatedWatches {
    private UndatedWatches() {}

    /**
     * The running job's catalog with the verdict on each watch, if it needs one. The verdict must be recorded before the first
     * epoch, since checkpoints and the list of versions change from then on.
     */
    static Optional<Catalog> judged(ClusterState state) {
        Catalog catalog = state.job().catalog();
        boolean seenByALaterRelease =
                !catalog.declarations().order().isEmpty() || TimerDates.areIn(catalog) || WatchDates.areIn(catalog);
        if (seenByALaterRelease || catalog.version() == 1) return Optional.empty();
        List<Integer> watched = IntStream.range(0, catalog.tables().size())
                .filter(table ->
                        catalog.isWatched(table) && catalog.tables().get(table).expiryMillis() > 0)
                .boxed()
                .toList();
        if (watched.isEmpty()) return Optional.empty();
        Catalog judged = catalog;
        for (int table : watched) judged = WatchDates.withDate(judged, name(catalog, table), WatchDates.ALWAYS);
        return Optional.of(judged.withUndatedWatches(watched.stream()
                .filter(table -> mayHoldEarlierRows(state, table))
                .map(table -> name(catalog, table))
                .toList()));
    }

    private static String name(Catalog catalog, int table) {
        return catalog.tables().get(table).name();
    }

    private static boolean mayHoldEarlierRows(ClusterState state, int table) {
        List<JobVersion> jobs = state.jobs();
        int first = jobs.size() - 1;
        while (first > 0
                && has(jobs.get(first - 1), table)
                && jobs.get(first - 1).catalog().isWatched(table)) first--;
        if (first == 0 ? jobs.getFirst().number() == 1 : !has(jobs.get(first - 1), table)) return false;
        long watchedFrom = jobs.get(first).firstEpoch();
        return IntStream.range(0, state.partitions())
                .anyMatch(partition -> state.head(partition) > 0
                        && state.checkpoints(partition).base() < watchedFrom);
    }

    private static boolean has(JobVersion job, int table) {
        return table < job.catalog().tables().size();
    }

    /** Why no epoch opens, for the status and for a deploy that gives no date. */
    public static Optional<String> problem(Catalog catalog) {
        List<String> tables = catalog.undatedWatches();
        if (tables.isEmpty()) return Optional.empty();
        return Optional.of(
                "no epoch runs, because an earlier release did not record since when the job takes the changes of "
                        + tables
                        + ", and rows that had expired before then must not be reported. Run: tidetable job deploy"
                        + tables.stream()
                                .map(table -> " --changes-since " + table + "=TIME")
                                .collect(Collectors.joining())
                        + ". TIME is that of the deploy that added changes(), such as 2026-03-01T12:00:00Z, or 'always' if the"
                        + " table has had it from its start");
    }

    /** Why a deploy with these dates must be refused, if it must. */
    public static Optional<String> problem(ClusterState state, List<Deployment.ChangesSince> dates) {
        Catalog catalog = state.job().catalog();
        for (Deployment.ChangesSince date : dates) {
            if (!catalog.undatedWatches().contains(date.table()))
                return Optional.of("the changes of '" + date.table() + "' need no date");
            if (date.timeMillis() > state.committedMillis())
                return Optional.of("the changes of '%s' were taken before the last epoch, which was at %s"
                        .formatted(date.table(), Instant.ofEpochMilli(state.committedMillis())));
        }
        List<String> dated = dates.stream().map(Deployment.ChangesSince::table).toList();
        return dated.containsAll(catalog.undatedWatches()) ? Optional.empty() : problem(catalog);
    }

    static Catalog dated(Catalog catalog, List<Deployment.ChangesSince> dates) {
        Catalog dated = catalog;
        for (Deployment.ChangesSince date : dates) dated = WatchDates.withDate(dated, date.table(), date.timeMillis());
        return dated;
    }
}
