package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Gives each member one score for how much it holds up the others. At 1 it is suspect, and {@code Fencing} acts.
 *
 * <p>Every {@link HealthSignal} is judged by the same rule. A node's measure is divided by a limit, which is the sign's allowance
 * or a multiple of what the others have lately shown, whichever is more. The others are represented by the worst node
 * that would be left if the whole budget of nodes were fenced. So when more are late than can be spared, the limit
 * rises with them, and nobody is blamed for an overload. A sign that stops the others scores that ratio at once. One that
 * only slows them must be over its limit for several check periods.
 */
public final class FailureDetector {
    /** @param nanos the sign's present measure */
    public record Score(double value, HealthSignal signal, long nanos, String reason) {
        public boolean suspect() {
            return value >= 1;
        }
    }

    /** Late check periods that make a node suspect. Two good check periods make up for one. */
    private static final int LATE_CHECK_PERIODS = 4;

    /** What is left of a node's worst measure after each check period. */
    private static final double MEMORY = 0.75;

    /** While most nodes are well, a cluster waits this many allowances at most for stopped ones, however many they are. */
    private static final int MAX_DOUBT = 5;

    /** And this many stall limits, if most of them have stopped. */
    private static final int MAX_STALLS = 12;

    /** A node near a limit would go and return by turns, so one that is fenced must stay under this share of it. */
    private static final double RETURN_SHARE = 0.5;

    /** Under overload a healthy node collects garbage, queues its writes and answers late, so it gets this many allowances. */
    private static final int OVERLOAD_ALLOWANCES = 5;

    /** One pause may show in two check periods. */
    private static final double ONE_PAUSE = 2.0 / LATE_CHECK_PERIODS;

    private static final HealthSignal[] SIGNS = HealthSignal.values();

    private static final class Watch {
        final long[] nanos = new long[SIGNS.length];
        final long[] worstNanos = new long[SIGNS.length];

        /** From 0 to 1. */
        double lateness;

        HealthSignal lateSign = HealthSignal.TASKS;
        String lateReason = "";

        /** Since it was last well. */
        boolean answersWereLate;

        /** How much of its answers' lateness each cause has seemed to explain, since it was last well. */
        final Map<String, Long> causes = new TreeMap<>();

        String likeliestCause() {
            return causes.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .orElse(HealthSignal.ANSWERS.reason);
        }

        /** A process runs much code for the first time after its start, and in a failover. While this lasts, it may be silent for longer. */
        long coldNanos;

        /** The same, for its start alone. */
        long newNanos;

        boolean wasHeard;

        /** Since its last long silence. Its links and its disk stall while it is paused, which the silence has paid for. */
        long audibleNanos = Long.MAX_VALUE / 2;

        long measure(HealthSignal signal) {
            return signal.stops && signal != HealthSignal.SILENCE
                    ? Math.min(nanos[signal.ordinal()], audibleNanos)
                    : nanos[signal.ordinal()];
        }

        void note(HealthSignal signal, long measure) {
            nanos[signal.ordinal()] = measure;
            worstNanos[signal.ordinal()] = Math.max(worstNanos[signal.ordinal()], measure);
        }
    }

    private final ClusterState state;
    private final Tuning tuning;
    private final Map<Peer, Watch> watches = new LinkedHashMap<>();
    private final double[] limitNanos = new double[SIGNS.length];
    private final Patience patience;
    private Set<String> out;
    private long checkPeriodLeftNanos;

    public FailureDetector(ClusterState state, Tuning tuning) {
        this.state = state;
        this.tuning = tuning;
        patience = new Patience(tuning);
        out = Set.copyOf(state.nodes().fenced());
        // The last controller has passed on for how long each fenced node must yet be well, so a short look is enough.
        state.members().forEach(member -> watch(member).lateness /= LATE_CHECK_PERIODS);
    }

    /** Call after each decision. */
    void follow() {
        int before = watches.size();
        watches.keySet().removeIf(peer -> !state.isMember(peer));
        if (watches.size() < before || !out.containsAll(state.nodes().fenced())) beginFailover();
        out = Set.copyOf(state.nodes().fenced());
        for (Member member : state.members()) {
            if (watches.containsKey(member.peer())) continue;
            Watch watch = watch(member);
            watch.newNanos = watch.coldNanos = 2 * tuning.stallAfter().toNanos();
        }
    }

