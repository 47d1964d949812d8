package io.tidetable.engine.guard;

import io.tidetable.core.spi.engine.YieldingThread;
import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** What one thread is giving to user code, for the {@link Watchdog} to read without stopping it. */
public final class Activity {
    private static final int TIMED_RECORDS = 64;
    private static final long IDLE = Long.MIN_VALUE;
    private static final long READING = Long.MIN_VALUE;

    public final WorkCounts counts;
    public final HeapBudget heap = new HeapBudget();

    private final Plan plan;
    private final AtomicLong sinceNanos = new AtomicLong(IDLE);

    /**
     * A word with {@link #READING} and an offset, or with | stage: 32 | key length: 32 | and then the key. That is a copy,
     * since the watchdog may look just as the record's own memory is given up.
     */
    private final MemorySegment subject = Memory.allocate(Long.BYTES + Limits.KEY_BYTES);

    private final long address = subject.address();
    private volatile String stream = "";
    private long offeredNanos = System.nanoTime();

    /** Tells slow records from one that never ends, since the clock is read for only some. */
    private final AtomicLong records = new AtomicLong();

    // What the watchdog saw at its last look, and since when it has seen that.
    private long seenProgress = IDLE;
    private long seenNanos;

    public Activity(Plan plan) {
        this.plan = plan;
        counts = new WorkCounts(plan);
    }

    /** Call before the record with that number. Reading the clock for each would cost as much as a cache miss, so only some count. Returns whether this one did. */
    public boolean progressAt(long record) {
        boolean timed = (record & (TIMED_RECORDS - 1)) == TIMED_RECORDS - 1;
        if (timed) progress();
        return timed;
    }

    /** Says that the thread is not stuck, lets waiting requests go first, and returns the time. */
    public long progress() {
        long now = System.nanoTime();
        sinceNanos.setRelease(now);
        return now - offeredNanos < YieldingThread.PERIOD_NANOS ? now : offerCore();
    }

    private long offerCore() {
        if (Thread.currentThread() instanceof YieldingThread worker) worker.offerCore();
        offeredNanos = System.nanoTime();
        return offeredNanos;
    }

    void rest() {
        sinceNanos.setRelease(IDLE);
    }

    public void reading(String stream) {
        this.stream = stream;
    }

    private void nextRecord() {
        heap.nextRecord();
        records.setOpaque(records.getPlain() + 1);
    }

    public void atOffset(long offset) {
        nextRecord();
        Memory.putLong(address, READING | offset);
    }

    /** @param key the slot of the record's key */
    public void at(int stage, Slots record, int key) {
        nextRecord();
        long keySlot = record.slots() + key;
        int length = Math.min(Memory.getInt(keySlot), Limits.KEY_BYTES);
        Memory.putLong(address, (long) stage << 32 | length);
        Memory.append(Memory.getLong(keySlot + Slots.ADDRESS), address + Long.BYTES, length);
    }

    /** For the watchdog's thread. */
    long stuckNanos(long now) {
        long since = sinceNanos.get();
        long progress = since + records.getOpaque();
        if (since == IDLE || progress != seenProgress) seenNanos = now;
        seenProgress = progress;
        return now - seenNanos;
    }

    Duration stalledFor() {
        long since = sinceNanos.get();
        return since == IDLE ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
    }

    /** Exact on the thread itself, or while it is stuck. */
    public String describe() {
        long now = subject.get(ValueLayout.JAVA_LONG, 0);
        if (now < 0) return "the read task at offset " + (now & ~READING) + " of stream '" + stream + "'";
        byte[] key = subject.asSlice(Long.BYTES, now & Integer.MAX_VALUE).toArray(ValueLayout.JAVA_BYTE);
        return "stage '" + plan.stages().get((int) (now >>> 32)).name() + "' on key '"
                + new String(key, StandardCharsets.UTF_8) + "'";
    }
}
