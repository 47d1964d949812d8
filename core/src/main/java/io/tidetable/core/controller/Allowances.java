package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Allowance;
import io.tidetable.core.port.Allowance.Work;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps what epochs shuffle within the nodes' memory. An epoch that overflows is aborted. Its updates, what had fallen due
 * in it and its input are then tried apart, each under a {@link Quota} of its own, so that only the one at fault is slowed.
 *
 * <pre>
 * an overflow -> UPDATES, if there are any, until none is left -> DUE, if the job has timers or expiry -> ALL
 * </pre>
 */
final class Allowances {
    /** More than an epoch takes of its own accord. */
    private static final long USUAL_DUE_RECORDS = 1 << 18;

    /** At this part of its usual quota, epochs take one range of input, and if that overflows, its batch is split. */
    private static final int LEAST_INPUT_DIVISOR = 4096;

    private final ClusterState state;
    private final long mostBytes;
    private final Quota input;
    private final Quota batch;
    private final Quota due = new Quota(USUAL_DUE_RECORDS);
    private final Quota changes;

    /** The work of the epoch that opened last, and the first that the next may have. */
    private Work opened = Work.ALL;

    private Work next = Work.ALL;

    Allowances(ClusterState state, long mostBytes) {
        this.state = state;
        this.mostBytes = mostBytes;
        var usual = ToRunner.InputQuota.usual(mostBytes);
        input = new Quota(usual.bytes());
        batch = new Quota(usual.batchBytes());
        changes = new Quota(mostBytes / 2);
    }

    /** For the nodes' read tasks. */
    ToRunner.InputQuota inputQuota() {
        return new ToRunner.InputQuota(input.amount(), batch.amount());
    }

    /** Which of the offered ranges an epoch may admit. A batch gets an epoch to itself before it is taken to be too large for one. */
    Predicate<ToController.Range> admissible(Collection<ToController.Report> reports) {
        if (!takesOneRange()) return _ -> true;
        Optional<ToController.Range> oldest = reports.stream()
                .flatMap(report -> report.ranges().stream())
                .filter(range ->
                        range.span().from() == state.stream(range.stream()).next())
                .max(Comparator.comparingLong(ToController.Range::ageNanos));
        // The manifest chooses among rival ranges at that offset.
        return range -> oldest.filter(first -> first.stream().equals(range.stream())
                        && first.span().from() == range.span().from())
                .isPresent();
    }

    private boolean takesOneRange() {
        return input.amount() <= Math.ceilDiv(mostBytes, LEAST_INPUT_DIVISOR);
    }

    /** Whether a tick needs an epoch even if there is nothing new. Nodes refuse some updates until one with all work begins. */
    boolean needsEpoch() {
        return opened != Work.ALL;
    }

    /** Whether the next epoch does a part of the work of one that overflowed. */
    boolean catchingUp() {
        return next != Work.ALL || state.arrears().any();
    }

    /** For the epoch that is about to open. */
    Allowance open(boolean hasUpdates, boolean needsTime) {
        if (state.arrears().any() || (next == Work.UPDATES && hasUpdates)) opened = Work.UPDATES;
        else opened = next != Work.ALL && needsTime ? Work.DUE : Work.ALL;
        // Nothing may fall due ahead of an update that was acknowledged before its time.
        if (opened == Work.UPDATES) return new Allowance(opened, limit(changes.isUnbounded()), 0, changes.amount());
        boolean unbounded = due.isUnbounded() || (opened == Work.ALL && batch.isUnbounded());
        return new Allowance(opened, limit(unbounded), due.isReduced() ? due.amount() : Allowance.ANY, Allowance.ANY);
    }

    private long limit(boolean unbounded) {
        return unbounded ? Allowance.ANY : mostBytes;
    }

    void overflowed(boolean hadInput) {
        next = Work.UPDATES;
        if (opened == Work.UPDATES) changes.overflowed();
        else if (opened == Work.DUE) due.overflowed();
        else if (hadInput) (takesOneRange() ? batch : input).overflowed();
    }

    void committed(Collection<ToController.Prepared> reports) {
        long peak = reports.stream()
                .mapToLong(ToController.Prepared::peakBytes)
                .max()
                .orElse(0);
        double fill = (double) peak / (double) mostBytes;
        next = opened == Work.UPDATES ? Work.DUE : Work.ALL;
        if (opened == Work.UPDATES) changes.committed(fill);
        else due.committed(fill);
        if (opened == Work.ALL) (batch.isReduced() ? batch : input).committed(fill);
    }

    /** What goes before the commit of an epoch that has left updates behind. */
    static Optional<Decision> deferral(Collection<ToController.Prepared> reports) {
        if (reports.stream().noneMatch(ToController.Prepared::updatesLeft)) return Optional.empty();
        return Optional.of(new Decision.Defer(
                reports.stream().flatMap(report -> report.applied().stream()).toList()));
    }

    Optional<String> problem() {
        if (!state.arrears().any()) return Optional.empty();
        return Optional.of(
                "saved updates make more changes than an epoch can hold; they are being applied in pieces, and input waits");
    }
}
