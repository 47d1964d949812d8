package io.tidetable.engine.heap;

import java.util.concurrent.atomic.AtomicLong;

/** How much the running records have allocated together, and so the most that they hold. Those that take little do not count. */
public final class RecordScratch {
    private static final AtomicLong BYTES = new AtomicLong();
    private static final AtomicLong PEAK_BYTES = new AtomicLong();

    private RecordScratch() {}

    static void add(long bytes) {
        PEAK_BYTES.accumulateAndGet(BYTES.addAndGet(bytes), Math::max);
    }

    /** The most since the last call. */
    public static long takePeakBytes() {
        long now = BYTES.get();
        return Math.max(now, PEAK_BYTES.getAndSet(now));
    }
}
