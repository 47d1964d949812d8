package io.tidetable.core.scan;

import io.tidetable.core.member.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds scans back while an epoch runs. A low urgency is not enough: their pages also take the links, the client loops
 * and the cores of other nodes on the machine, and the epoch would end too late for reads to stay fresh.
 */
final class EpochGate {
    /** It opens after this part of an interval in any case, or a scan would never end under overload. */
    private static final double MAX_HOLD = 0.75;

    private final Context context;
    private List<Runnable> held = new ArrayList<>();

    /** The epoch that it is shut for, or 0. */
    private volatile long epoch;

    private long opensNanos;

    EpochGate(Context context) {
        this.context = context;
    }

    void opened(long number) {
        release();
        epoch = number;
        opensNanos = context.now() + (long) (MAX_HOLD * (double) context.state().intervalNanos());
    }

    void pass(Runnable work) {
        long waitNanos = opensNanos - context.now();
        if (epoch == 0 || waitNanos <= 0) {
            work.run();
            return;
        }
        long shutFor = epoch;
        if (held.isEmpty())
            context.host().after(waitNanos, () -> {
                if (epoch == shutFor) release();
            });
        held.add(work);
    }

    /** Any thread. */
    boolean epochRuns() {
        return epoch != 0;
    }

    void reconcile() {
        if (epoch != 0 && context.state().nextEpoch() > epoch) release();
    }

    private void release() {
        epoch = 0;
        List<Runnable> due = held;
        held = new ArrayList<>();
        due.forEach(Runnable::run);
    }
}