    /** The work of one failover must not set off the next. A node that had already fallen silent has no such excuse. */
    private void beginFailover() {
        for (Watch watch : watches.values()) {
            if (watch.measure(HealthSignal.SILENCE) >= tuning.heartbeatGapNanos(watches.size()) * 3 / 2) continue;
            watch.coldNanos = Math.max(watch.coldNanos, tuning.stallAfter().toNanos());
        }
    }

    private Watch watch(Member member) {
        Watch watch = new Watch();
        // Whatever it was fenced for, it has yet to show that this is over.
        watch.lateness = fenced(member.peer()) ? 1 : 0;
        watches.put(member.peer(), watch);
        return watch;
    }

    /** A measure stands until the next. Silence also grows by itself. */
    void note(Peer member, HealthSignal signal, long nanos) {
        Watch watch = watches.get(member);
        if (watch != null) watch.note(signal, nanos);
    }

    /** Replaces all members' measures of {@link HealthSignal#ANSWERS}. */
    void note(LateAnswers answers) {
        Map<Peer, LateAnswers.Verdict> verdicts =
                answers.judge(member -> score(member).value() > 0);
        watches.forEach((member, watch) -> {
            LateAnswers.Verdict verdict = verdicts.get(member);
            watch.note(HealthSignal.ANSWERS, verdict == null ? 0 : verdict.nanos());
            if (watch.lateness == 0) watch.causes.clear();
            if (verdict != null) watch.causes.merge(verdict.reason(), verdict.nanos(), Long::sum);
        });
    }

    /** Whether the next {@link #age} by so much ends a check period. */
    boolean endsCheckPeriod(long elapsedNanos) {
        return checkPeriodLeftNanos <= elapsedNanos;
    }

    /** For how long a fenced member must yet be well to make up for its late check periods. */
    public long recoveryNanos(Peer member) {
        return (long)
                (Objects.requireNonNull(watches.get(member)).lateness * 2 * LATE_CHECK_PERIODS * tuning.roundNanos());
    }

    /** The member has been heard, which ends its silence. */
    void heard(Peer member) {
        Watch watch = watches.get(member);
        if (watch == null) return;
        // A process that has just started is silent while it loads its code, which says nothing of the others.
        if (watch.wasHeard) patience.silenceEnded(watch.measure(HealthSignal.SILENCE));
        watch.wasHeard = true;
        watch.note(HealthSignal.SILENCE, 0);
    }

    public Patience patience() {
        return patience;
    }

    /** Call often, with the time for which the controller has been listening since the last call. */
    void age(long elapsedNanos) {
        patience.age(elapsedNanos);
        for (Watch watch : watches.values()) {
            watch.note(HealthSignal.SILENCE, watch.measure(HealthSignal.SILENCE) + elapsedNanos);
            boolean silent =
                    watch.measure(HealthSignal.SILENCE) > tuning.suspectAfter().toNanos();
            watch.audibleNanos = silent ? 0 : watch.audibleNanos + elapsedNanos;
            watch.coldNanos -= elapsedNanos;
            watch.newNanos -= elapsedNanos;
            if (silent && watch.newNanos <= 0) patience.alert();
        }
        for (HealthSignal signal : SIGNS) limitNanos[signal.ordinal()] = limitNanos(signal);
        checkPeriodLeftNanos -= elapsedNanos;
        if (checkPeriodLeftNanos > 0) return;
        checkPeriodLeftNanos += tuning.roundNanos();
        watches.forEach(this::endCheckPeriod);
    }

    private double limitNanos(HealthSignal signal) {
        // A node that is spared has no work, and is no measure of the others.
        long[] working = worst(signal, member -> !state.nodes().spares(member.name()));
        double allowed = (double) signal.allowedNanos(tuning, state.intervalNanos());
        if (working.length == 0) return allowed;
        if (signal.comesWithOverload() && overloaded()) allowed *= OVERLOAD_ALLOWANCES;
        // Where most nodes are short of processor time, any of them may be kept silent for as long again.
        if (signal == HealthSignal.SILENCE)
            allowed = Math.max(
                    allowed + 2 * median(worst(HealthSignal.DELAYS, _ -> true)), (double) patience.allowedNanos());
        double doubt = (double) signal.margin() * worstNeeded(working);
        double common = signal.margin() * median(working);
        if (!signal.stops) return Math.max(allowed, Math.max(doubt, common));
        // However many have stopped, the wait must end. Only disks and links that all hang alike are waited out for
        // good.
        double longest = MAX_STALLS * (double) tuning.stallAfter().toNanos();
        if (signal != HealthSignal.SILENCE) longest = Math.max(longest, 2 * median(working));
        return Math.max(allowed, Math.max(Math.min(doubt, MAX_DOUBT * allowed), Math.min(common, longest)));
    }

