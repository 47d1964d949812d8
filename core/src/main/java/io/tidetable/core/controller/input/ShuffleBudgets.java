package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.Arrears;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.ShuffleBudget.Work;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what epochs shuffle within the nodes' memory. An epoch that overflows is aborted. Its updates, what had fallen due
 * in it and its input are then tried apart, each under a {@link WorkBudget} of its own, so that only the one at fault is slowed.
 * An epoch that leaves some of its work behind is partial; see {@link Arrears}.
 *
 * <pre>
 * an overflow -> UPDATES, until none is left -> DUE, if the job has timers or expiry, until none is left -> ALL
 * ALL -> DUE, if its quota has left timers behind
 * ALL -> STORE, if a batch is too large for an epoch -> PIECE, until none is left -> UPDATES
 * </pre>
 */
final class ShuffleBudgets {
    /** What one epoch is to do. */
    record Plan(ShuffleBudget shuffleBudget, Predicate<ToController.Range> admissible, ToExecutor.Portion portion) {}

    /** More than an epoch takes of its own accord. */
    private static final long USUAL_DUE_RECORDS = 1 << 18;

    /** Timers may set themselves again for the same time. So after this many pieces the rest is spread, as any burst is. */
    private static final int MAX_DUE_PIECES = 64;

    private final ClusterState state;
    private final long mostBytes;
    private final InputBudget input;
    private final SavedWorkLimit due;
    private final SavedWorkLimit changes;
    private @Nullable Portions portions;

    /** The work of the epoch that opened last, and the first that the next may have. */
    private Work opened = Work.ALL;

    private Work next = Work.ALL;

    /** The stored batch as it will be once the open epoch has committed, if that has to do with one. */
    private @Nullable StoredBatch stored;

    /** Stored batches and all other input take turns. */
    private boolean mayStore = true;

    private int duePieces;

    /** The members that have no room for the next piece. */
    private List<String> holdingUp = List.of();

    ShuffleBudgets(ClusterState state, long mostBytes) {
        this.state = state;
        this.mostBytes = mostBytes;
        input = new InputBudget(state, mostBytes);
        due = new SavedWorkLimit(USUAL_DUE_RECORDS, mostBytes, state::partitions);
        changes = new SavedWorkLimit(mostBytes / 2, mostBytes, state::partitions);
    }

    /** For the nodes' read tasks. */
    ToExecutor.InputQuota inputQuota() {
        return input.budget();
    }

    /** Whether the last epoch to open had only a part of the work. Input and some updates wait until one with all work begins. */
    boolean heldWorkBack() {
        return opened != Work.ALL;
    }

    /** The stream whose batch the epoch that opened last stores, or applies a piece of. */
    Optional<StreamId> storedStream() {
        return Optional.ofNullable(stored).map(StoredBatch::stream);
    }

    /** Whether the next epoch does a part of the work of an earlier one. */
    boolean catchingUp() {
        return next != Work.ALL || state.arrears().any();
    }

    /** Call with the answers to each tick. A member that had no room is not taken to have some because it is late. */
    boolean waitsForRoom(Reports reports) {
        holdingUp = !state.arrears().any()
                ? List.of()
                : state.layout().owners().stream()
                        .filter(owner -> Optional.ofNullable(reports.byMember().get(owner))
                                .map(report -> report.memory().holdsUpPieces())
                                .orElse(holdingUp.contains(owner.name())))
                        .map(Peer::name)
                        .toList();
        return !holdingUp.isEmpty();
    }

    /** For the epoch that is about to open. Memory has room for what the nodes offer if it {@code takesInput}. */
    Plan open(Reports reports, boolean needsTime, boolean takesInput) {
        stored = null;
        Optional<StoredBatch> batch = state.arrears().batch();
        if (batch.isPresent()) return piece(batch.get());
        // A new controller does not know how far the run has got.
        if (state.arrears().any() && next == Work.ALL) next = Work.UPDATES;
        // Nothing may fall due ahead of an update that was acknowledged before its time.
        if (next == Work.UPDATES && reports.hasUpdates())
            return plan(
                    new ShuffleBudget(
                            Work.UPDATES,
                            changes.limitBytes(),
                            0,
                            changes.budget().amount(),
                            changes.scope()),
                    _ -> false);
        long dueRecords = due.budget().isReduced() ? due.budget().amount() : ShuffleBudget.ANY;
        if (next != Work.ALL && (needsTime || state.arrears().any()))
            return plan(
                    new ShuffleBudget(Work.DUE, due.limitBytes(), dueRecords, ShuffleBudget.ANY, due.scope()),
                    _ -> false);
        Predicate<ToController.Range> hasRoom = takesInput ? _ -> true : pastTheLimit(reports);
        List<ToController.Range> offers = reports.byMember().values().stream()
                .flatMap(report -> report.input().ranges().stream())
                .filter(hasRoom)
                .toList();
        Optional<ToController.Range> toStore = mayStore ? input.toStore(offers) : Optional.empty();
        if (toStore.isPresent()) return store(toStore.get());
        mayStore = true;
        return plan(
                new ShuffleBudget(
                        Work.ALL, mostBytes, due.budget().cannotBeParted() ? 0 : dueRecords, ShuffleBudget.ANY),
                hasRoom.and(input.admissible(offers)));
    }

