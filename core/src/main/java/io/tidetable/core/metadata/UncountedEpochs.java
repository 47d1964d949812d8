package io.tidetable.core.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * R7: the epoch numbers by which request ids do not age. An id's life is a number of epochs, which stands for as many intervals.
 * Aborted epochs use up numbers far faster than that, and clients never hear of them.
 *
 * @param gaps oldest first, with an epoch that counts between any two
 */
public record UncountedEpochs(List<Gap> gaps) {
    public static final UncountedEpochs NONE = new UncountedEpochs(List.of());

    /** More than the epochs of any id with a birth. The numbers of older gaps count again, so an id that has lapsed stays so. */
    private static final int MAX_GAPS = 2048;

    private static final Comparator<Gap> BY_START = Comparator.comparingLong(Gap::after);

    /**
     * The numbers above one epoch, up to and with another.
     *
     * @param before how many were uncounted up to its start
     */
    public record Gap(long after, long through, long before) {}

    /** Whether an id that dates from one epoch and {@code expires} in another is over by a third. It then is by all later ones. */
    public boolean lapsed(long from, long expires, long epoch) {
        return expires < epoch && left(from, expires, epoch) < 0;
    }

    /** For how many more epochs that count such an id lives. */
    public long left(long from, long expires, long epoch) {
        return expires - epoch + upTo(epoch) - upTo(from);
    }

    /** @param after at or above all that are uncounted so far */
    UncountedEpochs with(long after, long through) {
        List<Gap> next = new ArrayList<>(gaps);
        long start = !next.isEmpty() && next.getLast().through == after ? next.removeLast().after : after;
        next.add(new Gap(start, through, upTo(start)));
        if (next.size() > MAX_GAPS) next.removeFirst();
        return new UncountedEpochs(List.copyOf(next));
    }

    private long upTo(long epoch) {
        if (gaps.isEmpty()) return 0;
        int found = Collections.binarySearch(gaps, new Gap(epoch, epoch, 0), BY_START);
        Gap gap = gaps.get(found >= 0 ? found : Math.max(0, ~found - 1));
        return gap.before + Math.clamp(epoch, gap.after, gap.through) - gap.after;
    }
}
