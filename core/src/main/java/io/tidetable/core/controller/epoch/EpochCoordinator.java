package io.tidetable.core.controller.epoch;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.controller.context.Tally;
import io.tidetable.core.controller.health.DiskRoom;
import io.tidetable.core.controller.health.TaskTimes;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.controller.input.InputAdmission;
import io.tidetable.core.controller.input.StreamSpread;
import io.tidetable.core.controller.membership.Leases;
import io.tidetable.core.controller.placement.PartitionCosts;
import io.tidetable.core.controller.time.EpochTime;
import io.tidetable.core.controller.time.HeldWatermarks;
import io.tidetable.core.controller.time.Restore;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.Sinks;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.metadata.upgrade.UndatedWatches;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.wire.Status;
import io.tidetable.wire.view.JobView;
import io.tidetable.wire.view.Problem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Drives epochs through their phases, one at a time. {@link InputAdmission} chooses what each takes, and {@link EpochTime}
 * dates it.
 *
 * <pre>
 * waiting -> gathering reports -> open -> committing -> waiting
 *            gathering reports -> waiting, if there is nothing to do, or no room for the saved work
 * open -> overflowed, when a round is too large, a trial has ended or updates must go first, which the next decision aborts
 * gathering, open or overflowed -> waiting, when a decision raises the routing version
 * </pre>
 *
 * An epoch may open as soon as every partition has its replica set, and so runs while new terms start their segments. It commits
 * only once they are all active (R8).
 */
public final class EpochCoordinator {
    private enum Phase {
        WAITING,
        GATHERING,
        OPEN,
        OVERFLOWED,
        COMMITTING
    }

    private final LeaderContext context;
    private final ClusterState state;
    private final Freshness freshness;
    private final Leases leases;
    private final TaskTimes tasks;
    private final PartitionCosts costs;
    private final DiskRoom disks;
    private final Runnable wake;
    private final InputAdmission input;
    private final EpochTime time;
    private final RequestIdAging requestIds;
    private final OutputDeadlines outputDeadlines;
    private final WaitingRecords waitingRecords;
    private final HeldWatermarks heldWatermarks;
    private final EpochProblems problems;
    private final Reports reports;
    private final Orders orders;
    private final Beat beat;
    private final StreamSpread spread = new StreamSpread();
    private final LastUpdates lastUpdates = new LastUpdates();
    private final Map<Peer, ToController.Prepared> prepared = new LinkedHashMap<>();
    private Phase phase = Phase.WAITING;
    private CommittedEpoch epoch = new CommittedEpoch(0, 0);
    private boolean quiet;
    private boolean trial;
    private boolean justEnded;

    /** Whether the epoch opened before all segments were active, or waited for a leaver. Its length then says nothing of its size. */
    private boolean early;

    private long tick;
    private long tickNanos;

    /** From the tick before to the last one. */
    private long batchNanos;

    private long openNanos;
    private long preparedNanos;

    public EpochCoordinator(
            LeaderContext context,
            Freshness freshness,
            Leases leases,
            TaskTimes tasks,
            PartitionCosts costs,
            DiskRoom disks,
            Runnable wake) {
        this.context = context;
        this.state = context.state();
        this.freshness = freshness;
        this.leases = leases;
        this.tasks = tasks;
        this.costs = costs;
        this.disks = disks;
        this.wake = wake;
        reports = new Reports(context, wake);
        orders = new Orders(context);
        var restore = new Restore(state);
        input = new InputAdmission(context);
        time = new EpochTime(state, restore, context.now());
        requestIds = new RequestIdAging(context.now());
        outputDeadlines = new OutputDeadlines(state);
        waitingRecords = new WaitingRecords(state);
        heldWatermarks = new HeldWatermarks(state);
        problems = new EpochProblems(input, time, restore, heldWatermarks);
        tick = context.ports().host().randomLong();
        tickNanos = context.now();
        beat = new Beat(context.now());
    }

    /** Call only while no proposal is in flight, so that an epoch opens on the state that it will commit to. */
    public void advance() {
        long now = context.now();
        if (phase == Phase.WAITING && freshness.takeCatchUpTick() && now < beat.latestNanos()) beat.tickAtOnce(now);
        if (phase == Phase.WAITING
                && beat.isDue(now, freshness.awaitsAnswers())
                && state.layout().staffed()) {
            gather(now);
        } else if (phase == Phase.GATHERING && reports.suffice(now)) {
            open(now);
        }
    }

