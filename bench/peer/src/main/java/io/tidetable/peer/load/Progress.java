package io.tidetable.peer.load;

import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.tidetable.bench.drive.RunClock;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Side;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.peer.Shards;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/** Watches how far the job's rows have reached Valkey, which gives each event's time from due to readable. */
final class Progress {
    private static final int POLL_MILLIS = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final List<StatefulRedisConnection<byte[], byte[]>> shards;

    Progress(Shards shards, RedisClient client) {
        this.shards = shards.connectAll(client);
    }

    /** Returns once all events before that time are readable, with the time that has been reached. */
    long await(long time) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() < deadline) {
            Thread.sleep(POLL_MILLIS);
            long reached = reached();
            if (reached >= time) return reached;
        }
        throw new IllegalStateException("the job has made no progress for " + PATIENCE.toSeconds() + " s");
    }

    /** Events are evenly spaced, so one timing for each millisecond of the run stands for them all. */
    long timeEvents(Plan plan, RunClock clock, long startMillis, Meter meter) throws InterruptedException {
        long millis = 0;
        while (millis < plan.totalSeconds() * 1000L) {
            long reached = Math.min(await(startMillis + millis + 1) - startMillis, plan.totalSeconds() * 1000L);
            long now = clock.nanos();
            for (; millis < reached; millis++)
                meter.time(Timing.FRESHNESS, millis * 1_000_000, now - millis * 1_000_000);
        }
        return millis;
    }

    private long reached() {
        var answers = shards.stream()
                .map(shard -> shard.async().mget(Shards.progressKey(Side.VIEWERS), Shards.progressKey(Side.VIDEOS)))
                .toList();
        return answers.stream()
                .flatMap(answer -> answer.toCompletableFuture().join().stream())
                .mapToLong(mark ->
                        mark.hasValue() ? Long.parseLong(new String(mark.getValue(), StandardCharsets.US_ASCII)) : 0)
                .min()
                .orElseThrow();
    }
}
