package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Allowance;
import io.tidetable.core.port.OutputDeadline;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.CommittedEpoch;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Layout;
import io.tidetable.core.state.Proposal;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Drives epochs, one at a time.
 *
 * <pre>
 * waiting -> gathering reports -> open -> committing -> waiting
 *            gathering reports -> waiting, if there is nothing to do, or no room for the next piece
 * open -> overflowed, when a round is too large or updates must go first, which the next decision aborts
 * gathering, open or overflowed -> waiting, when a decision raises the generation
 * </pre>
 *
 * An epoch may open as soon as every partition has its trio, and so runs while new terms start their segments. It commits
 * only once they are all active (R8).
 */
final class Barrier {
    private enum Phase {
        WAITING,
        GATHERING,
        OPEN,
        OVERFLOWED,
        COMMITTING
    }

    /** A tick that is late by less than a beat over this number does not shift the ticks after it. */
    private static final int LATE_TICK_DIVISOR = 5;

    private final LeaderContext context;
    private final ClusterState state;
    private final Freshness freshness;
    private final Leases leases;
    private final TaskTimes tasks;
    private final PartitionCosts costs;
    private final Runnable wake;
    private final EpochSizer sizer;
    private final Allowances allowances;
    private final BatchClock clock;
    private final Reports reports;
    private final Alignment alignment = new Alignment();
    private final Map<Peer, ToController.Prepared> prepared = new LinkedHashMap<>();
    private Phase phase = Phase.WAITING;
    private Manifest manifest;
    private CommittedEpoch epoch = new CommittedEpoch(0, 0);
    private List<String> full = List.of();
    private List<String> timerNotes = List.of();
    private BehindStreams behind = BehindStreams.of(List.of());

    /** As of the last commit. Null until this controller has made one. */
    private @Nullable List<OutputDeadline> outputDeadlines;

    private boolean admitsInput;
    private boolean quiet;
    private boolean justEnded;

    /** Whether the epoch opened before all segments were active. Its length then says nothing of its size. */
    private boolean early;

    /** Whether batch time may have passed since the last commit in which no output could be read. */
    private boolean resumes = true;

    /** Whether an epoch has been given up since the last commit, for the sake of the updates that it left behind. */
    private boolean timeWentBack;

    private long tick;
    private long dueNanos;
    private long tickNanos;

    /** When the beat of the last tick ends, and that of the last epoch by which request ids aged. */
    private long beatEndNanos;

    private long countedEndNanos;
    private long openNanos;
    private long preparedNanos;

    Barrier(
            LeaderContext context,
            Freshness freshness,
            Leases leases,
            TaskTimes tasks,
            PartitionCosts costs,
            Runnable wake) {
        this.context = context;
        this.state = context.state();
        this.freshness = freshness;
        this.leases = leases;
        this.tasks = tasks;
        this.costs = costs;
        this.wake = wake;
        reports = new Reports(context, wake);
        sizer = new EpochSizer(context.tuning().rangeBytes(), context.tuning().commitsPerInterval(), hadNoInput());
        allowances = new Allowances(state, context.tuning().shuffleBytes());
        clock = new BatchClock(committedMillis(), context.now());
        manifest = Manifest.of(Map.of(), state, false);
        tick = context.ports().host().randomLong();
        dueNanos = context.now();
        countedEndNanos = dueNanos;
    }

    /** Call only while no proposal is in flight, so that an epoch opens on the state that it will commit to. */
    void advance() {
        long now = context.now();
        if (phase == Phase.WAITING && now >= dueNanos && state.layout().staffed()) {
            gather(now);
        } else if (phase == Phase.GATHERING && reports.suffice(now)) {
            open(now);
        }
    }

    private void gather(long now) {
        phase = Phase.GATHERING;
        justEnded = false;
        tickNanos = now;
        // Keeps the beat, but does not make up for missed ticks.
        long beatNanos = beatNanos();
        dueNanos = (now - dueNanos < beatNanos / LATE_TICK_DIVISOR ? dueNanos : now) + beatNanos;
        beatEndNanos = dueNanos;
        reports.ticked(now);
        early = false;
        tasks.ticked();
        freshness.ticked(now);
        var message = new ToRunner.Tick(
                ++tick,
                state.version(),
                now,
                sizer.shares(),
                allowances.inputQuota(),
                alignment.pushedBack(),
                alignment.only());
        state.participants().forEach(member -> context.send(member.peer(), message));
        context.after(dueNanos - now, wake);
    }

