package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.tuple.Slots;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** What one thread is giving to user code, for the {@link Watchdog} to read without stopping it. */
final class Activity {
    private static final long IDLE = Long.MIN_VALUE;
    private static final long READING = Long.MIN_VALUE;

    private final Plan plan;
    private final AtomicLong sinceNanos = new AtomicLong(IDLE);

    /** {@link #READING} and an offset, or | stage: 20 | key length: 11 | key offset: 32 |. */
    private final AtomicLong subject = new AtomicLong();

    private volatile byte[] keys = {};
    private volatile String stream = "";

    Activity(Plan plan) {
        this.plan = plan;
    }

    /** Every few dozen records: reading the clock for each would cost as much as a cache miss. */
    void progress() {
        sinceNanos.setRelease(System.nanoTime());
    }

    void rest() {
        sinceNanos.setRelease(IDLE);
    }

    void reading(String stream) {
        this.stream = stream;
    }

    void atOffset(long offset) {
        subject.setRelease(READING | offset);
    }

    @SuppressWarnings("ReferenceEquality") // Skips the write barrier of a store that would change nothing.
    void at(Plan.Stage stage, Slots record) {
        int key = stage.key();
        if (keys != record.array(key)) keys = record.array(key);
        subject.setRelease((long) stage.id() << 43 | (long) record.length(key) << 32 | record.offset(key));
    }

    Duration stalledFor() {
        long since = sinceNanos.get();
        return since == IDLE ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
    }

    /** Exact on the thread itself, or while it is stuck. */
    String describe() {
        long now = subject.get();
        if (now < 0) return "the read task at offset " + (now & ~READING) + " of stream '" + stream + "'";
        byte[] bytes = keys;
        int at = Math.min((int) now, bytes.length);
        int length = Math.min((int) (now >>> 32) & 0x7ff, bytes.length - at);
        return "stage '" + plan.stages().get((int) (now >>> 43)).name() + "' on key '"
                + new String(bytes, at, length, StandardCharsets.UTF_8) + "'";
    }
}
