package io.tidetable.core.controller;

import io.tidetable.core.Tuning;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives each member one score for how much it holds up the others. At 1 it is suspect, and {@link Sidelines} acts.
 *
 * <p>Every {@link Sign} is judged by the same rule. A node's measure is divided by a limit, which is the sign's allowance
 * or a multiple of what the others have lately shown, whichever is more. The others are represented by the worst node
 * that would be left if the whole budget of nodes were passed over. So when more are late than can be spared, the limit
 * rises with them, and nobody is blamed for an overload. A sign that stops the others scores that ratio at once. One that
 * only slows them must be over its limit for several rounds.
 */
final class Detector {
    /** @param nanos the sign's present measure */
    record Score(double value, Sign sign, long nanos) {
        boolean suspect() {
            return value >= 1;
        }
    }

    /** Late rounds that make a node suspect. Two good rounds make up for one. */
    private static final int LATE_ROUNDS = 4;

    /** What is left of a node's worst measure after each round. */
    private static final double MEMORY = 0.75;

    /** While most nodes are well, a cluster waits this many allowances at most for stopped ones, however many they are. */
    private static final int MOST_DOUBT = 5;

    /** And this many stall limits, if most of them have stopped. */
    private static final int LONGEST_STALLS = 12;

    /** A node near a limit would go and return by turns, so one that is sidelined must stay under this share of it. */
    private static final double RETURN_SHARE = 0.5;

    private static final Sign[] SIGNS = Sign.values();

    private static final class Watch {
        final long[] nanos = new long[SIGNS.length];
        final long[] worstNanos = new long[SIGNS.length];

        /** From 0 to 1. */
        double lateness;

        Sign lateSign = Sign.TASKS;

        /** A process runs much code for the first time after its start, and in a failover. While this lasts, it may be silent for longer. */
        long coldNanos;

        /** Since its last long silence. Its links and its disk stall while it is paused, which the silence has paid for. */
        long audibleNanos = Long.MAX_VALUE / 2;

        long measure(Sign sign) {
            return sign.stops && sign != Sign.SILENCE
                    ? Math.min(nanos[sign.ordinal()], audibleNanos)
                    : nanos[sign.ordinal()];
        }

        void note(Sign sign, long measure) {
            nanos[sign.ordinal()] = measure;
            worstNanos[sign.ordinal()] = Math.max(worstNanos[sign.ordinal()], measure);
        }
    }

    private final ClusterState state;
    private final Tuning tuning;
    private final Map<Peer, Watch> watches = new LinkedHashMap<>();
    private final double[] limitNanos = new double[SIGNS.length];
    private Set<String> out;
    private long roundLeftNanos;

    Detector(ClusterState state, Tuning tuning) {
        this.state = state;
        this.tuning = tuning;
        out = Set.copyOf(state.sidelined());
        state.members().forEach(this::watch);
    }

    /** Call after each decision. */
    void follow() {
        int before = watches.size();
        watches.keySet().removeIf(peer -> !state.isMember(peer));
        if (watches.size() < before || !out.containsAll(state.sidelined())) beginFailover();
        out = Set.copyOf(state.sidelined());
        for (Member member : state.members()) {
            if (!watches.containsKey(member.peer()))
                watch(member).coldNanos = 2 * tuning.stallAfter().toNanos();
        }
    }

    /** The work of one failover must not set off the next. A node that had already fallen silent has no such excuse. */
    private void beginFailover() {
        for (Watch watch : watches.values()) {
            if (watch.measure(Sign.SILENCE) < tuning.suspectAfter().toNanos() / 2)
                watch.coldNanos = Math.max(watch.coldNanos, tuning.stallAfter().toNanos());
        }
    }

    private Watch watch(Member member) {
        Watch watch = new Watch();
        // Whatever it was sidelined for, it has yet to show that this is over.
        watch.lateness = sidelined(member.peer()) ? 1 : 0;
        watches.put(member.peer(), watch);
        return watch;
    }

    /** A measure stands until the next. Silence also grows by itself. */
    void note(Peer member, Sign sign, long nanos) {
        Watch watch = watches.get(member);
        if (watch != null) watch.note(sign, nanos);
    }

