package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.context.Manifest;
import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.controller.time.EpochTime;
import io.tidetable.core.controller.time.SourceWatermarks;
import io.tidetable.core.message.Backpressure;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.TimeNews;
import io.tidetable.wire.Catalog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Decides which input each epoch takes. A tick tells the members how much of each stream to offer, and which streams are
 * pushed back on. Their answers give the {@link Manifest}. Time limits it through the {@link EpochSizer}, memory through the
 * {@link ShuffleBudgets}, and event time through the {@link Alignment}.
 */
public final class InputAdmission {
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ClusterState state;
    private final EpochSizer sizer;
    private final ShuffleBudgets shuffleBudgets;
    private final Alignment alignment = new Alignment();
    private final SourceWatermarks clocks;
    private final LaggingCopies copies;
    private Manifest manifest;
    private BehindStreams behind = new BehindStreams(new TreeSet<>());
    private List<EpochRun.StreamHash> finished = List.of();
    private List<String> full = List.of();
    private List<String> checkpointsBehind = List.of();
    private Backpressure backpressure = Backpressure.NONE;

    /** The last that stopped events, until they have flowed for a while. Under overload they stop and go with each checkpoint. */
    private Backpressure recentBackpressure = Backpressure.NONE;

    private long stoppedNanos;
    private boolean admitsInput;

    /**
     * What the answers to one tick let an epoch do.
     *
     * @param onlyInput whether the epoch would have no work apart from the manifest's input
     */
    public record Admitted(ShuffleBudgets.Plan plan, boolean onlyInput) {
        public boolean isTrial() {
            return plan.shuffleBudget().origins().trial();
        }
    }

    public InputAdmission(LeaderContext context) {
        state = context.state();
        sizer = new EpochSizer(context.tuning().rangeBytes(), hadNoInput());
        shuffleBudgets = new ShuffleBudgets(state, context.tuning().shuffleBytes());
        clocks = new SourceWatermarks(state);
        copies = new LaggingCopies(context);
        manifest = Manifest.of(Map.of(), state, false);
    }

    /** A new cluster has committed an empty epoch, and its first producers must not meet the small shares that follow an outage. */
    private boolean hadNoInput() {
        return state.streams().isEmpty();
    }

    public ToExecutor.Tick tick(long number, Backpressure latest, long nowNanos) {
        backpressure = latest;
        if (latest.stopsEvents()) stoppedNanos = nowNanos;
        if (latest.stopsEvents() || nowNanos - stoppedNanos > RECENT_NANOS) recentBackpressure = latest;
        copies.ticked(nowNanos);
        List<Integer> laggingCopies = copies.awaited();
        alignment.follow(FeedGate.of(state, laggingCopies), state.job().catalog());
        return new ToExecutor.Tick(
                number,
                state.version(),
                nowNanos,
                sizer.quotas(),
                shuffleBudgets.inputQuota(),
                alignment.pushedBack(),
                alignment.only(),
                clocks.all(),
                full,
                checkpointsBehind,
                backpressure,
                laggingCopies);
    }

    /** Call with the answers to each tick. Returns whether a lack of room keeps the saved work, and so any epoch, from running. */
    public boolean waitsForRoom(Reports reports, long nowNanos) {
        copies.read(reports);
        full = reports.full();
        checkpointsBehind = reports.checkpointsBehind();
        admitsInput = false;
        return shuffleBudgets.waitsForRoom(nowNanos);
    }

