package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.Manifest;
import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.ShuffleBudget.Work;
import io.tidetable.wire.Catalog;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each epoch's {@link ShuffleBudget}. An ordinary epoch that overflows is aborted, and its work is then tried apart, so that
 * only the part at fault is slowed. What cannot be parted is {@link LargeWork}.
 *
 * <pre>
 * ALL -> SAVED, after an overflow -> (SAVED for each round that has due work, if that overflows too) -> ALL, with less input if the input was at fault
 * SAVED -> ALL without due work, if a node has no room -> SAVED, after a pause
 * ALL -> LARGE_BATCH, if one is offered -> ALL, whether that commits or not
 * </pre>
 */
final class ShuffleBudgets {
    /** What one epoch is to do. */
    record Plan(ShuffleBudget shuffleBudget, Predicate<ToController.Range> admissible) {}

    /** Rivals may offer different batches for the same offsets. A span's checksum tells them apart. */
    private record BatchName(StreamId stream, Span span) {}

    private record Offered(LargeWork work, long lastNanos) {}

    /** @param committed the newest committed epoch when the work was postponed */
    private record Postponed(LargeWork work, int lastDueRound, long committed) {}

    /** A batch that nobody has offered for so long has lost its sender, or has been refused. */
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final ClusterState state;
    private final long memoryBytes;
    private final InputBudget input;
    private final Map<BatchName, Offered> batches = new LinkedHashMap<>();

    /** What must commit before any more input does. */
    private @Nullable LargeWork first;

    /** Due work of one round feeds that of the next, so each round's is tried once the earlier rounds' has committed. */
    private int lastDueRound;

    /** Saved work that has found no room. What has fallen due may be at fault, and can wait, so other epochs run without it meanwhile. */
    private @Nullable Postponed postponed;

    private int job;

    /** That of the epoch which opened last, unless that is an ordinary one. */
    private @Nullable LargeWork opened;

    /** Large batches and all other input take turns. */
    private boolean batchsTurn = true;

    /** Whether live input was not routed in time for the epoch after a large one. The next large batch may have filled its node's room. */
    private boolean missedTurn;
    /** Whether the last epoch to open left all due work, until a feed is whole or there is room. Input must then not wait for the due work. */
    private boolean leftDueWork;

    ShuffleBudgets(ClusterState state, long memoryBytes) {
        this.state = state;
        this.memoryBytes = memoryBytes;
        input = new InputBudget(state, memoryBytes);
    }

    /** For the nodes' read tasks. */
    ToExecutor.InputQuota inputQuota() {
        return input.budget();
    }

    /** Whether the last epoch to open kept some input waiting. */
    boolean heldWorkBack() {
        return opened != null;
    }

    /** Call before each {@link #open}. If so, no epoch may open. */
    boolean waitsForRoom(long nowNanos) {
        // What was too much for one job says nothing of the next.
        if (job != state.job().number()) {
            job = state.job().number();
            first = null;
            postponed = null;
            batches.clear();
        }
        if (first == null) resumeDueWork(nowNanos);
        return first != null && first.isPausing(nowNanos);
    }

    /** Another epoch commits between two tries, however long each takes. */
    private void resumeDueWork(long nowNanos) {
        if (postponed == null || postponed.committed == state.committed() || postponed.work.isPausing(nowNanos)) return;
        first = postponed.work;
        lastDueRound = postponed.lastDueRound;
        postponed = null;
    }

    /**
     * @param takes the offered ranges that the cluster has room for
     * @param holdsDueWork whether what has fallen due must wait for a feed, or for checkpoints
     */
    Plan open(Reports reports, Predicate<ToController.Range> takes, boolean holdsDueWork, long nowNanos) {
        Plan plan = choose(reports, takes, nowNanos);
        leftDueWork = postponed != null || holdsDueWork;
        return leftDueWork ? new Plan(plan.shuffleBudget.withoutDueWork(), plan.admissible) : plan;
    }

    private Plan choose(Reports reports, Predicate<ToController.Range> takes, long nowNanos) {
        Optional<StoredBatch> released = state.arrears().batch();
        if (released.isPresent() && first == null) {
            first = new LargeWork(
                    Work.RELEASED_BATCH,
                    nameOf(released.get().stream()),
                    released.get().left());
            lastDueRound = ShuffleBudget.NO_ROUND;
        }
        missedTurn =
                opened != null && reports.demands().stream().anyMatch(demand -> !demand.bulk() && demand.bytes() == 0);
        opened = first;
        if (opened != null) return new Plan(opened.budget(lastDueRound), _ -> false);

        List<ToController.Range> offers = reports.byMember().values().stream()
                .flatMap(report -> report.input().ranges().stream())
                .filter(takes)
                .toList();
        Optional<ToController.Range> large = nextLargeBatch(offers, nowNanos);
        if (large.isEmpty() || !batchsTurn) return new Plan(ShuffleBudget.USUAL, takes.and(input.admissible(offers)));
        batchsTurn = false;
        opened = noteOffer(large.get(), nowNanos);
        return new Plan(opened.budget(ShuffleBudget.ALL_ROUNDS), large.get()::equals);
    }

