package io.tidetable.core.controller.time;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * R11: batch time. It never goes back and rows expire by it, so calendar clocks that ran ahead would destroy rows for good.
 * It therefore moves at the pace of the monotonic clock, and the calendar clocks only steer it.
 *
 * <p>It jumps to clocks that are far ahead if an operator says that they are right, or if that takes next to nothing off
 * any row's life. In the second case clocks that were seen to be stepped must first have stayed there for a while.
 * After a restart of all machines it also believes a stop of some minutes. A longer one leaves it in doubt.
 */
final class BatchClock {
    /** It gains at most this share of the time that passes, which makes up for drift and for a short stop of all. */
    private static final int GAIN_DIVISOR = Restoring.GAIN_DIVISOR;

    /** A jump is harmless up to this share of the shortest TTL of a row. */
    private static final int HARMLESS_DIVISOR = 100;

    private static final Duration PROBATION = Duration.ofMinutes(10);
    private static final Duration WORTH_TELLING = Duration.ofMinutes(1);

    private long millis;
    private long readNanos;
    private long behindMillis;
    private long inStepNanos;

    /** A first lead is no sign of a step, unless some monotonic clock spans the time since the last controller's last epoch. */
    private boolean first = true;

    private boolean accepted;
    private long measuredMillis;
    private boolean measuredWhole;
    private boolean stoodStill;
    private boolean inDoubt;

    /** @param committedMillis 0 in a new cluster, which takes whatever time the clocks give */
    BatchClock(long committedMillis, long nowNanos) {
        millis = committedMillis;
        accepted = committedMillis == 0;
        readNanos = nowNanos;
        inStepNanos = nowNanos;
    }

    /**
     * Some member's monotonic clock shows that batch time would have got this far, had the last controller stayed. Only a
     * restart of all machines leaves time that nobody has measured.
     *
     * @param whole whether no such time is left, so that calendars which are further ahead have been stepped
     */
    void measured(long batchMillis, boolean whole) {
        measuredMillis = batchMillis;
        measuredWhole = whole;
    }

    /** Call at each tick that a majority answered, with the median of their clocks. */
    void follow(long wallMillis, long nowNanos, Catalog catalog) {
        long passed = TimeUnit.NANOSECONDS.toMillis(nowNanos - readNanos);
        readNanos += TimeUnit.MILLISECONDS.toNanos(passed);
        // A stop during such a pause is a part of it.
        long unseen = first ? Math.min(wallMillis, measuredMillis) - millis : 0;
        if (stoodStill && Math.max(passed, unseen) > harmlessToRowsMillis(catalog)) passed = unseen = 0;
        boolean unmeasuredStop = first && !measuredWhole && !stoodStill;
        stoodStill = false;
        // While the clocks are behind it goes at half speed, so that rows still expire.
        millis = Math.max(
                millis + unseen,
                Math.clamp(wallMillis, millis + passed / 2, millis + passed + Math.ceilDiv(passed, GAIN_DIVISOR)));
        boolean believed = (first && !measuredWhole) || nowNanos - inStepNanos >= PROBATION.toNanos();
        if (accepted
                || (believed && wallMillis - millis <= harmlessMillis(catalog))
                || (unmeasuredStop && wallMillis - millis <= PROBATION.toMillis()))
            millis = Math.max(millis, wallMillis);
        behindMillis = wallMillis - millis;
        inDoubt = (inDoubt || unmeasuredStop) && behindMillis > 0;
        if (behindMillis <= 0) inStepNanos = nowNanos;
        first = false;
        accepted = false;
    }

    /**
     * Call for a pause in which large work has kept the cluster from committing. What that work has written must not expire
     * before it can be read. So the pause is made up at once only if that is harmless.
     */
    void standStill() {
        stoodStill = true;
    }

    /** Call after {@link #follow}. This may set it back past a commit, since a cluster is empty when its restore begins. */
    void goOnFrom(Restoring restore, long wallMillis) {
        millis = restore.batchMillisAt(wallMillis);
        inDoubt = false;
        behindMillis = wallMillis - millis;
    }

    private static long harmlessMillis(Catalog catalog) {
        long forRows = harmlessToRowsMillis(catalog);
        // Timers fire for good too. They skip only a lag that is too short for status to ask for an operator.
        return catalog.hasTimers() ? Math.min(forRows, PROBATION.toMillis()) : forRows;
    }

    private static long harmlessToRowsMillis(Catalog catalog) {
        return LongStream.concat(
                        catalog.tables().stream().mapToLong(Catalog.Table::expiryMillis),
                        LongStream.of(catalog.times().formerLifetimeMillis()))
                .filter(ttl -> ttl > 0)
                .map(ttl -> ttl / HARMLESS_DIVISOR)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether it lags by a stop that nobody has measured. If the clocks are right, rows should have expired and timers fired. */
    boolean isInDoubt() {
        return inDoubt;
    }

    boolean hasBeenRead() {
        return !first;
    }

    /** Whether the next call of {@link #follow} may skip time in which no epoch ran, however much that takes off rows' lives. */
    boolean mayLeap() {
        return first || accepted;
    }

    long millis() {
        return millis;
    }

    /** An operator says that the clocks are right. */
    void accept() {
        accepted = true;
    }

    /** It makes up a stop of minutes by itself, so the cluster must not need an operator to be healthy after one. */
    Optional<Problem> problem() {
        if (behindMillis < WORTH_TELLING.toMillis()) return Optional.empty();
        return Optional.of(new Problem(
                Problem.Code.CLOCK_BEHIND,
                severity(),
                "batch time is %d s behind the nodes' clocks; if they are right, run accept-clock, and the rows that are due by then expire"
                        .formatted(TimeUnit.MILLISECONDS.toSeconds(behindMillis))));
    }

    /** For a job with timers, which wait for clocks that are behind batch time. */
    Optional<Problem> leadProblem() {
        if (-behindMillis < WORTH_TELLING.toMillis()) return Optional.empty();
        return Optional.of(new Problem(
                Problem.Code.CLOCK_AHEAD,
                severity(),
                "batch time is %d s ahead of the nodes' clocks, so timers that are set from batch time fire that much later; check the clocks. If they are right, the lead is gone after twice that time"
                        .formatted(TimeUnit.MILLISECONDS.toSeconds(-behindMillis))));
    }

    private Problem.Severity severity() {
        return Math.abs(behindMillis) < PROBATION.toMillis() ? Problem.Severity.NOTE : Problem.Severity.FAULT;
    }
}