    /** Whether it has been a member for long enough to have run its code once. */
    boolean isWarm(Peer member) {
        return Objects.requireNonNull(watches.get(member)).newNanos <= 0;
    }

    /** Whether one pause explains all its lateness. */
    public boolean mayJustHavePaused(Peer member) {
        return Objects.requireNonNull(watches.get(member)).lateness <= ONE_PAUSE;
    }

    /** Whether it has also been heard a moment ago, and nothing of it has stalled. */
    public boolean hasWoken(Peer member) {
        Watch watch = Objects.requireNonNull(watches.get(member));
        return watch.wasHeard
                && watch.measure(HealthSignal.SILENCE) < tuning.heartbeatGapNanos(watches.size())
                && mayJustHavePaused(member)
                && !score(member).suspect();
    }

    /** Whether most nodes' tasks are late. One slow node does not cause that, and fencing a node would add to it. */
    boolean overloaded() {
        return median(worst(HealthSignal.TASKS, _ -> true))
                > HealthSignal.TASKS.allowedNanos(tuning, state.intervalNanos());
    }

    /** The worst of the working nodes that would be left if the whole budget of nodes were fenced. */
    private long worstNeeded(long[] working) {
        int budget = Math.max(2, watches.size() / 3) - (watches.size() - working.length);
        return working[Math.clamp(working.length - 1 - budget, 0, working.length - 1)];
    }

    /** In rising order. */
    private long[] worst(HealthSignal signal, Predicate<Peer> which) {
        return watches.entrySet().stream()
                .filter(entry -> which.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().worstNanos[signal.ordinal()])
                .sorted()
                .toArray();
    }

    private static double median(long[] sorted) {
        return sorted[sorted.length / 2];
    }

    private void endCheckPeriod(Peer member, Watch watch) {
        boolean late = false;
        for (HealthSignal signal : SIGNS) {
            double ratio = ratio(watch, signal);
            // The pauses will tell of a short silence.
            if (signal == HealthSignal.SILENCE && ratio < 2 && state.nodes().fencedForSilence(member.name())) ratio = 0;
            if (fenced(member) ? ratio > RETURN_SHARE : ratio > 1 && !signal.stops) {
                late = true;
                // A sick disk or network makes tasks late too, and is the better explanation.
                if (signal == HealthSignal.TASKS && watch.answersWereLate) continue;
                watch.answersWereLate |= signal == HealthSignal.ANSWERS;
                watch.lateSign = signal;
                watch.lateReason = signal == HealthSignal.ANSWERS ? watch.likeliestCause() : signal.reason;
            }
            int index = signal.ordinal();
            watch.worstNanos[index] = Math.max(watch.nanos[index], (long) (MEMORY * watch.worstNanos[index]));
        }
        watch.lateness = Math.clamp(watch.lateness + (late ? 1.0 : -0.5) / LATE_CHECK_PERIODS, 0, 1);
        if (watch.lateness == 0) watch.answersWereLate = false;
    }

    private double ratio(Watch watch, HealthSignal signal) {
        double limit =
                Math.max(limitNanos[signal.ordinal()], (double) signal.allowedNanos(tuning, state.intervalNanos()));
        if (signal == HealthSignal.SILENCE && watch.coldNanos > 0)
            limit = Math.max(limit, (double) tuning.stallAfter().toNanos());
        return watch.measure(signal) / limit;
    }

    /** Whether it has been silent for longer than it is allowed, whatever the others have shown. */
    boolean silent(Peer member) {
        Watch watch = watches.get(member);
        return watch != null && watch.audibleNanos == 0;
    }

    /** A sign that stops the others goes before mere lateness. */
    public Score score(Peer member) {
        Watch watch = Objects.requireNonNull(watches.get(member));
        for (HealthSignal signal : SIGNS) {
            if (signal.stops && ratio(watch, signal) >= 1)
                return new Score(ratio(watch, signal), signal, watch.measure(signal), signal.reason);
        }
        return new Score(watch.lateness, watch.lateSign, 0, watch.lateReason);
    }

    /** How many times its limit the member shows of that sign just now. It ranks members that are equally suspect. */
    public double severity(Peer member, HealthSignal signal) {
        return ratio(Objects.requireNonNull(watches.get(member)), signal);
    }

    private boolean fenced(Peer member) {
        return state.nodes().fenced().contains(member.name());
    }
}