    private void gather(long now) {
        phase = Phase.GATHERING;
        justEnded = false;
        batchNanos = now - tickNanos;
        tickNanos = now;
        beat.ticked(now, state.intervalNanos());
        requestIds.ticked(beat.latestNanos());
        Set<Peer> owners = Set.copyOf(state.layout().owners());
        // A newcomer is busy loading its code, and has no input before it has a lease.
        reports.ticked(now, member -> owners.contains(member) || leases.mayHaveHeldOne(member));
        early = false;
        tasks.ticked();
        lastUpdates.ticked();
        freshness.ticked(now, reports.asked());
        passed(EpochStep.TICKING, state.nextEpoch(), 0);
        ToExecutor.Tick message = input.tick(++tick, disks.backpressure(), now);
        reports.asked().forEach(member -> context.send(member, message));
        context.after(beat.latestNanos() - now, wake);
    }

    public void reported(Peer from, ToController.Report report) {
        if (report.tick() != tick) return;
        if (phase != Phase.GATHERING) {
            // An epoch that went without this report makes no read fresh, so the next one does not wait for the beat.
            if (reports.wasLeftOut(from)) beat.tickAtOnce(context.now());
            return;
        }
        if (report.age().lagNanos() != ToController.Lag.FOLLOWS)
            freshness.lagged(from, report.age().lagNanos());
        tasks.reported(from, report, context.now() - tickNanos);
        reports.add(from, report);
    }

    public void lagged(Peer from, ToController.Lag lag) {
        if (lag.tick() == tick && freshness.lagged(from, lag.nanos())) leases.renewAll();
    }

    private void open(long now) {
        if (!time.read(reports, tickNanos)) {
            phase = Phase.WAITING;
            return;
        }
        reports.close();
        if (input.waitsForRoom(reports, now)) {
            quiet = true;
            finish(false);
            return;
        }
        InputAdmission.Admitted admitted = input.admit(reports, now);
        // The first epoch runs in cold code, and is late. Run now, it delays the start and not the first write.
        quiet = admitted.onlyInput()
                && input.manifest().attempts().isEmpty()
                && epoch.epoch() > 0
                && !lastUpdates.areAwaited();
        if (quiet) {
            context.tally().hotKeys = List.of();
            problems.idled();
            input.idled();
            finish(true);
            return;
        }
        // Bulk input is no lag, so an epoch with nothing else need not commit for reads to be fresh.
        if (admitted.onlyInput() && reports.demands().stream().allMatch(ToController.Demand::bulk)) {
            freshness.holds(reports.byMember(), input.manifest());
            leases.renewAll();
        }
        if (reports.hasUpdates() || !reports.demands().stream().allMatch(ToController.Demand::bulk)) quicken(now);
        phase = Phase.OPEN;
        openNanos = now;
        early = !state.layout().settled();
        prepared.clear();
        trial = admitted.isTrial();
        epoch = new CommittedEpoch(state.nextEpoch(), time.nextMillis());
        passed(EpochStep.OPENING, epoch.epoch(), input.manifest().events());
        var message = ToExecutor.Opening.of(
                input.open(tick, epoch, admitted.plan(), time, lastUpdates.opening()),
                state.layout().owners(),
                input.manifest().consumed(),
                state);
        orders.open(message);
        leases.renewOwed();
    }

    private void quicken(long now) {
        beat.quicken(state.intervalNanos() - context.tuning().beatNanos(state.intervalNanos()));
        context.after(Math.max(0, beat.earliestNanos() - now), wake);
    }

    /** When the newest committed record of the output with that table number is dropped, at the latest. */
    public long lastOutputDeadline(int table) {
        return outputDeadlines.last(table);
    }

    public WaitingRecords waitingRecords() {
        return waitingRecords;
    }

    public List<JobView.Watermark> watermarks() {
        return heldWatermarks.view();
    }

    public LastUpdates lastUpdates() {
        return lastUpdates;
    }

    public void acceptClock() {
        time.accept();
    }

    public void ran(Peer from, ToController.Ran ran) {
        if (phase == Phase.OPEN && ran.epoch() == epoch.epoch())
            tasks.ran(from, context.now() - openNanos - ran.waitedNanos(), ran.busyNanos());
    }

