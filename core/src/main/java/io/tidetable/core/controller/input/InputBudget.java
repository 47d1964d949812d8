package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.Manifest;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StreamId;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How much input an epoch takes. After each overflow it takes less, until it fits or one batch is left. That batch then
 * counts as large, and so do its stream's next ones, until one of them turns out to be small.
 */
final class InputBudget {
    /** At this part of the usual quota, epochs take one range each. */
    private static final int ONE_RANGE_DIVISOR = 4096;

    /** Every tick names them. One that is forgotten is found again by another overflow. */
    private static final int MAX_LARGE_STREAMS = 16;

    private final ClusterState state;
    private final long mostBytes;
    private final SequencedSet<StreamId> large = new LinkedHashSet<>();
    private WorkBudget bytes;

    /** The quota as it was before the first overflow since input last committed, until that has been taken back. */
    private @Nullable WorkBudget beforeOverflow;

    private boolean hasOverflowed;

    InputBudget(ClusterState state, long mostBytes) {
        this.state = state;
        this.mostBytes = mostBytes;
        bytes = new WorkBudget(mostBytes);
    }

    /** For the nodes' read tasks. */
    ToExecutor.InputQuota budget() {
        return new ToExecutor.InputQuota(bytes.amount(), List.copyOf(large));
    }

    /** Which of the offered ranges an ordinary epoch may admit. */
    Predicate<ToController.Range> admissible(List<ToController.Range> offers) {
        if (bytes.amount() > Math.ceilDiv(mostBytes, ONE_RANGE_DIVISOR)) return range -> !range.large();
        Optional<ToController.Range> oldest = oldest(offers);
        return range -> oldest.filter(range::equals).isPresent();
    }

    private Optional<ToController.Range> oldest(List<ToController.Range> offers) {
        return offers.stream()
                .filter(range -> !range.large() && Manifest.admitsAlone(range, state))
                .max(Comparator.comparingLong(ToController.Range::ageNanos));
    }

    void overflowed(List<ToController.Range> admitted) {
        if (admitted.isEmpty()) return;
        beforeOverflow = hasOverflowed ? null : bytes.copy();
        hasOverflowed = true;
        // At a quota of one byte, only one of a range's batches has made anything.
        if (admitted.size() > 1 || (admitted.getFirst().batches() > 1 && bytes.amount() > 1)) {
            bytes.overflowed();
            return;
        }
        large.addLast(admitted.getFirst().stream());
        if (large.size() > MAX_LARGE_STREAMS) large.removeFirst();
        bytes = new WorkBudget(mostBytes);
    }

    /** The other work of the epoch that overflowed is too large by itself. A second overflow in a row counts against input all the same. */
    void wasNotAtFault() {
        if (beforeOverflow != null) bytes = beforeOverflow;
        beforeOverflow = null;
    }

    /** As {@link WorkBudget#committed}. */
    void committed(double fill) {
        beforeOverflow = null;
        hasOverflowed = false;
        bytes.committed(fill);
    }

    /** One of the stream's large batches would have fitted an epoch with ease. */
    void fitsAgain(StreamId stream) {
        large.remove(stream);
    }
}
