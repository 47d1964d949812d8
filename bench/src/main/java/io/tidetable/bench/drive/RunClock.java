package io.tidetable.bench.drive;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A share's monotonic clock, which shows 0 when the warm-up begins. */
public record RunClock(long originNanos) {
    public static RunClock startingIn(Duration delay) {
        return new RunClock(System.nanoTime() + delay.toNanos());
    }

    public long nanos() {
        return System.nanoTime() - originNanos;
    }

    public long millis() {
        return nanos() / 1_000_000;
    }

    public void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - nanos());
    }
}