    public void prepared(Peer from, ToController.Prepared report) {
        if (phase == Phase.OPEN && report.epoch() == epoch.epoch()) prepared.put(from, report);
    }

    public void overflowed(ToController.Overflowed report) {
        if (phase != Phase.OPEN || report.epoch() != epoch.epoch()) return;
        phase = Phase.OVERFLOWED;
        input.overflowed(report.lack(), context.now());
    }

    public void gaveWay(ToController.GaveWay report) {
        if (phase != Phase.OPEN || report.epoch() != epoch.epoch()) return;
        phase = Phase.OVERFLOWED;
        input.gaveWay();
    }

    /** The abort of an epoch that has overflowed, or the commit to propose, once every owner has prepared and every segment is active. */
    public List<Decision> outcome() {
        if (phase == Phase.OVERFLOWED) return List.of(new Decision.Abort());
        Layout layout = state.layout();
        if (phase != Phase.OPEN || prepared.size() < layout.owners().size() || !layout.settled()) return List.of();
        if (trial) {
            phase = Phase.OVERFLOWED;
            input.tried(prepared.values());
            return List.of(new Decision.Abort());
        }
        if (givesWayToLeaver()) {
            early = true;
            return List.of();
        }
        phase = Phase.COMMITTING;
        preparedNanos = context.now();
        passed(EpochStep.COMMITTING, epoch.epoch(), 0);
        BitSet touched = new BitSet();
        prepared.values().forEach(report -> report.touched().forEach(partition -> touched.set(partition.partition())));
        List<Integer> unfinished = prepared.values().stream()
                .flatMap(report -> report.timers().delays().unfinishedTables().stream())
                .toList();
        var commit = new Decision.Commit(
                epoch.withUnfinished(unfinished)
                        .withUnfinished(input.unfinishedTables())
                        .withUnfinished(tablesInDoubt()),
                touched.toByteArray(),
                input.manifest().consumed());
        List<Decision> decisions = new ArrayList<>(state.arrears().endOfBatch());
        requestIds
                .discount(state.committed(), epoch.epoch(), state.intervalNanos())
                .ifPresent(decisions::add);
        time.resumption(epoch.timeMillis()).ifPresent(decisions::add);
        new Sinks(state).holds().ifPresent(decisions::add);
        decisions.add(commit);
        return List.copyOf(decisions);
    }

    /** A controller that has yet to load the job cannot tell which tables go by batch time. */
    private List<Integer> tablesInDoubt() {
        if (!time.isInDoubt()) return List.of();
        return context.program()
                .map(Program::tablesOnBatchTime)
                .orElseGet(
                        () -> IntStream.range(1, state.job().catalog().tables().size())
                                .boxed()
                                .toList());
    }

    /**
     * Readers without a token are shown a new epoch only once it has spread, so a commit stalls them for as long as a lost node's
     * read lease runs. The commit therefore waits for that lease, but only while the wait makes no read stale.
     */
    private boolean givesWayToLeaver() {
        return !leases.reads().routingHasSpread() && freshness.canDelayCommit();
    }

    /** Tells the members of a proposal that has taken effect. Call before {@link #decided}. */
    public void announce(ToMember.Decided decided) {
        orders.announce(decided, phase == Phase.COMMITTING ? prepared.keySet() : Set.of());
    }

    /** Call after each of this controller's proposals has taken effect. */
    public void decided(Proposal proposal) {
        if (proposal.decisions().stream().noneMatch(Decision.Commit.class::isInstance)) return;
        passed(EpochStep.DECIDED, epoch.epoch(), 0);
        boolean spilled =
                prepared.values().stream().anyMatch(report -> report.shuffled().spilledBytes() > 0);
        time.committed(early, spilled && context.now() - openNanos > state.intervalNanos());
        finish(true);
        // One owner reads all of a large batch, or spills for a hot key, so such an epoch says nothing of who is slow.
        if (!input.heldWorkBack() && !spilled)
            tasks.committed(prepared, openNanos - tickNanos, preparedNanos - tickNanos);
        spreadStreams();
        lastUpdates.committed();
        costs.committed(prepared.values());
        outputDeadlines.committed(prepared.values());
        waitingRecords.committed(prepared.values());
        heldWatermarks.committed(
                prepared.values().stream().map(ToController.Prepared::timers).toList(), epoch.timeMillis());
        problems.committed(prepared.values());
        input.committed(prepared.values());
        // The input that has waited does not wait for the beat too.
        if (input.heldWorkBack()) beat.tickAtOnce(context.now());
        Tally tally = context.tally();
        tally.count(input.manifest(), prepared.values());
        long updates = prepared.values().stream()
                .mapToLong(ToController.Prepared::updates)
                .sum();
        tally.committed(new Status.EpochTiming(
                epoch.epoch(),
                epoch.timeMillis(),
                input.manifest().events(),
                updates,
                millis(openNanos - tickNanos),
                millis(preparedNanos - openNanos),
                millis(context.now() - preparedNanos)));
    }

