package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** What one thread is giving to user code, for the {@link Watchdog} to read without stopping it. */
final class Activity {
    private static final long IDLE = Long.MIN_VALUE;
    private static final long READING = Long.MIN_VALUE;

    private final Plan plan;
    private final AtomicLong sinceNanos = new AtomicLong(IDLE);

    /** {@link #READING} and an offset, or | stage: 32 | key length: 32 |. */
    private final AtomicLong subject = new AtomicLong();

    /** A copy, since the watchdog may look just as the record's own memory is given up. */
    private final MemorySegment key = Memory.allocate(Limits.KEY_BYTES);

    private final long keyAddress = key.address();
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

    void at(Plan.Stage stage, Slots record) {
        int length = Math.min(record.length(stage.key()), Limits.KEY_BYTES);
        Memory.spill(record.address(stage.key()), keyAddress, length);
        subject.setRelease((long) stage.id() << 32 | length);
    }

    Duration stalledFor() {
        long since = sinceNanos.get();
        return since == IDLE ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
    }

    /** Exact on the thread itself, or while it is stuck. */
    String describe() {
        long now = subject.get();
        if (now < 0) return "the read task at offset " + (now & ~READING) + " of stream '" + stream + "'";
        byte[] bytes = key.asSlice(0, now & Integer.MAX_VALUE).toArray(ValueLayout.JAVA_BYTE);
        return "stage '" + plan.stages().get((int) (now >>> 32)).name() + "' on key '"
                + new String(bytes, StandardCharsets.UTF_8) + "'";
    }
}
