package io.tidetable.tools.backup;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.kind.TableKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The cluster that a backup is restored into. The running job says how far that has got: the first step deploys the
 * backup's job with {@link JobSpec#RESTORING}, and the last deploys it without.
 */
public record RestoreTarget(Tidetable client, BackupManifest manifest) {
    private static final String KAFKA_PARAMETERS = "kafka.";
    private static final Pattern LOADING_STREAM =
            Pattern.compile(Restoring.STREAM_PREFIX + "[-0-9a-f]{36}-(\\d+|[A-Z_]+)");
    private static final int SCAN_THREADS = 8;
    private static final long MARKED = 1;

    public enum State {
        EMPTY,
        /** An earlier run has loaded some of this backup. */
        INTERRUPTED,
        /** An earlier run has finished, or was given up. {@link #requireUnchanged} tells which. */
        ENDED
    }

    /** What a run leaves for later ones, each as a stream without events. Once a closure from the backup covers these, all steps have been taken. */
    private enum Mark {
        DEADLINES_KEPT,
        LIFETIMES_RESTARTED,
        /** All is there but the streams' offsets. */
        LOADED,
        OFFSETS_SET
    }

    /** @throws IllegalStateException if the cluster holds anything that this backup did not put there */
    public State state() {
        return client.withSnapshot(snapshot -> {
            if (!hasLoaded(snapshot)) {
                requireNoRows(snapshot);
                return State.EMPTY;
            }
            return client.admin().job().job().restoring().equals(Optional.of(manifest.restoring()))
                    ? State.INTERRUPTED
                    : State.ENDED;
        });
    }

    /** A copy is loaded again after the restore, so its rows do no harm unless the job has taken them as changes. */
    private static void requireNoRows(Snapshot snapshot) {
        Catalog catalog = snapshot.catalog();
        String advice = catalog.feeds().followed().isEmpty()
                ? ""
                : ". To keep a job's feeds from making rows before its restore, deploy it with --param "
                        + JobSpec.PAUSED.name() + "=" + JobSpec.PAUSED.value();
        for (Catalog.Table table : catalog.tables())
            if (!isUnwatchedCopy(table.name(), catalog) && !countsAWalk(table))
                snapshot.asItStands().scan(table.name(), SCAN_THREADS, _ -> {
                    throw notEmpty("table '" + table.name() + "' has rows" + advice);
                });
    }

    /** Such a table has rows even if there was nothing to walk through. */
    private static boolean countsAWalk(Catalog.Table table) {
        return table.kind() instanceof TableKind.Fill || TableKind.isAbandoned(table.name());
    }

    static boolean isUnwatchedCopy(String table, Catalog catalog) {
        return catalog.feeds().filling(table).filter(Feed::fillsCopy).isPresent()
                && !catalog.isWatched(catalog.tableIndex(table));
    }

    /** Whether an earlier run has loaded all of this backup and let its job go. */
    public boolean hasFinished() {
        return has(Mark.OFFSETS_SET) && client.admin().job().job().restoring().isEmpty();
    }

    /** About the cluster's batch time, once the restore has begun. */
    public long batchMillis() {
        return manifest.batchMillisNow();
    }

    /** What the names of the streams that load the rows start with. */
    public String streamPrefix() {
        return Restoring.STREAM_PREFIX + manifest.id();
    }

    /** Whether a restore of any backup made that name up. */
    static boolean isLoadingStream(String stream) {
        return LOADING_STREAM.matcher(stream).matches();
    }

    /** Switches to the backup's tables, and to its job at rest. Kafka must not be read before the rows and offsets are back. */
    public void begin(JobSpec job, Catalog catalog) {
        List<JobSpec.Parameter> parameters = new ArrayList<>(job.parameters());
        parameters.removeIf(parameter -> parameter.name().startsWith(KAFKA_PARAMETERS));
        parameters.add(manifest.restoring().toParameter());
        client.admin().restoreJob(new JobSpec(job.jar(), parameters), catalog);
        awaitJob();
        // A row that was written since the cluster was found empty may now lie in a replaced table, unseen.
        state();
    }

    /** Before any row is sent. A later run goes on where this one stops, so it must date the rows as this one does. That run calls {@link #requireTtls} first. */
    public void fixTtls(boolean keepsDeadlines) {
        leave(keepsDeadlines ? Mark.DEADLINES_KEPT : Mark.LIFETIMES_RESTARTED);
        requireTtls(keepsDeadlines); // Another run may have begun meanwhile.
    }

    public void requireTtls(boolean keepsDeadlines) {
        if (positionOf(keepsDeadlines ? Mark.LIFETIMES_RESTARTED : Mark.DEADLINES_KEPT) == MARKED)
            throw new IllegalStateException("an earlier run began this restore %s --restart-lifetimes, and its rows"
                            .formatted(keepsDeadlines ? "with" : "without")
                    + " stay as they were sent. Run it the same way again, or restore into a new cluster");
    }

    public void markLoaded() {
        leave(Mark.LOADED);
    }

    public boolean isLoaded() {
        return has(Mark.LOADED);
    }

