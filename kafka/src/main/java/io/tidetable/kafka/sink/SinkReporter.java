package io.tidetable.kafka.sink;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.wire.catalog.SinkState;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster how far a sink has got, so that the output keeps what the sink has yet to write and nothing more. It needs
 * no broker. One thread, but for {@link #problem}.
 */
final class SinkReporter {
    /** A sink that has nothing to write reports this often, or this many times within its output's time. So no record waits for a report. */
    private static final long REPORT_MILLIS = 10_000, REPORTS_PER_KEEP = 8;

    private final Sink.Task task;
    private final SinkStreams streams;
    private final SinkPages pages;
    private @Nullable SinkBudget budget;
    private volatile @Nullable String problem;

    SinkReporter(Sink.Task task, SinkStreams streams, SinkPages pages) {
        this.task = task;
        this.streams = streams;
        this.pages = pages;
    }

    /** @param written where the brokers say that the sink stands, or null while they have not said */
    void report(@Nullable OutputCursor written) {
        String topic = task.settings().topic();
        SinkState stored = streams.state();
        SinkState last = stored.about(topic);
        // A sink that writes a backup's records has all of this cluster's records before it.
        OutputCursor own = written != null && SinkPages.isOwn(written, streams.cluster()) ? written : null;
        OutputCursor from =
                own != null ? own : last.cursor().isEmpty() ? OutputCursor.oldest() : OutputCursor.parse(last.cursor());
        var now = new CompletableFuture<CommittedEpoch>();
        task.positions().committed(now::complete);
        SinkBudget overdue = budget();
        long reachedMillis = overdue.countOwn(from, Futures.await(now));
        long writtenMillis = own == null ? last.writtenMillis() : Math.max(last.writtenMillis(), reachedMillis);
        boolean owesBackup = own == null && (written != null || last.cursor().isEmpty()) && overdue.inherits();
        if (owesBackup) overdue.countInherited(written, now.join());
        else overdue.dropInherited();
        // A deploy may drop the sink only once the cluster knows that all records have been written.
        boolean hasWritten = own != null && reachedMillis > 0 && !own.toString().equals(last.cursor());
        boolean isNews = hasWritten
                || !stored.topic().equals(topic)
                || overdue.isFull() != last.full()
                || owesBackup != last.owesBackup()
                || overdue.records() != last.overdueRecords()
                || writtenMillis - last.writtenMillis()
                        >= Math.min(REPORT_MILLIS, task.keepMillis() / REPORTS_PER_KEEP);
        String cursor = own == null ? last.cursor() : own.toString();
        problem = describe(overdue, last.owesBackup() && owesBackup);
        if (isNews)
            streams.change(state -> new SinkState(
                    topic, cursor, writtenMillis, overdue.records(), overdue.isFull(), owesBackup, state.startsUsed()));
    }

    /** No sink runs during a restore, so what the sink inherits never changes. */
    private SinkBudget budget() {
        if (budget == null)
            budget = new SinkBudget(
                    pages, Inheritance.of(streams.cluster(), streams.output()), task.keepMillis(), task.budgetBytes());
        return budget;
    }

    private @Nullable String describe(SinkBudget overdue, boolean owesBackup) {
        if (overdue.records() == 0)
            return owesBackup ? "the backup's records are kept for the sink until it has written them" : null;
        return String.format(
                Locale.ROOT,
                overdue.isFull()
                        ? "%,d records or more are past their time, and are kept for the sink. They have used up its budget of %,d bytes, so the job's events are pushed back on"
                        : "%,d records are past their time, and are kept for the sink. Once they take %,d bytes, the job's events are pushed back on",
                overdue.records(),
                task.budgetBytes());
    }

    /** Any thread. */
    @Nullable
    String problem() {
        return problem;
    }
}
