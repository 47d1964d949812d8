package io.tidetable.bench;

import io.tidetable.bench.drive.Run;
import io.tidetable.bench.measure.Count;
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
}