    /** Dead letters may be what has filled a node, so they can be sent again for as long as it takes updates. */
    private Predicate<ToController.Range> pastTheLimit(Reports reports) {
        if (reports.byMember().values().stream()
                .anyMatch(report -> report.memory().outOfRoom())) return _ -> false;
        return range -> range.stream().freesMemory(state.job().catalog());
    }

    private Plan store(ToController.Range range) {
        stored = new StoredBatch(range.stream(), range.span().from(), range.events(), range.kind());
        return plan(new ShuffleBudget(Work.STORE, mostBytes, 0, ShuffleBudget.ANY), range::equals);
    }

    private Plan piece(StoredBatch batch) {
        if (portions == null) portions = new Portions(batch, mostBytes);
        ToExecutor.Portion portion = portions.next(batch);
        stored = batch.after(portion.events());
        opened = Work.PIECE;
        return new Plan(new ShuffleBudget(opened, portions.limitBytes(), 0, ShuffleBudget.ANY), _ -> false, portion);
    }

    private Plan plan(ShuffleBudget shuffleBudget, Predicate<ToController.Range> admissible) {
        opened = shuffleBudget.work();
        return new Plan(shuffleBudget, admissible, ToExecutor.Portion.NONE);
    }

    void overflowed(List<ToController.Range> admitted) {
        next = Work.UPDATES;
        if (opened == Work.UPDATES || opened == Work.DUE) input.wasNotAtFault();
        switch (opened) {
            case STORE -> {}
            case PIECE -> Objects.requireNonNull(portions).overflowed();
            case UPDATES -> changes.overflowed();
            case DUE -> due.overflowed();
            case ALL -> input.overflowed(admitted);
        }
    }

    /** What goes before the commit of the open epoch, if that is a partial one. */
    List<Decision> deferral(Collection<ToController.Prepared> reports) {
        boolean dueLeft = duePieces < MAX_DUE_PIECES && reports.stream().anyMatch(ToController.Prepared::dueLeft);
        if (stored == null && !dueLeft && !updatesLeft(reports)) return List.of();
        List<Decision> decisions = new ArrayList<>();
        decisions.add(new Decision.Defer(
                reports.stream().flatMap(report -> report.applied().stream()).toList()));
        if (stored != null) decisions.add(new Decision.Stored(stored));
        return decisions;
    }

    private static boolean updatesLeft(Collection<ToController.Prepared> reports) {
        return reports.stream().anyMatch(ToController.Prepared::updatesLeft);
    }

    void committed(Collection<ToController.Prepared> reports) {
        long peak = reports.stream()
                .mapToLong(ToController.Prepared::peakBytes)
                .max()
                .orElse(0);
        double fill = (double) peak / (double) mostBytes;
        switch (opened) {
            case STORE -> mayStore = false;
            case PIECE -> pieceCommitted(peak);
            case UPDATES -> changes.committed(fill);
            case DUE -> due.committed(fill);
            case ALL -> grow(fill);
        }
        if (updatesLeft(reports)) input.wasNotAtFault();
        if (stored != null || updatesLeft(reports)) next = Work.UPDATES;
        else next = opened == Work.UPDATES || state.arrears().any() || due.isNarrowed() ? Work.DUE : Work.ALL;
        duePieces = opened == Work.DUE && state.arrears().any() ? duePieces + 1 : 0;
    }

    private void pieceCommitted(long peakBytes) {
        Objects.requireNonNull(portions).committed(peakBytes);
        if (Objects.requireNonNull(stored).left() > 0) return;
        if (portions.wereSmall()) input.fitsAgain(stored.stream());
        portions = null;
    }

    /** A tick has needed no epoch. */
    void idled() {
        next = Work.ALL;
        grow(0);
    }

    private void grow(double fill) {
        input.committed(fill);
        due.caughtUp(fill);
        changes.caughtUp(fill);
    }

    Optional<String> problem() {
        if (!state.arrears().any()) return Optional.empty();
        String work = state.arrears()
                .batch()
                .map(batch -> "a batch of stream '" + batch.stream().name() + "' makes")
                .orElse("saved updates or timers make");
        String progress = holdingUp.isEmpty()
                ? "that is being applied in pieces, and input waits"
                : "the rest of that and all input wait for memory on " + holdingUp
                        + ". Add nodes, raise memory-limit, or deploy a job that makes less";
        return Optional.of(work + " more than an epoch can hold; " + progress);
    }
}