    void reported(Peer from, ToController.Report report) {
        if (phase != Phase.GATHERING || report.tick() != tick) return;
        if (report.lagNanos() != ToController.Lag.FOLLOWS) freshness.lagged(from, report.lagNanos());
        tasks.reported(from, report, context.now() - tickNanos);
        reports.add(from, report);
    }

    void lagged(Peer from, ToController.Lag lag) {
        if (lag.tick() == tick && freshness.lagged(from, lag.nanos())) leases.renewAll();
    }

    private void open(long now) {
        if (allowances.catchingUp()) {
            clock.standStill();
        } else if (reports.fromMajority()) {
            readClocks();
        } else if (state.committed() == 0
                || !clock.hasBeenRead()
                || beginningRestore().isPresent()) {
            // Many have joined since the tick. The epoch would be dated 1970, or before a stop whose length its commit
            // would hide.
            phase = Phase.WAITING;
            return;
        }
        reports.close();
        full = reports.full();
        if (allowances.waitsForRoom(reports)) {
            quiet = true;
            admitsInput = false;
            finish();
            return;
        }
        boolean hasRoom = alignment.takesInput(reports.byMember().values());
        boolean needsEpoch = allowances.heldWorkBack();
        Catalog catalog = state.job().catalog();
        boolean needsTime =
                catalog.hasTimers() || catalog.tables().stream().anyMatch(table -> table.expiryMillis() != 0);
        Allowances.Plan plan = allowances.open(reports, needsTime, hasRoom);
        admitsInput = hasRoom && plan.allowance().work() == Allowance.Work.ALL;
        manifest = Manifest.admitting(reports.byMember(), state, plan.admissible());
        // A late member may hold updates. Expiry and timers need batch time to pass, and accepted state a new epoch.
        // Only an epoch frees the memory of rows that were deleted.
        boolean onlyInput = admitsInput
                && !needsEpoch
                && reports.fromAll()
                && !reports.hasUpdates()
                && state.acceptedEpoch() <= state.committed()
                && !needsTime;
        // The first epoch runs in cold code, and is late. Run now, it delays the start and not the first write.
        quiet = onlyInput && manifest.attempts().isEmpty() && epoch.epoch() > 0;
        if (quiet) {
            context.tally().hotKeys = List.of();
            timerNotes = List.of();
            alignment.clear();
            allowances.idled();
            finish();
            return;
        }
        // Bulk input is no lag, so an epoch with nothing else need not commit for reads to be fresh.
        if (onlyInput && reports.demands().stream().allMatch(ToController.Demand::bulk)) {
            freshness.holds(reports.byMember(), manifest);
            leases.renewAll();
        }
        phase = Phase.OPEN;
        openNanos = now;
        early = !state.layout().settled();
        prepared.clear();

        long step = state.arrears().any() || timeWentBack ? 0 : 1;
        long earliestMillis = beginningRestore().isPresent() ? 0 : committedMillis() + step;
        epoch = new CommittedEpoch(state.nextEpoch(), Math.max(earliestMillis, clock.millis()));
        behind = BehindStreams.of(reports.byMember().values());
        var message = ToRunner.Opening.of(
                new ToRunner.Open(
                        state.version(), epoch, manifest.attempts(), behind.holds(), plan.allowance(), plan.portion()),
                state.layout().owners());
        state.layout().owners().forEach(owner -> context.send(owner, message));
        leases.renewOwed();
    }

    private void readClocks() {
        resumes |= clock.mayLeap();
        if (!clock.hasBeenRead() && state.timeStoodStill()) clock.standStill();
        clock.measured(
                committedMillis() + TimeUnit.NANOSECONDS.toMillis(reports.sinceCommitNanos()), reports.sawItAll());
        clock.follow(reports.wallMillis(), tickNanos, state.job().catalog());
        beginningRestore().ifPresent(restore -> clock.goOnFrom(restore, reports.wallMillis()));
    }

