package io.tidetable.bench.measure;

import io.tidetable.bench.check.Findings;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;

/**
 * When one share's clients saw each epoch, in milliseconds from the run's start on that share's own clock. Freshness and
 * unmarked old reads follow from this. Any thread may report.
 */
public final class EpochWatch {
    private static final long NEVER = Long.MAX_VALUE / 4;

    private static final class Sightings {
        final long epoch;
        final AtomicLong firstSeen = new AtomicLong(NEVER);
        final AtomicLong lastReadSent = new AtomicLong(-NEVER);
        final AtomicLong lastFreshReadSent = new AtomicLong(-NEVER);
        final AtomicLong firstEventSent = new AtomicLong(NEVER);
        final AtomicLong firstUpdateSaved = new AtomicLong(NEVER);

        Sightings(long epoch) {
            this.epoch = epoch;
        }
    }

    /** The newest epoch, and when it was first seen. */
    public record Newest(long epoch, long seenMillis) {}

    private final NavigableMap<Long, Sightings> epochs = new ConcurrentSkipListMap<>();
    private final AtomicReference<Newest> newest = new AtomicReference<>(new Newest(0, 0));
    private volatile Sightings lastRead = new Sightings(-1);

    public void read(long epoch, boolean stale, long sentMillis, long nowMillis) {
        Sightings sightings = lastRead;
        if (sightings.epoch != epoch) {
            committed(epoch, nowMillis);
            sightings = of(epoch);
            lastRead = sightings;
        }
        raise(sightings.lastReadSent, sentMillis);
        if (!stale) raise(sightings.lastFreshReadSent, sentMillis);
    }

    public void committed(long epoch, long nowMillis) {
        lower(of(epoch).firstSeen, nowMillis);
        newest.updateAndGet(known -> epoch > known.epoch ? new Newest(epoch, nowMillis) : known);
    }

    /** An event that was sent at that time went into that epoch. */
    public void eventTaken(long epoch, long sentMillis) {
        lower(of(epoch).firstEventSent, sentMillis);
    }

    public void updateSaved(long stamp, long nowMillis) {
        lower(of(stamp).firstUpdateSaved, nowMillis);
    }

    public Newest newest() {
        return Objects.requireNonNull(newest.get());
    }

    /** For each epoch that was seen: the time from which every read showed it. */
    NavigableMap<Long, Long> readableMillis() {
        NavigableMap<Long, Long> readable = firstSeenMillis();
        long lastOlderRead = -NEVER;
        for (Sightings sightings : epochs.values()) {
            long notBefore = lastOlderRead;
            readable.computeIfPresent(sightings.epoch, (epoch, seen) -> Math.max(seen, notBefore));
            lastOlderRead = Math.max(lastOlderRead, sightings.lastReadSent.get());
        }
        return readable;
    }

    /** For each epoch that was seen: when it or a later one first was. */
    NavigableMap<Long, Long> firstSeenMillis() {
        NavigableMap<Long, Long> seen = new TreeMap<>();
        long earliest = NEVER;
        for (Sightings sightings : epochs.descendingMap().values()) {
            earliest = Math.min(earliest, sightings.firstSeen.get());
            if (sightings.firstSeen.get() != NEVER) seen.put(sightings.epoch, earliest);
        }
        return seen;
    }

    /**
     * Epochs that were read as fresh although they lacked an event sent over two intervals before the read. An event may
     * be held up on its way, so this misses a service level without proving a wrong answer.
     */
    public void findReadsOlderThanEvents(int intervalMillis, long fromMillis, Findings into) {
        findOldReads(sightings -> sightings.firstEventSent.get(), "an event sent", intervalMillis, fromMillis, into);
    }

    /** The same for acknowledged updates. Those had certainly reached the cluster, so this breaks promise P6. */
    public void findReadsOlderThanUpdates(int intervalMillis, Findings into) {
        findOldReads(sightings -> sightings.firstUpdateSaved.get(), "an update saved", intervalMillis, 0, into);
    }

    private void findOldReads(
            ToLongFunction<Sightings> firstInput, String input, int intervalMillis, long fromMillis, Findings into) {
        long oldestLacking = NEVER;
        for (Sightings sightings : epochs.descendingMap().values()) {
            long sent = sightings.lastFreshReadSent.get();
            long age = sent - oldestLacking;
            if (sent >= fromMillis && age > 2L * intervalMillis)
                into.add(() -> "a read sent at " + sent + " ms showed epoch " + sightings.epoch
                        + ", not marked stale, without " + input + " " + age + " ms earlier");
            oldestLacking = Math.min(oldestLacking, firstInput.applyAsLong(sightings));
        }
    }

    private Sightings of(long epoch) {
        return epochs.computeIfAbsent(epoch, Sightings::new);
    }

    // Reading first keeps the threads from fighting over the cache line on every answer.
    private static void raise(AtomicLong time, long millis) {
        if (millis > time.get()) time.accumulateAndGet(millis, Math::max);
    }

    private static void lower(AtomicLong time, long millis) {
        if (millis < time.get()) time.accumulateAndGet(millis, Math::min);
    }
}