    /** Just after a commit, producers have least to send again. */
    private void spreadStreams() {
        if (tasks.busy() && context.tuning().balance())
            spread.committed(reports.offeredBytes(), tasks.speeds()::of)
                    .forEach((member, streams) -> context.send(member, new ToMember.Shed(streams)));
        else spread.clear();
    }

    private void passed(EpochStep step, long number, long amount) {
        context.ports().host().passed(step, number, amount);
    }

    private static int millis(long nanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    /** @param caughtUp false if the tick's epoch could not run, so that acknowledged updates may still wait for it */
    private void finish(boolean caughtUp) {
        phase = Phase.WAITING;
        justEnded = true;
        if (caughtUp && !state.arrears().any()) freshness.ended(reports.byMember(), input.manifest());
        if (!early) input.took(context.now() - tickNanos, batchNanos, reports);
        leases.renewAll();
    }

    /** Gives up the tick or epoch under way, and tries again as soon as it can. Returns whether an epoch was open, and still needs its abort. */
    public boolean interrupt() {
        input.interrupted();
        boolean wasOpen = phase == Phase.OPEN;
        if (wasOpen || phase == Phase.OVERFLOWED) context.tally().abortedEpochs++;
        if (phase != Phase.WAITING) beat.tickAtOnce(context.now());
        phase = Phase.WAITING;
        return wasOpen;
    }

    /** Whether an epoch is open that needs nothing more from that member. */
    public boolean commitsWithout(Peer member) {
        ToController.Report report = reports.byMember().get(member);
        return phase == Phase.OPEN
                && (report == null || report.input().ranges().isEmpty())
                && !state.placed(member.name());
    }

    /** The members that were at their memory limit at the last tick. */
    public List<String> full() {
        return input.full();
    }

    /** True once after each epoch, and each tick that needed none, if it is asked before the next tick. */
    public boolean takeEnd() {
        boolean ended = justEnded;
        justEnded = false;
        return ended;
    }

    /** Whether the next tick is as far off as it gets, because an epoch has just ended or epochs have stalled. */
    public boolean hasSlack() {
        return justEnded || context.now() - beat.latestNanos() > state.intervalNanos();
    }

    /** Whether no commit is to be expected soon. */
    public boolean idle() {
        return (phase == Phase.WAITING && quiet) || !state.layout().settled() || isOverdue();
    }

    /** Whether the beat allows the next tick. */
    public boolean isTickDue() {
        return context.now() >= beat.earliestNanos();
    }

    /** Whether the epoch under way has taken over an interval. */
    public boolean isLate() {
        return phase != Phase.WAITING && context.now() - tickNanos > state.intervalNanos();
    }

    private boolean isOverdue() {
        return phase == Phase.OPEN && context.now() - openNanos > 2 * state.intervalNanos();
    }

    public List<String> waitingFor() {
        return phase != Phase.OPEN
                ? List.of()
                : state.layout().owners().stream()
                        .filter(owner -> !prepared.containsKey(owner))
                        .map(Peer::name)
                        .toList();
    }

    public List<Problem> problems() {
        List<Problem> all = new ArrayList<>(problems.all());
        UndatedWatches.problem(state.job().catalog())
                .map(Problem.Code.UNDATED_CHANGES::fault)
                .ifPresent(all::add);
        if (isOverdue()) all.add(EpochProblems.overdue(epoch.epoch(), millis(context.now() - openNanos), waitingFor()));
        return all;
    }
}
