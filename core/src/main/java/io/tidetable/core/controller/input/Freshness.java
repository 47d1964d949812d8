package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.context.Manifest;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.input.Sources;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** R11: works out up to which moment the committed epoch holds all input. {@code Leases} tells the members. */
public final class Freshness {
    /** Producers get this part of an interval to send again what a member held when it was removed or fenced. */
    private static final int RESEND_DIVISOR = 2;

    /** After an unplanned loss producers must first notice it and dial busy nodes, so they get this many intervals from the end of the recovery. */
    private static final int RESEND_INTERVALS = 2;

    private static final class Input {
        boolean draining;

        /** All input that reached the member before this is committed. */
        long coveredNanos;

        /** All that its producers were given before this is committed, and all that its share of the sources held. */
        long sentNanos;

        /** The deal that gave it that share. */
        long deal = ToController.Outside.NO_DEAL;

        /** When it was told to refuse input, because it is leaving. A later tick reaches it after that news. */
        long refusingNanos = Long.MAX_VALUE;

        boolean mayHoldInput() {
            return Math.min(coveredNanos, sentNanos) <= refusingNanos;
        }
    }

    private final LeaderContext context;
    private final ClusterState state;
    private final MissingProducers missing;
    private final Map<Peer, Input> inputs = new LinkedHashMap<>();

    /** Of the latest tick: each member's lag, and once the epoch has ended, the reports whose ranges it took. */
    private final Map<Peer, Long> lagNanos = new HashMap<>();

    private final Map<Peer, ToController.Report> taken = new HashMap<>();
    private long tickNanos;
    private long closedTimestampEpoch;
    private long closedTimestampNanos;
    private long freshNanos;

    /** No member can report input that went with another, so an epoch that began before this is not fresh. */
    private long resentNanos;

    private boolean recovering;
    private boolean first = true;

    public Freshness(LeaderContext context) {
        this.context = context;
        state = context.state();
        closedTimestampNanos = Lease.never(context.now());
        freshNanos = closedTimestampNanos;
        resentNanos = closedTimestampNanos;
        missing = new MissingProducers(closedTimestampNanos);
    }

    /** Call after each decision. */
    public void follow() {
        List<Peer> participants =
                state.participants().stream().map(Member::peer).toList();
        List<Peer> lost = inputs.entrySet().stream()
                .filter(entry -> !entry.getValue().draining && !participants.contains(entry.getKey()))
                .map(Map.Entry::getKey)
                .filter(peer -> !state.isMember(peer) || state.fencedWithHistory(peer.name()))
                .toList();
        boolean lostBefore = first && state.committed() > 0 && !state.layout().settled();
        recovering |= lostBefore || !lost.isEmpty();
        if (lostBefore) missing.lostBeforeTakeover(context.now());
        lost.forEach(peer -> missing.lost(peer, context.now()));
        missing.follow(participants, context.now());
        boolean left = inputs.entrySet().stream()
                .anyMatch(entry -> !participants.contains(entry.getKey())
                        && entry.getValue().mayHoldInput());
        inputs.keySet().retainAll(participants);
        if (left) resentNanos = Math.max(resentNanos, context.now() + state.intervalNanos() / RESEND_DIVISOR);
        if (recovering) resentNanos = context.now() + RESEND_INTERVALS * state.intervalNanos();
        recovering &= !state.layout().settled();
        for (Member member : state.participants()) {
            Input input = inputs.computeIfAbsent(member.peer(), _ -> unreported());
            input.draining = member.draining();
            input.refusingNanos =
                    state.leaving(member.name()) ? Math.min(input.refusingNanos, context.now()) : Long.MAX_VALUE;
        }
        first = false;
    }

    /** A newcomer has taken no input yet. Of the members that a new controller finds, nothing is known. */
    private Input unreported() {
        Input input = new Input();
        input.coveredNanos = first ? closedTimestampNanos : context.now();
        input.sentNanos = input.coveredNanos;
        return input;
    }

    public void heard(Peer member, ToController.Producers producers) {
        missing.heard(member, producers, context.now());
    }

    public long allProducers() {
        return missing.total(context.now());
    }

    public void ticked(long nanos) {
        tickNanos = nanos;
        lagNanos.clear();
        taken.clear();
    }

    /** Returns whether this was the last word that an ended epoch waited for, so that the members should be told. */
    public boolean lagged(Peer member, long nanos) {
        lagNanos.put(member, nanos);
        if (!taken.containsKey(member)) return false;
        count(member);
        advance();
        return taken.isEmpty();
    }

    /** Call once the epoch of the latest tick has committed, or was not needed. */
    public void ended(Map<Peer, ToController.Report> reports, Manifest manifest) {
        long earliest = context.now();
        for (Map.Entry<Peer, Input> entry : inputs.entrySet()) {
            Input input = entry.getValue();
            Long leftBehind = manifest.leftBehindNanos().get(entry.getKey());
            // A member reported after the tick, so the tick less an age is never later than that input's arrival.
            if (leftBehind != null) input.coveredNanos = Math.max(input.coveredNanos, tickNanos - leftBehind);
            earliest = Math.min(earliest, input.coveredNanos);
        }
        closedTimestampNanos = Math.max(closedTimestampNanos, earliest);
        holds(reports, manifest);
    }

    /** The committed epoch holds all of these reports' input that counts as lag. */
    public void holds(Map<Peer, ToController.Report> reports, Manifest manifest) {
        closedTimestampEpoch = state.committed();
        taken.putAll(reports);
        // A member's lag counts from the end of its ranges, so it says nothing if some of them were left out.
        taken.keySet().removeAll(manifest.leftOut());
        List.copyOf(lagNanos.keySet()).forEach(this::count);
        advance();
    }

    private void count(Peer member) {
        ToController.Report report = taken.remove(member);
        Input input = inputs.get(member);
        if (report == null || input == null) return;
        Sources.Lag outside = report.age().outside().lag();
        long ageNanos = Math.max(lagNanos.getOrDefault(member, 0L), outside.unsentNanos());
        for (Sources.Sent sent : outside.sent()) {
            long next = state.stream(new StreamId(sent.source(), sent.stream())).next();
            for (Sources.Step step : sent.steps())
                if (step.offset() > next) ageNanos = Math.max(ageNanos, step.ageNanos());
        }
        input.sentNanos = tickNanos - ageNanos;
        input.deal = report.age().outside().deal();
    }

    private void advance() {
        if (!sharesAddUp() || tickNanos < Math.max(resentNanos, missing.untilNanos())) return;
        long earliest =
                inputs.values().stream().mapToLong(input -> input.sentNanos).reduce(tickNanos, Math::min);
        freshNanos = Math.max(freshNanos, earliest);
    }

    /** Whether the members together fetch all outside input. They may not if they divided it by different lists of fetchers. */
    private boolean sharesAddUp() {
        return allOfDeal(ToController.Outside.NO_DEAL) || allOfDeal(state.deal());
    }

    private boolean allOfDeal(long deal) {
        return inputs.values().stream().allMatch(input -> input.deal == deal);
    }

    /** The committed epoch for which {@link #closedTimestampNanos} and {@link #freshNanos} hold. */
    public long closedTimestampEpoch() {
        return closedTimestampEpoch;
    }

    /** All input that reached the cluster before this is committed. */
    public long closedTimestampNanos() {
        return closedTimestampNanos;
    }

    /** All that was sent before this is committed. */
    public long freshNanos() {
        return freshNanos;
    }
}
