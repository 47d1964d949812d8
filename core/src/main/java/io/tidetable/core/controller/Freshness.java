package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Sources;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.StreamId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** R11: works out up to which moment the committed epoch holds all input. {@link Leases} tells the members. */
final class Freshness {
    /** Producers get this part of an interval to send again what a member held when it was expelled or sidelined. */
    private static final int RESEND_DIVISOR = 2;

    /** After an unplanned loss they must first notice it and dial busy nodes, so they get this many from the end of the recovery. */
    private static final int RESEND_INTERVALS = 2;

    private static final class Input {
        boolean draining;

        /** All input that reached the member before this is committed. */
        long coveredNanos;

        /** All that its share of the sources held before this is committed. */
        long fetchedNanos;

        /** The deal that gave it that share. */
        long deal = ToController.Outside.NO_DEAL;
    }

    private final Office office;
    private final ClusterState state;
    private final Map<Peer, Input> inputs = new LinkedHashMap<>();
    private long horizonEpoch;
    private long horizonNanos;
    private long freshNanos;

    /** No member can report input that went with another, so an epoch that began before this is not fresh. */
    private long resentNanos;

    private boolean recovering;
    private List<String> sidelined = List.of();
    private boolean first = true;

    Freshness(Office office) {
        this.office = office;
        state = office.state();
        horizonNanos = Lease.never(office.now());
        freshNanos = horizonNanos;
        resentNanos = horizonNanos;
    }

    /** Call after each decision. */
    void follow() {
        recovering |= inputs.entrySet().stream()
                .anyMatch(entry -> !entry.getValue().draining && !state.isMember(entry.getKey()));
        recovering |= first && state.committed() > 0 && !state.layout().settled();
        boolean left = inputs.keySet().removeIf(peer -> !state.isMember(peer));
        if (left || (!first && !sidelined.containsAll(state.sidelined())))
            resentNanos = Math.max(resentNanos, office.now() + state.intervalNanos() / RESEND_DIVISOR);
        if (recovering) resentNanos = office.now() + RESEND_INTERVALS * state.intervalNanos();
        recovering &= !state.layout().settled();
        sidelined = List.copyOf(state.sidelined());
        for (Member member : state.members())
            inputs.computeIfAbsent(member.peer(), _ -> unreported()).draining = member.draining();
        first = false;
    }

    /** A newcomer has taken no input yet. Of the members that a new controller finds, nothing is known. */
    private Input unreported() {
        Input input = new Input();
        input.coveredNanos = first ? horizonNanos : office.now();
        input.fetchedNanos = input.coveredNanos;
        return input;
    }

    /** Call once the epoch of that tick has committed, or was not needed. */
    void fetched(Peer member, ToController.Report report, long tickNanos) {
        Input input = inputs.get(member);
        if (input == null) return;
        Sources.Lag lag = report.outside().lag();
        long ageNanos = Math.max(report.queuedNanos(), lag.unsentNanos());
        for (Sources.Sent sent : lag.sent()) {
            long next = state.stream(new StreamId(sent.source(), sent.stream())).next();
            for (Sources.Step step : sent.steps())
                if (step.offset() > next) ageNanos = Math.max(ageNanos, step.ageNanos());
        }
        input.fetchedNanos = tickNanos - ageNanos;
        input.deal = report.outside().deal();
    }

    /** The committed epoch holds each of these members' input up to that moment. The horizon is the earliest of all. */
    void covered(Map<Peer, Long> upToNanos, long tickNanos) {
        long earliest = office.now();
        for (Map.Entry<Peer, Input> entry : inputs.entrySet()) {
            Input input = entry.getValue();
            input.coveredNanos = Math.max(input.coveredNanos, upToNanos.getOrDefault(entry.getKey(), Long.MIN_VALUE));
            earliest = Math.min(earliest, input.coveredNanos);
        }
        horizonNanos = Math.max(horizonNanos, earliest);
        long fetched =
                inputs.values().stream().mapToLong(input -> input.fetchedNanos).reduce(horizonNanos, Math::min);
        if (sharesAddUp() && tickNanos >= resentNanos) freshNanos = Math.max(freshNanos, fetched);
        horizonEpoch = state.committed();
    }

    /** Shares of different deals, or those that are left when a member has gone, leave some of the input out. */
    private boolean sharesAddUp() {
        return allOfDeal(ToController.Outside.NO_DEAL) || allOfDeal(state.deal());
    }

    private boolean allOfDeal(long deal) {
        return inputs.values().stream().allMatch(input -> input.deal == deal);
    }

    /** The epoch that the two times speak of. */
    long horizonEpoch() {
        return horizonEpoch;
    }

    /** All input that reached the cluster before this is committed. */
    long horizonNanos() {
        return horizonNanos;
    }

    /** The horizon, held back by input that waits outside. */
    long freshNanos() {
        return freshNanos;
    }
}
