package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Allowance;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.TimeNews;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.CommittedEpoch;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.StreamId;
import io.tidetable.wire.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which input each epoch takes. A tick tells the members how much of each stream to offer, and which streams are
 * pushed back on. Their answers give the {@link Manifest}. Time limits it through the {@link EpochSizer}, memory through the
 * {@link Allowances}, and event time through the {@link Alignment}.
 */
final class InputAdmission {
    private final ClusterState state;
    private final EpochSizer sizer;
    private final Allowances allowances;
    private final Alignment alignment = new Alignment();
    private final SourceClocks clocks;
    private Manifest manifest;
    private BehindStreams behind = BehindStreams.of(List.of(), Optional.empty());
    private List<EpochRun.StreamHash> finished = List.of();
    private List<String> full = List.of();
    private boolean admitsInput;

    /**
     * What the answers to one tick let an epoch do.
     *
     * @param onlyInput whether the epoch would have no work apart from the manifest's input
     */
    record Admitted(Allowances.Plan plan, boolean onlyInput) {}

    InputAdmission(LeaderContext context) {
        state = context.state();
        sizer = new EpochSizer(context.tuning().rangeBytes(), context.tuning().commitsPerInterval(), hadNoInput());
        allowances = new Allowances(state, context.tuning().shuffleBytes());
        clocks = new SourceClocks(state);
        manifest = Manifest.of(Map.of(), state, false);
    }

    /** A new cluster has committed an empty epoch, and its first producers must not meet the small shares that follow an outage. */
    private boolean hadNoInput() {
        return state.streams().isEmpty();
    }

    ToRunner.Tick tick(long number, long nowNanos) {
        return new ToRunner.Tick(
                number,
                state.version(),
                nowNanos,
                sizer.shares(),
                allowances.inputQuota(),
                alignment.pushedBack(),
                alignment.only(),
                clocks.all(),
                full);
    }

    /** Call with the answers to each tick. Returns whether memory keeps the next piece of work, and so any epoch, from running. */
    boolean waitsForRoom(Reports reports) {
        full = reports.full();
        admitsInput = false;
        return allowances.waitsForRoom(reports);
    }

    /** Call with the answers to each tick that does not {@linkplain #waitsForRoom wait for room}. */
    Admitted admit(Reports reports) {
        boolean hasRoom = alignment.takesInput(reports.byMember().values());
        boolean needsEpoch = allowances.heldWorkBack() || state.purges().awaitsRequestIds();
        Catalog catalog = state.job().catalog();
        boolean needsTime = catalog.hasTimers() || catalog.rowsMayExpire();
        Allowances.Plan plan = allowances.open(reports, needsTime, hasRoom);
        admitsInput = hasRoom && plan.allowance().work() == Allowance.Work.ALL;
        manifest = Manifest.admitting(reports.byMember(), state, plan.admissible());
        behind = BehindStreams.of(
                reports.byMember().values(),
                allowances.storedStream().filter(stream -> catalog.hasEventTime(stream.source())));
        finished = behind.finished(reports.byMember().values(), manifest);
        // A late member may hold updates. Expiry and timers need batch time to pass, and accepted state a new epoch.
        // Only an epoch frees the memory of rows that were deleted.
        boolean onlyInput = admitsInput
                && !needsEpoch
                && reports.fromAll()
                && !reports.hasUpdates()
                && state.acceptedEpoch() <= state.committed()
                && !needsTime;
        return new Admitted(plan, onlyInput);
    }

    ToRunner.Open open(CommittedEpoch epoch, Allowances.Plan plan, EpochTime time) {
        var news = new TimeNews(
                behind.holds(), finished, time.followsUnmeasuredStop(), time.timersMillis(epoch.timeMillis()));
        return new ToRunner.Open(state.version(), epoch, manifest.attempts(), news, plan.allowance(), plan.portion());
    }

    /** That of the last tick that was answered. */
    Manifest manifest() {
        return manifest;
    }

    /** A tick has needed no epoch. */
    void idled() {
        alignment.clear();
        clocks.idled();
        allowances.idled();
    }

    void overflowed() {
        allowances.overflowed(manifest.ranges());
    }

    /** What goes before the commit of the open epoch, if that is a partial one. */
    List<Decision> deferral(Collection<ToController.Prepared> reports) {
        return allowances.deferral(reports);
    }

    void committed(Collection<ToController.Prepared> reports) {
        allowances.committed(reports);
        alignment.committed(reports);
        clocks.committed(reports, manifest.consumed());
    }

    /** Call when a tick or an epoch has ended, if its length says something of its size. */
    void took(long nanos, Reports reports) {
        if (!admitsInput) return;
        sizer.ended(
                reports.demands(),
                reports.hasUpdates(),
                nanos,
                state.intervalNanos(),
                state.layout().owners().size());
    }

    void interrupted() {
        if (!hadNoInput()) sizer.interrupted();
    }

    /** Whether the last epoch to open had only a part of the work. */
    boolean heldWorkBack() {
        return allowances.heldWorkBack();
    }

    /** Whether the next epoch does a part of the work of an earlier one. */
    boolean catchingUp() {
        return allowances.catchingUp();
    }

    /** The members that were at their memory limit at the last tick. */
    List<String> full() {
        return full;
    }

    /** The streams that had a backlog, and gave the last epoch nothing. */
    List<StreamId> missing() {
        return behind.missingFrom(manifest);
    }

    Optional<String> lateEvents() {
        return clocks.problem();
    }

    boolean pushesBack(StreamId stream) {
        return alignment.pushesBack(stream);
    }

    Optional<String> problem() {
        return allowances.problem();
    }
}
