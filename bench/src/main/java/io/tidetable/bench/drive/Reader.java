package io.tidetable.bench.drive;

import io.tidetable.bench.gateway.Dialect;
import io.tidetable.bench.load.Dice;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.measure.Count;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.client.RowKey;

/** A service that only reads. */
final class Reader extends Caller {
    private static final long SAMPLES_PER_SHARE = 500_000;

    private final RowSource rows;
    private final long sampleOneIn;

    Reader(Run run, RowSource rows, int index, int readers) {
        super(run, run.plan().readSchedule(), index, readers);
        this.rows = rows;
        sampleOneIn = 1 + run.plan().readSchedule().total() / SAMPLES_PER_SHARE;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The callback records both outcomes.
    void send(long number, long dueNanos) {
        Target target = run.workload.read(run.share, number);
        RowKey row = rowKey(target);
        long leastEpoch = highestEpoch();
        long sentMillis = run.clock.millis();
        long sinceEpoch = dueNanos / 1_000_000 - run.watch.newest().seenMillis();
        int tenth = Math.floorMod(sinceEpoch, run.intervalMillis) * Meter.TENTHS / run.intervalMillis;
        boolean checked = Dice.roll(0, number) % sampleOneIn == 0;
        rows.get(target, row, checked).whenComplete((result, failure) -> {
            finished();
            long took = judgeRead(target, result, leastEpoch, dueNanos, sentMillis);
            run.meter.time(Timing.READ, dueNanos, took);
            if (run.isElsewhere(row)) run.meter.time(Timing.READ_ELSEWHERE, dueNanos, took);
            if (dueNanos >= run.plan().warmupSeconds() * 1_000_000_000L) run.meter.timeInTenth(tenth, took);
            run.meter.count(failure == null ? Count.READS : Count.FAILED_READS, dueNanos);
            if (failure != null) return;
            if (result.stale()) run.meter.count(Count.STALE_READS, dueNanos);
            if (result.row() == null && result.epoch() == Dialect.NO_EPOCH)
                run.brokenPromises.add(() -> "a read found no row " + target);
            else if (result.row() == null || checked) sample(target, result);
        });
    }

    @Override
    void flush() {
        rows.flush();
    }
}
