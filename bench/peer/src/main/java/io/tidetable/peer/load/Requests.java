package io.tidetable.peer.load;

import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.tidetable.bench.drive.RunClock;
import io.tidetable.bench.load.Moderation;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Schedule;
import io.tidetable.bench.load.Workload;
import io.tidetable.bench.measure.Meter;
import io.tidetable.bench.measure.Timing;
import io.tidetable.peer.Input;
import io.tidetable.peer.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The readers and moderators, each with its own connections to each shard, in an open loop. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks record both outcomes.
final class Requests {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int READERS_PER_THREAD = 16;
    private static final int READ_BACK_ONE_IN = 100;
    /** WAITAOF blocks its connection, so with only one to a shard, an update would often wait out the one before it. */
    private static final int POOL_SIZE = 8;

    private final Workload workload;
    private final Shards shards;
    private final Meter meter;
    private final List<List<StatefulRedisConnection<byte[], byte[]>>> readers = new ArrayList<>();
    private final List<List<DurableWriter>> writers = new ArrayList<>();
    private final AtomicLong unanswered = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();

    Requests(Workload workload, Shards shards, RedisClient client, Meter meter) {
        this.workload = workload;
        this.shards = shards;
        this.meter = meter;
        Plan.Clients clients = workload.plan().clients();
        while (readers.size() < clients.readers()) readers.add(shards.connectAll(client));
        while (writers.size() < clients.moderators() * POOL_SIZE)
            writers.add(
                    shards.connectAll(client).stream().map(DurableWriter::new).toList());
    }

    /** Each task ends once it has sent its part, and every request is answered. */
    List<Callable<Long>> tasks(RunClock clock) {
        List<Callable<Long>> tasks = new ArrayList<>();
        int threads = Math.ceilDiv(readers.size(), READERS_PER_THREAD);
        IntStream.range(0, threads)
                .forEach(first ->
                        tasks.add(() -> pace(clock, workload.plan().readSchedule(), first, threads, this::read)));
        tasks.add(() -> pace(clock, workload.plan().updateSchedule(), 0, 1, this::update));
        return tasks;
    }

    /** Requests that got an error, or found no row. */
    long failed() {
        return failed.get();
    }

    private interface Sender {
        void send(long number, RunClock clock, long dueNanos);
    }

    private long pace(RunClock clock, Schedule schedule, int first, int step, Sender sender) {
        long next = first;
        while (next < schedule.total() || unanswered.get() > 0) {
            LockSupport.parkNanos(TICK_NANOS);
            long now = clock.nanos();
            long due = schedule.dueBefore(now);
            if (next < due) meter.time(Timing.SEND_DELAY, now, now - schedule.dueNanos(next));
            for (; next < due; next += step) {
                unanswered.incrementAndGet();
                sender.send(next, clock, schedule.dueNanos(next));
            }
        }
        return next;
    }

    private void read(long number, RunClock clock, long dueNanos) {
        get(number, workload.read(0, number).key(), found -> finish(Timing.READ, found, clock, dueNanos));
    }

    private void get(long number, String key, Consumer<Boolean> found) {
        readers.get((int) (number % readers.size()))
                .get(shards.of(key))
                .async()
                .mget(Input.bytes(key), Shards.moderationKey(key))
                .whenComplete((parts, failure) ->
                        found.accept(failure == null && parts.getFirst().hasValue()));
    }

    private void update(long number, RunClock clock, long dueNanos) {
        Moderation moderation = workload.update(0, number);
        String key = moderation.target().key();
        // A key keeps to one connection of the pool, so that a moderator's updates to it stay in order.
        int moderator = (int) (number % workload.plan().clients().moderators());
        writers
                .get(moderator * POOL_SIZE + Math.floorMod(key.hashCode(), POOL_SIZE))
                .get(shards.of(key))
                .write(new DurableWriter.Update(moderation, saved -> {
                    if (number % READ_BACK_ONE_IN == 0) {
                        long now = clock.nanos();
                        unanswered.incrementAndGet();
                        get(number / READ_BACK_ONE_IN, key, found -> finish(Timing.READ_BACK, found, clock, now));
                    }
                    finish(Timing.UPDATE, saved, clock, dueNanos);
                }));
    }

    private void finish(Timing timing, boolean served, RunClock clock, long dueNanos) {
        meter.time(timing, dueNanos, Math.max(clock.nanos() - dueNanos, served ? 0 : Meter.SLOW_NANOS));
        if (!served) failed.incrementAndGet();
        unanswered.decrementAndGet();
    }
}