    /** Notes the large batches that are offered, and returns the oldest that is not pausing. */
    private Optional<ToController.Range> nextLargeBatch(List<ToController.Range> offers, long nowNanos) {
        Optional<ToController.Range> oldest = offers.stream()
                .filter(range -> range.large() && Manifest.admitsAlone(range, state))
                .filter(range -> !noteOffer(range, nowNanos).isPausing(nowNanos))
                .max(Comparator.comparingLong(ToController.Range::ageNanos));
        batches.values().removeIf(batch -> nowNanos - batch.lastNanos > FORGET_NANOS);
        return oldest;
    }

    private LargeWork noteOffer(ToController.Range range, long nowNanos) {
        var fresh = new Offered(new LargeWork(Work.LARGE_BATCH, nameOf(range.stream()), range.events()), nowNanos);
        return Objects.requireNonNull(batches.merge(
                        new BatchName(range.stream(), range.span()),
                        fresh,
                        (known, _) -> new Offered(known.work, nowNanos)))
                .work;
    }

    private boolean continues(StreamId stream, Span span) {
        return span.from() == state.stream(stream).next();
    }

    private static String nameOf(StreamId stream) {
        return "a batch of stream '" + stream.name() + "'";
    }

    /** @param lack what a node had no room in, or empty if a round was over the epoch's limit */
    void overflowed(List<ToController.Range> admitted, String lack, long nowNanos) {
        if (opened == null) {
            input.overflowed(admitted);
            trySavedWork(ShuffleBudget.ALL_ROUNDS);
            return;
        }
        if (opened.kind == Work.SAVED) input.wasNotAtFault();
        if (!lack.isEmpty()) foundNoRoom(opened, lack, nowNanos);
        else if (opened.kind == Work.SAVED
                && lastDueRound == ShuffleBudget.ALL_ROUNDS
                && hasWorkInLaterRounds(state.job().catalog())) trySavedWork(0);
        else opened.overflowed();
    }

    private static boolean hasWorkInLaterRounds(Catalog catalog) {
        return catalog.hasTimers() || !catalog.derivations().fills().isEmpty();
    }

    private void foundNoRoom(LargeWork work, String lack, long nowNanos) {
        Catalog catalog = state.job().catalog();
        if (work.kind == Work.SAVED && (leftDueWork || !catalog.hasOwnWork())) {
            work.blocksAllCommits(lack, nowNanos);
            return;
        }
        work.foundNoRoom(lack, nowNanos);
        if (work.kind != Work.SAVED) return;
        postponed = new Postponed(work, lastDueRound, state.committed());
        first = null;
    }

    private void trySavedWork(int throughRound) {
        first = new LargeWork(Work.SAVED, "saved updates and due timers", 0);
        lastDueRound = throughRound;
    }

    /** The same work comes next. After a commit in between, new updates could make it give way again. */
    void gaveWay() {
        batchsTurn = opened != null;
    }

    /** A trial has run to its end. */
    void tried(Collection<ToController.Prepared> reports) {
        Objects.requireNonNull(opened)
                .tried(
                        peakBytes(reports),
                        reports.stream()
                                .flatMap(report -> report.shuffled().origins().stream())
                                .mapToLong(Long::longValue));
    }

    void committed(Collection<ToController.Prepared> reports, List<ToController.Range> admitted) {
        Work kind = opened == null ? Work.ALL : opened.kind;
        long peak = peakBytes(reports);
        first = null;
        batchsTurn = kind == Work.ALL && !missedTurn;
        batches.keySet().removeIf(batch -> !continues(batch.stream, batch.span));
        switch (kind) {
            case ALL -> input.committed((double) peak / (double) memoryBytes);
            case SAVED -> {
                if (!leftDueWork
                        && reports.stream().anyMatch(report -> report.shuffled().dueLeft()))
                    trySavedWork(lastDueRound + 1);
            }
            case LARGE_BATCH -> {
                if (peak < memoryBytes / 2) admitted.forEach(range -> input.fitsAgain(range.stream()));
            }
            case RELEASED_BATCH -> {}
        }
    }

    private static long peakBytes(Collection<ToController.Prepared> reports) {
        return reports.stream()
                .mapToLong(report -> report.shuffled().peakBytes())
                .max()
                .orElse(0);
    }

    /** A tick has needed no epoch. */
    void idled() {
        batchsTurn = true;
        input.committed(0);
    }

    Optional<String> problem() {
        return Stream.concat(Stream.ofNullable(first), batches.values().stream().map(Offered::work))
                .flatMap(work -> work.problem().stream())
                .findFirst()
                .or(() -> Optional.ofNullable(postponed).map(due -> due.work.waitOf("expiries and due timers")));
    }
}
