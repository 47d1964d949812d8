package io.tidetable.core.controller.time;

import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.wire.view.Problem;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Gives each epoch its batch time. It feeds the {@link BatchClock} with the members' reports, and fits that clock to commits. */
public final class EpochTime {
    /** Batch time may lead the calendars by this much through their jitter alone. */
    private static final long JITTER_MILLIS = 1000;

    private final ClusterState state;
    private final Restore restore;
    private final BatchClock clock;

    /** Whether batch time may have passed since the last commit in which no output could be read. */
    private boolean resumes = true;

    /** Whether every machine has restarted since the last commit. */
    private boolean unmeasuredStop;

    /** The median of the members' calendars at the last tick that a majority answered. Before that tick, any answers do. */
    private long calendarMillis;

    public EpochTime(ClusterState state, Restore restore, long nowNanos) {
        this.state = state;
        this.restore = restore;
        clock = new BatchClock(state.committedMillis(), nowNanos);
    }

    /** Call with the answers to each tick. Returns whether an epoch can be dated now. */
    public boolean read(Reports reports, long tickNanos) {
        if (reports.fromMajority()
                || (calendarMillis == 0 && !reports.byMember().isEmpty())) calendarMillis = reports.wallMillis();
        // The rest of an earlier release's batch gets the time of its first part.
        if (state.arrears().any()) {
            clock.standStill();
            return true;
        }
        // Without a majority's clocks, a first epoch would be dated 1970, or before a stop whose length its commit
        // would hide.
        if (!reports.fromMajority())
            return state.committed() > 0
                    && clock.hasBeenRead()
                    && restore.beginning().isEmpty();
        resumes |= clock.mayLeap();
        unmeasuredStop |= !clock.hasBeenRead() && !reports.sawItAll();
        clock.measured(
                state.committedMillis() + TimeUnit.NANOSECONDS.toMillis(reports.sinceCommitNanos()),
                reports.sawItAll());
        clock.follow(reports.wallMillis(), tickNanos, state.job().catalog());
        restore.beginning().ifPresent(restoring -> clock.goOnFrom(restoring, reports.wallMillis()));
        return true;
    }

    /** The batch time of the epoch that opens now. */
    public long nextMillis() {
        long step = state.arrears().any() ? 0 : 1;
        long earliestMillis = restore.beginning().isPresent() ? 0 : state.committedMillis() + step;
        return Math.max(earliestMillis, clock.millis());
    }

    /**
     * How far timers may fire in an epoch with that batch time. Batch time cannot go back, so it is ahead of calendars that have
     * been mended. A timer that fires early cannot be taken back, so timers then go by the calendars.
     */
    public long timersMillis(long epochMillis) {
        return epochMillis - calendarMillis > JITTER_MILLIS ? calendarMillis : epochMillis;
    }

    /** Whether the epoch that opens now is the first after a stop whose length batch time may not show. */
    public boolean followsUnmeasuredStop() {
        return unmeasuredStop;
    }

    /** What goes before the commit of an epoch with that batch time, if the cluster may have stood still since the last commit. */
    public Optional<Decision> resumption(long epochMillis) {
        return resumes && state.committed() > 0 && restore.beginning().isEmpty()
                ? Optional.of(new Decision.Resume(epochMillis))
                : Optional.empty();
    }

    /**
     * @param early whether the epoch got its time before its owners had loaded their rows
     * @param drawnOut whether it has spilled, and has taken over an interval
     */
    public void committed(boolean early, boolean drawnOut) {
        resumes = early;
        if (drawnOut) clock.standStill();
        unmeasuredStop = false;
    }

    /** P6: whether the tables that go by batch time may be behind by the length of a stop. */
    public boolean isInDoubt() {
        return clock.isInDoubt();
    }

    /** An operator says that the clocks are right. */
    public void accept() {
        clock.accept();
    }

    public Optional<Problem> problem() {
        return clock.problem()
                .or(() -> clock.leadProblem().filter(_ -> state.job().catalog().hasTimers()));
    }
}