    /** Call with the answers to each tick that does not {@linkplain #waitsForRoom wait for room}. */
    public Admitted admit(Reports reports, long nowNanos) {
        boolean hasRoom = alignment.takesInput(reports.byMember().values()) && !backpressure.stopsEvents();
        boolean needsEpoch = shuffleBudgets.heldWorkBack()
                || state.arrears().any()
                || !unfinishedTables().isEmpty()
                || !state.recent(1).getFirst().unfinishedTables().isEmpty()
                || state.purges().awaitsRequestIds();
        Catalog catalog = state.job().catalog();
        boolean needsTime = catalog.hasOwnWork();
        FeedGate gate = FeedGate.of(state, copies.awaited());
        Predicate<ToController.Range> takes = range -> !FeedGate.isOutdated(range.stream(), range.state(), state)
                && (gate.passesRecords(range.stream())
                        || (range.events() == 0 && (!range.stream().isFeed() || gate.passes(range.stream()))));
        ShuffleBudgets.Plan plan = shuffleBudgets.open(
                reports,
                hasRoom ? takes : takes.and(pastTheLimit(reports)),
                gate.holdsOwnWork(alignment.hasRoomForSlowest()),
                nowNanos);
        admitsInput = hasRoom && plan.shuffleBudget().work() == ShuffleBudget.Work.ALL;
        manifest = Manifest.admitting(reports.byMember(), state, plan.admissible());
        behind = BehindStreams.of(reports.byMember().values(), catalog);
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

    /** Dead letters may be what has filled a node, so they can be sent again for as long as it takes updates. */
    private Predicate<ToController.Range> pastTheLimit(Reports reports) {
        Predicate<ToController.Range> deletes = range -> FeedGate.onlyDeletes(range.stream(), range.state());
        if (reports.byMember().values().stream()
                .anyMatch(report -> report.memory().outOfRoom())) return deletes;
        return deletes.or(range ->
                range.stream().freesMemory(state.job().catalog()) || FeedGate.shrinksCopy(range.stream(), state));
    }

    public ToExecutor.Open open(
            long tick, CommittedEpoch epoch, ShuffleBudgets.Plan plan, EpochTime time, List<Integer> closing) {
        var news = new TimeNews(
                behind.holds(), finished, time.followsUnmeasuredStop(), time.timersMillis(epoch.timeMillis()));
        return new ToExecutor.Open(
                tick, state.version(), epoch, manifest.attempts(), news, plan.shuffleBudget(), closing);
    }

    /** P6: the tables that the open epoch leaves unfinished for lack of input from other jobs. */
    public List<Integer> unfinishedTables() {
        return copies.unfinishedTables();
    }

    /** That of the last tick that was answered. */
    public Manifest manifest() {
        return manifest;
    }

    /** A tick has needed no epoch. */
    public void idled() {
        alignment.clear();
        clocks.idled();
        shuffleBudgets.idled();
    }

    public void overflowed(String lack, long nowNanos) {
        shuffleBudgets.overflowed(manifest.ranges(), lack, nowNanos);
    }

    public void gaveWay() {
        shuffleBudgets.gaveWay();
    }

    /** A trial has run to its end. */
    public void tried(Collection<ToController.Prepared> reports) {
        shuffleBudgets.tried(reports);
    }

    public void committed(Collection<ToController.Prepared> reports) {
        shuffleBudgets.committed(reports, manifest.ranges());
        alignment.committed(reports);
        clocks.committed(reports, manifest.consumed());
    }

    /** Call when a tick or an epoch has ended, if its length says something of its size. */
    public void took(long nanos, long batchNanos, Reports reports) {
        if (!admitsInput) return;
        sizer.ended(
                reports.demands(),
                reports.hasUpdates(),
                nanos,
                state.intervalNanos(),
                batchNanos,
                state.layout().owners().size());
    }

    public void interrupted() {
        if (!hadNoInput()) sizer.interrupted();
    }

    /** Whether the last epoch to open kept some input waiting. */
    public boolean heldWorkBack() {
        return shuffleBudgets.heldWorkBack();
    }

    /** The members that were at their memory limit at the last tick. */
    public List<String> full() {
        return full;
    }

    /** The streams that had a backlog, and gave the last epoch nothing. */
    public List<StreamId> missing() {
        return behind.missingFrom(manifest);
    }

    /** Why events have lately waited for checkpoints or for disk space. */
    public Optional<String> backpressure() {
        return Optional.of(recentBackpressure).filter(Backpressure::stopsEvents).map(Backpressure::reason);
    }

    public Optional<String> lateEvents() {
        return clocks.problem();
    }

    public boolean pushesBack(StreamId stream) {
        return alignment.pushesBack(stream);
    }

    public Optional<String> problem() {
        return shuffleBudgets.problem();
    }
}
