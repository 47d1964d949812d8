package io.tidetable.bench.scenario;

import io.tidetable.bench.Stage;
import io.tidetable.bench.measure.Count;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;

/** A part of a run, from now until it is noted with what the load saw meanwhile. */
final class Stretch {
    private final Stage stage;
    private final double fromSecond;
    private final long firstEpoch;

    Stretch(Stage stage) throws InterruptedException {
        this.stage = stage;
        fromSecond = stage.second();
        firstEpoch = Faults.status(stage).epoch();
    }

    double seconds() {
        return stage.second() - fromSecond;
    }

    void note(String what) throws InterruptedException {
        Meter meter = stage.meter();
        int warmup = stage.workload().plan().warmupSeconds();
        int to = warmup + (int) Math.min(stage.seconds(), Math.round(stage.second()));
        int from = Math.min(to, warmup + (int) Math.round(fromSecond));
        List<Status.EpochTiming> epochs = Faults.status(stage).recentEpochs().stream()
                .filter(epoch -> epoch.epoch() > firstEpoch)
                .toList();
        stage.note(String.format(
                Locale.ROOT,
                "%s: %.2f%% of reads stale, read p99 %.1f ms, update p99 %.1f ms; epochs gathered for %s ms and took %s",
                what,
                100.0
                        * meter.total(Count.STALE_READS, from, to)
                        / Math.max(1, meter.latency(Timing.READ, from, to).count()),
                meter.latency(Timing.READ, from, to).p99Ms(),
                meter.latency(Timing.UPDATE, from, to).p99Ms(),
                spread(epochs, Status.EpochTiming::gatherMillis),
                spread(epochs, epoch -> epoch.gatherMillis() + epoch.runMillis() + epoch.commitMillis())));
    }

    private static String spread(List<Status.EpochTiming> epochs, ToIntFunction<Status.EpochTiming> figure) {
        int[] sorted = epochs.stream().mapToInt(figure).sorted().toArray();
        return sorted.length == 0 ? "no" : sorted[sorted.length / 2] + " (at most " + sorted[sorted.length - 1] + ")";
    }
}
