package io.tidetable.cli.admin;

import io.tidetable.cli.command.PlainNames;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/** The cluster's status for a person: what is wrong comes first. */
public final class StatusText {
    private final List<String> lines = new ArrayList<>();

    private StatusText() {}

    public static String of(Status status) {
        StatusText text = new StatusText();
        if (status.nodes().isEmpty()) {
            text.add("This node has not joined a cluster, and is NOT SERVING");
            text.problems(status);
        } else {
            text.summary(status);
            text.nodes(status);
            JobViewText.tables(status.view(), status.tables()).forEach(text::table);
            text.hotKeys(status.hotKeys());
        }
        return text.lines.stream().map(Printable::printable).collect(Collectors.joining("\n"));
    }

    static String ofJobs(List<JobStatus> jobs) {
        StatusText text = new StatusText();
        text.jobs(jobs);
        return String.join("\n", text.lines).strip();
    }

    private void jobs(List<JobStatus> jobs) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("JOB", "VERSION", "STATE", "EPOCH", "READS", "TABLES"));
        for (JobStatus job : jobs)
            rows.add(List.of(
                    job.name(),
                    Integer.toString(job.version()),
                    job.state(),
                    Long.toString(job.epoch()),
                    job.stale() ? "stale" : "fresh",
                    String.join(", ", job.tables())));
        table(rows);
    }

    private void summary(Status status) {
        Optional<String> namedJob =
                status.jobs().stream().findFirst().map(JobStatus::name).filter(name -> !name.equals(JobDirectory.MAIN));
        add(
                "%s is %s",
                namedJob.map(name -> "Job " + name).orElse("Cluster " + status.cluster()),
                status.healthy() ? "healthy" : status.serving() ? "serving, but NOT HEALTHY" : "NOT FULLY SERVING");
        problems(status);
        if (status.jobs().size() > 1) {
            jobs(status.jobs());
            lines.addAll(List.of("", "Job main"));
        }
        add(
                "Epoch       %d, lag %,d ms (interval %d ms), job version %d",
                status.epoch(), status.lagMillis(), status.intervalMillis(), status.jobVersion());
        add("Release     %s", releases(status));
        add(
                "Controller  %s",
                status.controller().isEmpty()
                        ? "none reachable; this is one node's last knowledge"
                        : status.controller());
        if (!status.barrier().isEmpty()) add("Barrier     waiting for %s", String.join(", ", status.barrier()));
        Status.Partitions partitions = status.partitions();
        add(
                "Partitions  %d: %d recovering, %d short of copies, %d moving",
                partitions.total(), partitions.recovering(), partitions.shortOfCopies(), partitions.moving());
        // Only the cluster's status covers all jobs, which a restart stops alike.
        if (namedJob.isEmpty())
            add(
                    "Restart     %s",
                    status.readyForRestart()
                            ? "the next node may be restarted"
                            : "wait before you restart a node, until the status of all jobs allows it");
        add("Recovery    losing a node would take about %.1f s of replay", partitions.recoveryMillis() / 1000.0);
        if (!status.controller().isEmpty()) add("Retries     %s", knownKeys(status.keysKnownSinceMillis()));
        status.recentEpochs().stream()
                .max(Comparator.comparingLong(Status.EpochTiming::epoch))
                .ifPresent(last -> add(
                        "Last epoch  %,d events, %,d updates; gather %d ms, run %d ms, commit %d ms",
                        last.events(), last.updates(), last.gatherMillis(), last.runMillis(), last.commitMillis()));
        if (!status.controller().isEmpty())
            add("Reads       %s", JobViewText.reads(status.view().reads()));
        Status.Counters totals = status.counters();
        add(
                "Totals      %,d events, %,d updates, %,d dead letters, %,d aborted epochs (under this controller)",
                totals.events(), totals.updates(), totals.deadLetters(), totals.abortedEpochs());
        add(
                "Stragglers  %,d attempts discarded, %,d takeovers, %,d partitions moved, %,d nodes fenced",
                totals.discardedAttempts(), totals.shadowTakeovers(), totals.partitionsMoved(), totals.nodesSetAside());
    }

    private static String releases(Status status) {
        String running = status.nodes().stream()
                .map(Status.NodeStatus::release)
                .filter(release -> !release.isEmpty())
                .distinct()
                .collect(Collectors.joining(" and "));
        if (running.isEmpty()) return status.release();
        return status.upgrade().canFinalize()
                ? running + ", not finalized yet: see 'tidetable upgrade status'"
                : running;
    }

    /** Each node's release. */
    static String ofReleases(List<Status.NodeStatus> nodes) {
        StatusText text = new StatusText();
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NODE", "STATE", "RELEASE"));
        nodes.forEach(node -> rows.add(List.of(node.id(), node.state(), node.release())));
        text.table(rows);
        return text.lines.stream().map(Printable::printable).collect(Collectors.joining("\n"));
    }

    private static String knownKeys(long sinceMillis) {
        return sinceMillis == 0
                ? "no idempotency key has been forgotten"
                : "idempotency keys are known since "
                        + Instant.ofEpochMilli(sinceMillis).truncatedTo(ChronoUnit.SECONDS);
    }

    private void problems(Status status) {
        status.problems().forEach(problem -> add("  ! %s", problem));
    }

    private void nodes(Status status) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(
                "NODE",
                "ADDRESS",
                "STATE",
                "VOTER",
                "OWNS",
                "FOLLOWER OF",
                "ROWS",
                "MEMORY",
                "SPILLED",
                "DISK",
                "BACKLOG",
                "REPLAY DEBT",
                "RELEASE"));
        for (Status.NodeStatus node : status.nodes()) {
            Status.NodeLoad load = node.load();
            rows.add(List.of(
                    node.id(),
                    node.address(),
                    node.state(),
                    node.voter() ? "yes" : "no",
                    Integer.toString(node.owned()),
                    Integer.toString(node.inherited()),
                    Long.toString(load.rows()),
                    mebibytes(load.memoryBytes()),
                    mebibytes(load.spill().bytes()),
                    mebibytes(load.diskBytes()),
                    mebibytes(load.backlogBytes()),
                    load.replayDebtMillis() + " ms",
                    node.release()));
        }
        table(rows);
    }

    private void hotKeys(List<Status.HotKey> keys) {
        if (keys.isEmpty()) return;
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("HOT KEY", "TABLE", "RECORDS", "SHARE"));
        for (Status.HotKey key : keys)
            rows.add(List.of(
                    key.key(),
                    PlainNames.table(key.table()),
                    Long.toString(key.records()),
                    Math.round(100 * key.share()) + "%"));
        table(rows);
    }

    private void table(List<List<String>> rows) {
        String format = IntStream.range(0, rows.getFirst().size())
                .mapToObj(column -> "%-"
                        + rows.stream()
                                .mapToInt(row -> row.get(column).length())
                                .max()
                                .orElseThrow() + "s")
                .collect(Collectors.joining("  "));
        lines.add("");
        rows.forEach(row -> lines.add(format.formatted(row.toArray()).stripTrailing()));
    }

    @SuppressWarnings("AnnotateFormatMethod") // its annotation would be a dependency for this one use
    private void add(String format, Object... values) {
        lines.add(String.format(Locale.ROOT, format, values));
    }

    static String mebibytes(long bytes) {
        return String.format(Locale.ROOT, "%.1f MiB", bytes / (double) FileUtils.ONE_MB);
    }
}