    /** Until its first epoch has committed, if its backup says what the batch time was. */
    private Optional<Restoring> beginningRestore() {
        return state.job().firstEpoch() > state.committed()
                ? state.job().spec().restoring().filter(restore -> restore.batchMillis() > 0)
                : Optional.empty();
    }

    /** A new cluster has committed an empty epoch, and its first producers must not meet the small shares that follow an outage. */
    private boolean hadNoInput() {
        return state.streams().isEmpty();
    }

    private long committedMillis() {
        return state.recent(1).getFirst().timeMillis();
    }

    /** When the newest committed record of the output with that table number is dropped, at the latest. */
    long lastOutputDeadline(int table) {
        if (outputDeadlines != null) return OutputDeadline.last(outputDeadlines, table);
        long keptMillis = state.job().catalog().tables().get(table).expiryMillis();
        return state.committed() == 0
                ? 0
                : committedMillis() + Math.min(keptMillis, Long.MAX_VALUE - committedMillis());
    }

    void acceptClock() {
        clock.accept();
    }

    void ran(Peer from, ToController.Ran ran) {
        if (phase == Phase.OPEN && ran.epoch() == epoch.epoch())
            tasks.ran(from, context.now() - openNanos - ran.waitedNanos());
    }

    void prepared(Peer from, ToController.Prepared report) {
        if (phase == Phase.OPEN && report.epoch() == epoch.epoch()) prepared.put(from, report);
    }

    void overflowed(ToController.Overflowed report) {
        if (phase != Phase.OPEN || report.epoch() != epoch.epoch()) return;
        phase = Phase.OVERFLOWED;
        allowances.overflowed(manifest.ranges());
    }

    void gaveWay(ToController.GaveWay report) {
        if (phase == Phase.OPEN && report.epoch() == epoch.epoch()) phase = Phase.OVERFLOWED;
    }

    /** The abort of an epoch that has overflowed, or the commit to propose, once every owner has prepared and every segment is active. */
    List<Decision> outcome() {
        if (phase == Phase.OVERFLOWED) return List.of(new Decision.Abort());
        Layout layout = state.layout();
        if (phase != Phase.OPEN || prepared.size() < layout.owners().size() || !layout.settled()) return List.of();
        if (expiresRowsAheadOfUpdates()) {
            phase = Phase.OVERFLOWED;
            timeWentBack = true;
            clock.goBackTo(committedMillis());
            return List.of(new Decision.Abort());
        }
        phase = Phase.COMMITTING;
        preparedNanos = context.now();
        BitSet touched = new BitSet();
        prepared.values().forEach(report -> report.touched().forEach(partition -> touched.set(partition.partition())));
        var commit = new Decision.Commit(epoch, touched.toByteArray(), manifest.consumed());
        List<Decision> decisions = new ArrayList<>(allowances.deferral(prepared.values()));
        discount(!decisions.isEmpty()).ifPresent(decisions::add);
        if (resumes && state.committed() > 0 && beginningRestore().isEmpty())
            decisions.add(new Decision.Resume(epoch.timeMillis()));
        decisions.add(commit);
        return List.copyOf(decisions);
    }

    /** R7: request ids age only by epochs that can be read, and by one in a beat at most. */
    private Optional<Decision> discount(boolean partial) {
        boolean counts = !partial && beatEndNanos - countedEndNanos >= beatNanos();
        if (counts) countedEndNanos = beatEndNanos;
        long through = counts ? epoch.epoch() - 1 : epoch.epoch();
        return through > state.committed() ? Optional.of(new Decision.Discount(through)) : Optional.empty();
    }

    private long beatNanos() {
        return context.tuning().beatNanos(state.intervalNanos());
    }

    /** Updates meet the rows that were live in the epoch before theirs. So a piece that leaves some behind must not move batch time. */
    private boolean expiresRowsAheadOfUpdates() {
        return epoch.timeMillis() > committedMillis()
                && state.committed() > 0
                && prepared.values().stream().anyMatch(ToController.Prepared::updatesLeft)
                && state.job().catalog().tables().stream()
                        .anyMatch(table -> table.expiryMillis() != 0 && !Outputs.isLog(table.name()));
    }

