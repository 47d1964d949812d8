package io.tidetable.bench;

import io.tidetable.bench.drive.Run;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Report;
import io.tidetable.client.Row;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a {@link Script} can do while the load runs. Its seconds count from the end of the warm-up. */
public final class Stage {
    private final Run run;
    private final Tidetable client;
    private final Consumer<String> progress;
    private final List<Report.Note> notes = new CopyOnWriteArrayList<>();

    Stage(Run run, Tidetable client, Consumer<String> progress) {
        this.run = run;
        this.client = client;
        this.progress = progress;
    }

    public Tidetable client() {
        return client;
    }

    public Workload workload() {
        return run.workload();
    }

    public Meter meter() {
        return run.meter();
    }

    /** How many events of each stream have committed so far. */
    public long[] committedByStream() {
        return run.committedByStream();
    }

    public double second() {
        return (double) (run.clock().millis() - run.plan().warmupSeconds() * 1000L) / 1000;
    }

    /** When the warm-up ended. */
    public Instant began() {
        return Instant.now().minusMillis(Math.round(1000 * second()));
    }

    /** How long the run is measured. */
    public int seconds() {
        return run.plan().seconds();
    }

    public void sleepUntil(double second) throws InterruptedException {
        run.clock().sleepUntil((long) ((second + run.plan().warmupSeconds()) * 1e9));
    }

    /** Shows the text now, and puts it into the report. */
    public void note(String text) {
        notes.add(new Report.Note(second(), text));
        progress.accept(String.format(Locale.ROOT, "%7.1f s  >>> %s", second(), text));
    }

    /** Has a read that the script made compared with the model. */
    public void check(Target target, long epoch, @Nullable Row row) {
        run.sample(target, epoch, row);
    }

    /** Shows the text, and leaves it out of the report. */
    public void show(String text) {
        progress.accept(text);
    }

    public Status awaitStatus(String what, Duration limit, Predicate<Status> condition) throws InterruptedException {
        return Patience.awaitStatus(client, what, limit, condition);
    }

    /** From now on, requests for partitions that these nodes do not own at present are also timed apart. */
    public void watchAllBut(Status status, Collection<String> nodes) {
        BitSet struck = new BitSet();
        for (int partition = 0; partition < status.owners().size(); partition++) {
            int owner = status.owners().get(partition);
            struck.set(
                    partition,
                    owner < 0 || nodes.contains(status.nodes().get(owner).id()));
        }
        run.setStruck(struck);
    }

    List<Report.Note> notes() {
        return List.copyOf(notes);
    }
}
