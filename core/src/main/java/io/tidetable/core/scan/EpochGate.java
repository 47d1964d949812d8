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
    private long epoch;

    EpochGate(Context context) {
        this.context = context;
    }

    void opened(long number) {
        release();
        epoch = number;
        context.host().after((long) (MAX_HOLD * (double) context.state().intervalNanos()), () -> {
            if (epoch == number) release();
        });
    }

    void pass(Runnable work) {
        if (epoch == 0) work.run();
        else held.add(work);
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