    /** Sets the offsets through the given call. The closures of the marks' source come last, since they may cover the marks. */
    public void setOffsets(Consumer<List<BackupManifest.Offset>> set) {
        Predicate<BackupManifest.Offset> mayCoverMarks = each ->
                each.nextOffset() == Request.Produce.CLOSED && each.source().equals(Catalog.LETTER_SOURCE);
        set.accept(manifest.streams().stream().filter(mayCoverMarks.negate()).toList());
        set.accept(manifest.streams().stream().filter(mayCoverMarks).toList());
        if (!has(Mark.OFFSETS_SET)) leave(Mark.OFFSETS_SET);
    }

    public void finish(JobSpec job) {
        client.admin().deploy(job, Set.of("*"));
        awaitJob();
    }

    /** A run that is cut short just as it finishes may be run again. A later one cannot undo what has happened since. */
    public void requireUnchanged(JobSpec job, BackupData rows) throws IOException {
        Set<BackupManifest.Offset> offsets = client.withSnapshot(snapshot -> snapshot.streams().stream()
                .map(stream -> asBackedUp(stream, snapshot))
                .collect(Collectors.toSet()));
        if (!has(Mark.LOADED)
                || !manifest.streams().stream()
                        .allMatch(each ->
                                each.nextOffset() == 0 || each.stream().equals(Feed.STREAM) || offsets.contains(each)))
            throw notEmpty("this one has rows from an earlier run, which was given up or was an earlier release's");
        JobSpec running = client.admin().job().job();
        if (!Arrays.equals(running.jar(), job.jar()) || !running.parameters().equals(job.parameters()))
            throw changed("its job");
        client.withSnapshot(snapshot -> {
            for (Catalog.Table table : BackupCatalog.of(snapshot.catalog()).tables()) {
                // A restore brings a copy level with its table, and not with the backup.
                if (snapshot.catalog().feeds().filling(table.name()).isPresent() || countsAWalk(table)) continue;
                ExpiredRows gone = manifest.expiredByNow(snapshot.catalog(), table.name());
                LongAdder difference = new LongAdder();
                snapshot.asItStands()
                        .scan(
                                table.name(),
                                SCAN_THREADS,
                                page -> page.forEach((key, row) -> difference.add(hash(key, row))));
                rows.forEachRow(table.name(), (key, deadline, row) -> {
                    if (!gone.hasPassed(deadline, row)) difference.add(-hash(key, row));
                });
                if (difference.sum() != 0) throw changed("its table '" + table.name() + "'");
            }
            return snapshot.epoch();
        });
    }

    /** Whether a run of this same restore has begun to load. Refuses any stream that such a run did not leave. */
    private boolean hasLoaded(Snapshot snapshot) {
        Set<BackupManifest.Offset> restored = new HashSet<>(manifest.streams());
        boolean loaded = false;
        for (Reply.StreamOffset stream : snapshot.streams()) {
            // A spare cluster may have run the job with its sinks and feeds, and so have their progress.
            if (SinkState.isStream(stream.stream()) || stream.stream().equals(Feed.STREAM)) continue;
            if (stream.stream().startsWith(streamPrefix())) loaded = true;
            else if (!restored.contains(asBackedUp(stream, snapshot)))
                throw notEmpty("it has taken events from stream '" + Printable.printable(stream.stream()) + "'");
        }
        return loaded || has(Mark.LOADED);
    }

    private BackupManifest.Offset asBackedUp(Reply.StreamOffset stream, Snapshot snapshot) {
        String source = snapshot.catalog().sources().get(stream.source()).name();
        return new BackupManifest.Offset(
                manifest.isExact() ? source : Catalog.role(source), stream.stream(), stream.nextOffset());
    }

    private void leave(Mark mark) {
        var position =
                new Reply.StreamOffset(client.source(Catalog.LETTER_SOURCE).number(), streamOf(mark), MARKED);
        Futures.await(client.admin().restoreStream(new Reply.StreamChecksums(position, List.of())));
    }

    private boolean has(Mark mark) {
        return positionOf(mark) >= MARKED;
    }

    private long positionOf(Mark mark) {
        try {
            return Futures.await(client.position(Catalog.LETTER_SOURCE, streamOf(mark)));
        } catch (RefusedException e) {
            if (e.reason() == Refusal.INVALID && isClosed(mark)) return Request.Produce.CLOSED;
            throw e;
        }
    }

    private boolean isClosed(Mark mark) {
        int source = client.source(Catalog.LETTER_SOURCE).number();
        return client.withSnapshot(Snapshot::streams).stream()
                .filter(each -> each.source() == source && each.nextOffset() == Request.Produce.CLOSED)
                .map(Reply.StreamOffset::stream)
                .filter(name -> name.endsWith(Request.Produce.ANY_ENDING))
                .anyMatch(closure -> streamOf(mark).startsWith(closure.substring(0, closure.length() - 1)));
    }

    private String streamOf(Mark mark) {
        return streamPrefix() + "-" + mark;
    }

    private void awaitJob() {
        client.session().sync();
        Futures.await(client.refresh());
    }

    /** Of the row as JSON, since equal rows can be packed in several ways. */
    private static long hash(byte[] key, Row row) {
        byte[] text = (Arrays.toString(key) + row).getBytes(StandardCharsets.UTF_8);
        return Partitioning.hash(text, 0, text.length);
    }

    private static IllegalStateException changed(String what) {
        return notEmpty("this one has finished restoring the backup before, and " + what + " has changed since");
    }

    private static IllegalStateException notEmpty(String why) {
        return new IllegalStateException("a backup is restored only into an empty cluster, but " + why);
    }
}