    /** Call after each of this controller's proposals has taken effect. */
    void decided(Proposal proposal) {
        if (proposal.decisions().stream().noneMatch(Decision.Commit.class::isInstance)) return;
        // That epoch had its time before its owners had loaded their rows.
        resumes = early;
        timeWentBack = false;
        finish();
        // One owner reads all of a stored batch, so a piece says nothing of who is slow.
        if (!allowances.heldWorkBack()) tasks.committed(prepared, openNanos - tickNanos, preparedNanos - tickNanos);
        costs.committed(prepared.values());
        outputDeadlines = prepared.values().stream()
                .flatMap(report -> report.outputDeadlines().stream())
                .toList();
        allowances.committed(prepared.values());
        // Reads and input wait for the rest of the work, so that does not wait for the beat.
        if (allowances.heldWorkBack() || allowances.catchingUp()) dueNanos = context.now();
        timerNotes = TimerNotes.of(prepared.values(), behind.missingFrom(manifest), alignment);
        alignment.committed(prepared.values());
        Tally tally = context.tally();
        tally.count(manifest, prepared.values());
        long updates = prepared.values().stream()
                .mapToLong(ToController.Prepared::updates)
                .sum();
        tally.committed(new Status.EpochTiming(
                epoch.epoch(),
                epoch.timeMillis(),
                manifest.events(),
                updates,
                millis(openNanos - tickNanos),
                millis(preparedNanos - openNanos),
                millis(context.now() - preparedNanos)));
    }

    private static int millis(long nanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    private void finish() {
        phase = Phase.WAITING;
        justEnded = true;
        if (!state.arrears().any()) freshness.ended(reports.byMember(), manifest);
        if (admitsInput && !early)
            sizer.ended(
                    reports.demands(),
                    reports.hasUpdates(),
                    context.now() - tickNanos,
                    state.intervalNanos(),
                    state.layout().owners().size());
        leases.renewAll();
    }

    /** Gives up the tick or epoch under way, and tries again as soon as it can. Returns whether an epoch was open, and still needs its abort. */
    boolean interrupt() {
        if (!hadNoInput()) sizer.interrupted();
        boolean wasOpen = phase == Phase.OPEN;
        if (wasOpen || phase == Phase.OVERFLOWED) context.tally().abortedEpochs++;
        if (phase != Phase.WAITING) dueNanos = context.now();
        phase = Phase.WAITING;
        return wasOpen;
    }

    /** Whether an epoch is open that needs nothing more from that member. */
    boolean commitsWithout(Peer member) {
        ToController.Report report = reports.byMember().get(member);
        return phase == Phase.OPEN && (report == null || report.ranges().isEmpty()) && !state.placed(member.name());
    }

    /** The members that were at their memory limit at the last tick. */
    List<String> full() {
        return full;
    }

    boolean betweenEpochs() {
        return phase == Phase.WAITING;
    }

    /** True once after each epoch, and each tick that needed none, if it is asked before the next tick. */
    boolean takeEnd() {
        boolean ended = justEnded;
        justEnded = false;
        return ended;
    }

    /** Whether the next tick is as far off as it gets, because an epoch has just ended or epochs have stalled. */
    boolean hasSlack() {
        return justEnded || context.now() - dueNanos > state.intervalNanos();
    }

    /** Whether no commit is to be expected soon. */
    boolean idle() {
        return (phase == Phase.WAITING && quiet) || !state.layout().settled();
    }

    List<String> waitingFor() {
        return phase != Phase.OPEN
                ? List.of()
                : state.layout().owners().stream()
                        .filter(owner -> !prepared.containsKey(owner))
                        .map(Peer::name)
                        .toList();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>(timerNotes);
        if (!full.isEmpty()) problems.add("input is pushed back on, because memory is at its limit on " + full);
        if (state.job().spec().restoring().isPresent())
            problems.add(
                    Status.NOTE
                            + "a restore has not finished, so the cluster takes no events or updates. If it was interrupted, run it again");
        allowances.problem().ifPresent(problems::add);
        clock.problem().ifPresent(problems::add);
        long openFor = context.now() - openNanos;
        if (phase == Phase.OPEN && openFor > 2 * state.intervalNanos())
            problems.add("epoch %d has waited %d ms for %s".formatted(epoch.epoch(), millis(openFor), waitingFor()));
        return problems;
    }
}
