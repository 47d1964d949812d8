package io.tidetable.bench.measure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One share's timings and counts for each second of a run. Any thread may record. Times are from the run's start. */
public final class Meter {
    /** What a refused, stale or failed answer counts as, unless it took longer. Far past every service level. */
    public static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(10);

    public static final int TENTHS = 10;

    private static final long MAX_MICROS = TimeUnit.MINUTES.toMicros(10);

    /**
     * A meter's contents, to be sent to another share.
     *
     * @param histograms compressed, one for each timing and second and then one for each tenth
     */
    public record Readings(List<byte[]> histograms, long[] counts, long[] lagMillis) {}

    private final int seconds;
    private final AtomicReferenceArray<AtomicHistogram> histograms;
    private final AtomicLongArray counts;
    private final AtomicLongArray lagMillis;

    public Meter(int seconds) {
        this.seconds = seconds;
        histograms = new AtomicReferenceArray<>(Timing.values().length * seconds + TENTHS);
        counts = new AtomicLongArray(Count.values().length * seconds);
        lagMillis = new AtomicLongArray(seconds);
    }

    public void time(Timing timing, long dueNanos, long tookNanos) {
        time(timing, dueNanos, tookNanos, 1);
    }

    void time(Timing timing, long dueNanos, long tookNanos, long times) {
        histogram(timing.ordinal() * seconds + second(dueNanos)).recordValueWithCount(micros(tookNanos), times);
    }

    /** Times a read by the tenth of the interval, counted from the last new epoch, in which it was due. */
    public void timeInTenth(int tenth, long tookNanos) {
        histogram(Timing.values().length * seconds + tenth).recordValue(micros(tookNanos));
    }

    public void count(Count count, long dueNanos) {
        count(count, second(dueNanos), 1);
    }

    void count(Count count, int second, long times) {
        counts.addAndGet(count.ordinal() * seconds + second, times);
    }

    void lag(int second, long millis) {
        lagMillis.accumulateAndGet(second, millis, Math::max);
    }

    int second(long nanos) {
        return Math.clamp(nanos / 1_000_000_000, 0, seconds - 1);
    }

    public Latency latency(Timing timing, int fromSecond, int toSecond) {
        return latency(timing.ordinal() * seconds + fromSecond, timing.ordinal() * seconds + toSecond);
    }

    Latency latencyInTenth(int tenth) {
        int slot = Timing.values().length * seconds + tenth;
        return latency(slot, slot + 1);
    }

    public long total(Count count, int fromSecond, int toSecond) {
        return IntStream.range(fromSecond, toSecond)
                .mapToLong(second -> counts.get(count.ordinal() * seconds + second))
                .sum();
    }

    /** The greatest age, during that second, of an event that was due and not yet readable. */
    long lagMillis(int second) {
        return lagMillis.get(second);
    }

    public Readings readings() {
        return new Readings(
                IntStream.range(0, histograms.length())
                        .mapToObj(slot -> compress(histograms.get(slot)))
                        .toList(),
                IntStream.range(0, counts.length()).mapToLong(counts::get).toArray(),
                IntStream.range(0, seconds).mapToLong(lagMillis::get).toArray());
    }

    public void add(Readings other) throws DataFormatException {
        for (int slot = 0; slot < histograms.length(); slot++) {
            byte[] bytes = other.histograms.get(slot);
            if (bytes.length > 0)
                histogram(slot).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
        }
        for (int slot = 0; slot < counts.length(); slot++) counts.addAndGet(slot, other.counts[slot]);
        for (int second = 0; second < seconds; second++) lag(second, other.lagMillis[second]);
    }

    private Latency latency(int fromSlot, int toSlot) {
        Histogram sum = new Histogram(1, MAX_MICROS, 2);
        for (int slot = fromSlot; slot < toSlot; slot++) {
            AtomicHistogram part = histograms.get(slot);
            if (part != null) sum.add(part);
        }
        return Latency.of(sum);
    }

    private AtomicHistogram histogram(int slot) {
        if (histograms.get(slot) == null) histograms.compareAndSet(slot, null, new AtomicHistogram(1, MAX_MICROS, 2));
        return histograms.get(slot);
    }

    private static byte[] compress(@Nullable AtomicHistogram histogram) {
        if (histogram == null) return new byte[0];
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
    }

    private static long micros(long nanos) {
        return Math.clamp(nanos / 1000, 0, MAX_MICROS);
    }
}