    /** Call often, with the time for which the controller has been listening since the last call. */
    void age(long elapsedNanos) {
        for (Watch watch : watches.values()) {
            watch.note(Sign.SILENCE, watch.measure(Sign.SILENCE) + elapsedNanos);
            boolean silent = watch.measure(Sign.SILENCE) > tuning.suspectAfter().toNanos();
            watch.audibleNanos = silent ? 0 : watch.audibleNanos + elapsedNanos;
            watch.coldNanos -= elapsedNanos;
        }
        for (Sign sign : SIGNS) limitNanos[sign.ordinal()] = limitNanos(sign);
        roundLeftNanos -= elapsedNanos;
        if (roundLeftNanos > 0) return;
        roundLeftNanos += tuning.roundNanos();
        watches.forEach(this::endRound);
    }

    private double limitNanos(Sign sign) {
        // A node that is spared has no work, and is no measure of the others.
        long[] working = worst(sign, member -> !state.spares(member.name()));
        double allowed = (double) sign.allowedNanos(tuning, state.intervalNanos());
        if (working.length == 0) return allowed;
        // Where most nodes are short of processor time, any of them may be kept silent for as long again.
        if (sign == Sign.SILENCE) allowed += 2 * median(worst(Sign.DELAYS, _ -> true));
        int budget = Math.max(2, watches.size() / 3) - (watches.size() - working.length);
        double doubt = (double) sign.margin() * working[Math.clamp(working.length - 1 - budget, 0, working.length - 1)];
        double common = sign.margin() * median(working);
        if (!sign.stops) return Math.max(allowed, Math.max(doubt, common));
        // However many have stopped, the wait must end. Only disks and links that all hang alike are waited out for
        // good.
        double longest = LONGEST_STALLS * (double) tuning.stallAfter().toNanos();
        if (sign != Sign.SILENCE) longest = Math.max(longest, 2 * median(working));
        return Math.max(allowed, Math.max(Math.min(doubt, MOST_DOUBT * allowed), Math.min(common, longest)));
    }

    /** In rising order. */
    private long[] worst(Sign sign, Predicate<Peer> which) {
        return watches.entrySet().stream()
                .filter(entry -> which.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().worstNanos[sign.ordinal()])
                .sorted()
                .toArray();
    }

    private static double median(long[] sorted) {
        return sorted[sorted.length / 2];
    }

    private void endRound(Peer member, Watch watch) {
        boolean late = false;
        for (Sign sign : SIGNS) {
            double ratio = ratio(watch, sign);
            if (sidelined(member) ? ratio > RETURN_SHARE : ratio > 1 && !sign.stops) {
                late = true;
                watch.lateSign = sign;
            }
            int index = sign.ordinal();
            watch.worstNanos[index] = Math.max(watch.nanos[index], (long) (MEMORY * watch.worstNanos[index]));
        }
        watch.lateness = Math.clamp(watch.lateness + (late ? 1.0 : -0.5) / LATE_ROUNDS, 0, 1);
    }

    private double ratio(Watch watch, Sign sign) {
        double limit = Math.max(limitNanos[sign.ordinal()], (double) sign.allowedNanos(tuning, state.intervalNanos()));
        if (sign == Sign.SILENCE && watch.coldNanos > 0)
            limit = Math.max(limit, (double) tuning.stallAfter().toNanos());
        return watch.measure(sign) / limit;
    }

    /** Whether it has been silent for longer than it is allowed, whatever the others have shown. */
    boolean silent(Peer member) {
        Watch watch = watches.get(member);
        return watch != null && watch.audibleNanos == 0;
    }

    /** A sign that stops the others goes before mere lateness. */
    Score score(Peer member) {
        Watch watch = Objects.requireNonNull(watches.get(member));
        for (Sign sign : SIGNS) {
            if (sign.stops && ratio(watch, sign) >= 1) return new Score(ratio(watch, sign), sign, watch.measure(sign));
        }
        return new Score(watch.lateness, watch.lateSign, 0);
    }

    private boolean sidelined(Peer member) {
        return state.sidelined().contains(member.name());
    }
}
