package io.tidetable.bench.side;

import io.tidetable.bench.Script;
import io.tidetable.bench.Stage;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Timers that fire at a steady rate. Each sets itself again for one period later, so the number that are pending stays
 * the same. It needs a fresh cluster with the job in bench/timers-job, which counts the firings by how late they were.
 */
public final class Alarms implements Script {
    private static final int BATCH_BYTES = 256 << 10;

    private final double perSecond;
    private final int pending;
    private final long periodMillis;
    private long startMillis;

    public Alarms(double perSecond, int pending) {
        this.perSecond = perSecond;
        this.pending = pending;
        periodMillis = Math.round(1000 * pending / perSecond);
        if (periodMillis < 1000)
            throw new IllegalArgumentException("at least a second's worth of timers must be pending");
    }

    /** Sets them all. The first are due at once, and the last after a period. */
    public void preload(Tidetable client) {
        if (client.map().catalog().sourceIndex("alarms") < 0)
            throw new IllegalArgumentException("--timers needs the job that bench/timers builds");
        startMillis = System.currentTimeMillis();
        try (Producer producer = client.producer(ProducerOptions.of("alarms").asBulk())) {
            EventBatch batch = producer.newBatch();
            for (int alarm = 0; alarm < pending; alarm++) {
                batch.setString(0, Integer.toString(alarm))
                        .setLong(1, firstDue(alarm))
                        .setLong(2, periodMillis);
                batch.endEvent();
                if (batch.sizeBytes() < BATCH_BYTES && alarm + 1 < pending) continue;
                var _ = producer.send(batch);
                batch.clear();
            }
            producer.flush();
        }
    }

    @Override
    public void play(Stage stage) throws InterruptedException {
        stage.sleepUntil(0);
        NavigableMap<Long, Long> before = stage.client().withSnapshot(Alarms::firingsByDelay);
        stage.sleepUntil(stage.seconds());
        NavigableMap<Long, Long> during = stage.client().withSnapshot(Alarms::firingsByDelay);
        before.forEach((delay, count) -> during.merge(delay, -count, Long::sum));
        during.values().removeIf(count -> count == 0);
        stage.note(String.format(
                Locale.ROOT,
                "timers: %,.0f fired a second, of %,d pending; none over %d ms of batch time after it was due",
                (double) sum(during) / stage.seconds(),
                pending,
                during.isEmpty() ? 0 : during.lastKey()));
        // After the last timed request has had its answer.
        stage.sleepUntil(stage.seconds() + 2);
        stage.note(stage.client().withSnapshot(this::check));
    }

    /** Each has fired once for each period that it has moved on, and each firing has been counted once. */
    private String check(Snapshot snapshot) {
        LongAdder right = new LongAdder();
        LongAdder firings = new LongAdder();
        snapshot.scan(
                "alarms",
                4,
                page -> page.forEach((key, row) -> {
                    long first = firstDue(Integer.parseInt(new String(key, StandardCharsets.UTF_8)));
                    if (row.getLong("due") == first + row.getLong("rings") * periodMillis) right.increment();
                    firings.add(row.getLong("rings"));
                }));
        long counted = sum(firingsByDelay(snapshot));
        String found = String.format(
                Locale.ROOT,
                "timers: %,d of %,d rows are right; they fired %,d times, and %,d firings were counted",
                right.sum(),
                pending,
                firings.sum(),
                counted);
        if (right.sum() != pending || firings.sum() != counted) throw new IllegalStateException(found);
        return found;
    }

    private long firstDue(int alarm) {
        return startMillis + (long) (1000.0 * alarm / perSecond);
    }

    private static NavigableMap<Long, Long> firingsByDelay(Snapshot snapshot) {
        NavigableMap<Long, Long> counts = new ConcurrentSkipListMap<>();
        snapshot.scan(
                "delays",
                4,
                page -> page.forEach((key, row) ->
                        counts.put(Long.valueOf(new String(key, StandardCharsets.UTF_8)), row.getLong("firings"))));
        return counts;
    }

    private static long sum(NavigableMap<Long, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
