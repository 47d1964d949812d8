package io.tidetable.engine.time;

import io.tidetable.core.spi.engine.EpochRun;
import java.util.concurrent.atomic.LongAdder;

/** An engine's timers, for its metrics. An epoch counts once it has run, even if it is then aborted. */
public final class TimerCounts {
    private final LongAdder fired = new LongAdder();
    private volatile long overdueMillis;

    public long fired() {
        return fired.sum();
    }

    /** In the last epoch. */
    public long overdueMillis() {
        return overdueMillis;
    }

    public void add(EpochRun.Timers epoch) {
        fired.add(epoch.fired());
        overdueMillis = epoch.overdueMillis();
    }
}
