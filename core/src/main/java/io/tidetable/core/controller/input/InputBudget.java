package io.tidetable.core.controller.input;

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
 * How much input an epoch takes. After each overflow it takes less, until it fits or one batch is left. That batch is then
 * stored, and so are its stream's next ones, until one of them turns out to be small.
 */
final class InputBudget {
    /** At this part of the usual quota, epochs take one range each. */
    private static final int ONE_RANGE_DIVISOR = 4096;

    /** Every tick names them. One that is forgotten is found again by another overflow. */
    private static final int MAX_STORING_STREAMS = 16;

    private final ClusterState state;
    private final long mostBytes;
    private final SequencedSet<StreamId> storing = new LinkedHashSet<>();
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
        return new ToExecutor.InputQuota(bytes.amount(), List.copyOf(storing));
    }

    /** Which of the offered ranges an ordinary epoch may admit. */
    Predicate<ToController.Range> admissible(List<ToController.Range> offers) {
        if (bytes.amount() > Math.ceilDiv(mostBytes, ONE_RANGE_DIVISOR)) return range -> !range.stores();
        Optional<ToController.Range> oldest = oldest(offers, false);
        return range -> oldest.filter(range::equals).isPresent();
    }

    /** The batch that has waited longest to be stored. */
    Optional<ToController.Range> toStore(List<ToController.Range> offers) {
        return oldest(offers, true);
    }

    private Optional<ToController.Range> oldest(List<ToController.Range> offers, boolean stores) {
        return offers.stream()
                .filter(range -> range.stores() == stores
                        && range.span().from() == state.stream(range.stream()).next())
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
        storing.addLast(admitted.getFirst().stream());
        if (storing.size() > MAX_STORING_STREAMS) storing.removeFirst();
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

    /** One of the stream's stored batches would have fitted an epoch with ease. */
    void fitsAgain(StreamId stream) {
        storing.remove(stream);
    }
}
