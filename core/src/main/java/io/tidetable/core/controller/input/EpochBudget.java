package io.tidetable.core.controller.input;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.function.ToLongFunction;

/**
 * How many bytes an epoch can take and still end on time, judged by the latest epochs.
 *
 * <p>Where the time goes to slow disks or links and not to the input, smaller epochs are as late and take less, and the
 * budget would shrink to nothing. So under lasting overload an epoch of twice the size is tried now and then. That shows
 * the fixed part of an epoch's time, and an epoch may always take twice that.
 */
final class EpochBudget {
    /** The best of this many epochs counts, so that one hiccup does not shrink the budget. */
    private static final int RECENT = 4;

    private static final int EPOCHS_PER_TRIAL = 16;

    private record Sample(long bytes, long nanos) {}

    private final Deque<Sample> recent = new ArrayDeque<>();

    /** The latest epochs, as long as each has left input waiting. */
    private final Deque<Sample> limited = new ArrayDeque<>();

    private long limitedInARow;

    /** @param nanos from the tick to the commit */
    void committed(long bytes, long nanos, boolean leftInput) {
        var sample = new Sample(bytes, Math.max(1, nanos));
        keep(recent, sample, RECENT);
        limitedInARow = leftInput ? limitedInARow + 1 : 0;
        if (leftInput) keep(limited, sample, EPOCHS_PER_TRIAL);
        else limited.clear();
    }

    long bytes(long onTimeNanos) {
        double targetNanos = Math.max((double) onTimeNanos, 2 * fixedNanos());
        long bytes = 0;
        for (Sample sample : recent)
            bytes = Math.max(bytes, (long) ((double) sample.bytes * targetNanos / (double) sample.nanos));
        boolean trial = limitedInARow % EPOCHS_PER_TRIAL == EPOCHS_PER_TRIAL / 2;
        return trial ? 2 * Math.max(bytes, recent.getLast().bytes) : bytes;
    }

    /** Where the line through the usual epoch and the largest meets a size of zero. */
    private double fixedNanos() {
        if (limited.size() <= EPOCHS_PER_TRIAL / 2) return 0;
        Sample usual = new Sample(median(Sample::bytes), median(Sample::nanos));
        Sample largest = Collections.max(limited, Comparator.comparingLong(Sample::bytes));
        if (2 * largest.bytes <= 3 * usual.bytes) return 0;
        double nanosPerByte = Math.max(0, largest.nanos - usual.nanos) / (double) (largest.bytes - usual.bytes);
        return (double) usual.nanos - nanosPerByte * (double) usual.bytes;
    }

    private long median(ToLongFunction<Sample> figure) {
        return limited.stream().mapToLong(figure).sorted().toArray()[limited.size() / 2];
    }

    private static void keep(Deque<Sample> samples, Sample sample, int most) {
        samples.add(sample);
        if (samples.size() > most) samples.removeFirst();
    }
}
