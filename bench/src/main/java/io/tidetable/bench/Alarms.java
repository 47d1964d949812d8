package io.tidetable.bench;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Timers that fire at a steady rate. Each sets itself again for one period later, so the number that are pending stays
 * the same. It needs a fresh cluster with the job in bench/timers-job, which counts the firings by how late they were.
 */
public final class Alarms implements Script {
    private static final int BATCH_BYTES = 256 << 10;

    /** The job's, whose last bucket takes all longer delays. */
    private static final long BUCKET_MILLIS = 50;

    private static final int BUCKETS = 201;

    private final double perSecond;
    private final int pending;
    private final long periodMillis;
    private long startMillis;

    public Alarms(double perSecond, int pending) {
        this.perSecond = perSecond;
        this.pending = pending;
        periodMillis = Math.round(1000.0 * pending / perSecond);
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
        NavigableMap<Long, Long> before = firingsByDelay(stage.client());
        stage.sleepUntil(stage.seconds());
        NavigableMap<Long, Long> during = firingsByDelay(stage.client());
        before.forEach((delay, count) -> during.merge(delay, -count, Long::sum));
        during.values().removeIf(count -> count == 0);
        stage.note(String.format(
                Locale.ROOT,
                "timers: %,.0f fired a second, of %,d pending; the latest %s%d ms of batch time after it was due",
                (double) sum(during) / stage.seconds(),
                pending,
                during.containsKey((BUCKETS - 1) * BUCKET_MILLIS) ? "at least " : "",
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
        LongAdder counted = new LongAdder();
        snapshot.scan("delays", 4, page -> page.forEach((_, row) -> counted.add(row.getLong("firings"))));
        String found = String.format(
                Locale.ROOT,
                "timers: %,d of %,d rows are right; they fired %,d times, and %,d firings were counted",
                right.sum(),
                pending,
                firings.sum(),
                counted.sum());
        if (right.sum() != pending || firings.sum() != counted.sum()) throw new IllegalStateException(found);
        return found;
    }

    private long firstDue(int alarm) {
        return startMillis + (long) (1000.0 * alarm / perSecond);
    }

    /** By point reads, since a scan asks every partition and would disturb the load that is being timed. */
    private static NavigableMap<Long, Long> firingsByDelay(Tidetable client) {
        List<RowKey> keys = LongStream.range(0, BUCKETS)
                .mapToObj(bucket -> RowKey.of("delays", Long.toString(bucket * BUCKET_MILLIS)))
                .toList();
        var rows = client.session().getAll(keys).rows();
        NavigableMap<Long, Long> counts = new TreeMap<>();
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            Row row = rows.get(bucket);
            if (row != null) counts.put(bucket * BUCKET_MILLIS, row.getLong("firings"));
        }
        return counts;
    }

    private static long sum(NavigableMap<Long, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
