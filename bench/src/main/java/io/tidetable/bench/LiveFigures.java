package io.tidetable.bench;

import io.tidetable.bench.drive.Run;
import io.tidetable.bench.measure.Count;
import io.tidetable.bench.measure.Latency;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import java.util.Locale;
import java.util.function.Consumer;

/** Shows a line for each second. It has only the answers that came within half a second more; the report has all. */
record LiveFigures(Run run, Consumer<String> progress) implements Script {
    @Override
    public void play(Stage stage) throws InterruptedException {
        int warmup = run.plan().warmupSeconds();
        Meter meter = run.meter();
        progress.accept("     time    epoch   events/s    reads/s  p99 ms    stale  updates/s  p99 ms");
        long eventsBefore = 0;
        for (int second = 0; second < run.plan().totalSeconds(); second++) {
            stage.sleepUntil(second - warmup + 1.5);
            long events = run.committedEvents();
            progress.accept(String.format(
                    Locale.ROOT,
                    "%7d s %8d %,10d %,10d %7.1f %,8d %,10d %7.1f%s",
                    second - warmup + 1,
                    run.watch().newest().epoch(),
                    events - eventsBefore,
                    meter.total(Count.READS, second, second + 1),
                    meter.latency(Timing.READ, second, second + 1).p99Ms(),
                    meter.total(Count.STALE_READS, second, second + 1),
                    meter.total(Count.UPDATES, second, second + 1),
                    meter.latency(Timing.UPDATE, second, second + 1).p99Ms(),
                    second < warmup ? "  (warming up)" : ""));
            eventsBefore = events;
        }
    }

    /** The main figures of all shares together. The report has them too, but a large run's check takes many minutes. */
    static String wholeRun(Run run, long oldReads) {
        int from = run.plan().warmupSeconds();
        int to = run.plan().totalSeconds();
        Meter meter = run.meter();
        Latency read = meter.latency(Timing.READ, from, to);
        Latency update = meter.latency(Timing.UPDATE, from, to);
        return String.format(
                Locale.ROOT,
                "Measured: %,d events/s; read p50 %.1f, p99 %.1f ms; update p50 %.1f, p99 %.1f ms; "
                        + "%,d of %,d reads stale; %,d requests failed; %,d epochs read when old, and not marked",
                meter.total(Count.EVENTS, from, to) / (to - from),
                read.p50Ms(),
                read.p99Ms(),
                update.p50Ms(),
                update.p99Ms(),
                meter.total(Count.STALE_READS, from, to),
                meter.total(Count.READS, from, to),
                meter.total(Count.FAILED_READS, from, to) + meter.total(Count.FAILED_UPDATES, from, to),
                oldReads);
    }
}
