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
import java.util.Set;
import java.util.stream.Collectors;

/** R11: works out up to which moment the committed epoch holds all input. {@code Leases} tells the members. */
public final class Freshness {
    /** After a loss, this many epochs at most come ahead of the beat. More would not end an overload. */
    private static final int CATCH_UP_TICKS = 4;

    /** They end once an epoch lacks no more than this part of an interval's input. */
    private static final int CAUGHT_UP_DIVISOR = 10;

    /** A commit is given this part of an interval to reach every node. */
    private static final int COMMIT_DIVISOR = 4;

    private static final class Input {

        /** All input that reached the member before this is committed. */
        long coveredNanos;

        /** All that its producers were given before this is committed, and all that its share of the sources held. */
        long sentNanos;

        /** The deal that gave it that share. */
        long deal = ToController.Outside.NO_DEAL;
    }

    private final LeaderContext context;
    private final ClusterState state;
    private final MissingSenders missing;
    private final long inheritedFreshNanos;
    private final Map<Peer, Input> inputs = new LinkedHashMap<>();

    /** Of the latest tick: each member's lag, and once the epoch has ended, the reports whose ranges it took. */
    private final Map<Peer, Long> lagNanos = new HashMap<>();

    private final Map<Peer, ToController.Report> taken = new HashMap<>();
    /** The members that got the latest tick. No other could take input before that tick. */
    private Set<Peer> asked = Set.of();

    private long tickNanos;
    private long closedTimestampEpoch;
    private long closedTimestampNanos;
    private long freshNanos;

    private long lostNanos;
    private int catchUpTicks;
    private boolean ended;
    private boolean first = true;

    /** @param inheritedFreshNanos the last {@link #freshNanos} that an earlier controller told this node */
    public Freshness(LeaderContext context, MissingSenders missing, long inheritedFreshNanos) {
        this.inheritedFreshNanos = inheritedFreshNanos;
        this.missing = missing;
        this.context = context;
        state = context.state();
        closedTimestampNanos = Lease.never(context.now());
        freshNanos = closedTimestampNanos;
    }

    /** Call after each decision. */
    public void follow() {
        if (missing.follow()) {
            catchUpTicks = state.committed() > 0 ? CATCH_UP_TICKS : 0;
            lostNanos = context.now();
            // An epoch that still lacked a member's word is made up for at once.
            ended &= !taken.isEmpty();
            taken.clear();
            // The lost member's senders may turn up at any other, whose earlier reports did not speak for them.
            inputs.values().forEach(input -> input.sentNanos = Math.min(input.sentNanos, freshNanos));
            inputs.keySet()
                    .retainAll(state.participants().stream().map(Member::peer).collect(Collectors.toSet()));
        }
        for (Member member : state.participants()) inputs.computeIfAbsent(member.peer(), _ -> unreported());
        first = false;
    }

    /** A newcomer has taken no input yet. Of the members that a new controller finds, nothing is known. */
    private Input unreported() {
        Input input = new Input();
        input.coveredNanos = first ? closedTimestampNanos : context.now();
        input.sentNanos = missing.noneSince(context.now()) ? input.coveredNanos : freshNanos;
        return input;
    }

    /** Call as an epoch ends. Whether a loss has just used up the slack, so that a move of partitions would make reads stale. */
    public boolean isCatchingUp() {
        long intervalNanos = state.intervalNanos();
        return catchUpTicks > 0
                && context.now() - lostNanos < CATCH_UP_TICKS * intervalNanos
                && context.now() - freshNanos > intervalNanos / 2;
    }

    /** Whether the next tick should come at once: the last epoch lacked input that a loss had held up, and that can be had now. */
    public boolean takeCatchUpTick() {
        if (catchUpTicks == 0 || !ended || !taken.isEmpty() || !missing.noneSince(context.now())) return false;
        boolean behind = tickNanos - freshNanos > state.intervalNanos() / CAUGHT_UP_DIVISOR;
        catchUpTicks = behind ? catchUpTicks - 1 : 0;
        ended = false;
        return behind;
    }

    /** Whether the open epoch needs no other after it to make reads fresh, and there is still time to commit it before they turn stale. */
    public boolean canDelayCommit() {
        long intervalNanos = state.intervalNanos();
        return context.now() + intervalNanos / COMMIT_DIVISOR < Lease.freshUntil(freshNanos, intervalNanos)
                && missing.noneSince(tickNanos)
                && lagNanos.keySet().containsAll(asked)
                && lagNanos.values().stream().allMatch(nanos -> nanos <= intervalNanos / CAUGHT_UP_DIVISOR);
    }

    /** Whether the last epoch has ended, and some member has yet to say how old the input is that it lacks. */
    public boolean awaitsAnswers() {
        return !taken.isEmpty();
    }

    public long directoryVersion() {
        return missing.directoryVersion();
    }

    public void ticked(long nanos, Set<Peer> asked) {
        this.asked = asked;
        tickNanos = nanos;
        ended = false;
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
            if (!asked.contains(entry.getKey())) input.coveredNanos = Math.max(input.coveredNanos, tickNanos);
            earliest = Math.min(earliest, input.coveredNanos);
        }
        closedTimestampNanos = Math.max(closedTimestampNanos, earliest);
        holds(reports, manifest);
    }

    /** The committed epoch holds all of these reports' input that counts as lag. */
    public void holds(Map<Peer, ToController.Report> reports, Manifest manifest) {
        closedTimestampEpoch = state.committed();
        ended = true;
        taken.putAll(reports);
        // A member's lag counts from the end of its ranges, so it says nothing if some of them were left out.
        taken.keySet().removeAll(manifest.leftOut());
        inputs.forEach((member, input) -> {
            if (!asked.contains(member) && tickCounts()) input.sentNanos = Math.max(input.sentNanos, tickNanos);
        });
        List.copyOf(lagNanos.keySet()).forEach(this::count);
        advance();
    }

    private void count(Peer member) {
        ToController.Report report = taken.remove(member);
        Input input = inputs.get(member);
        if (report == null || input == null || !tickCounts()) return;
        Sources.Lag outside = report.age().outside().lag();
        long ageNanos = Math.max(lagNanos.getOrDefault(member, 0L), outside.unsentNanos());
        for (Sources.Sent sent : outside.sent()) {
            long next = state.stream(new StreamId(sent.source(), sent.stream())).next();
            ageNanos = Math.max(ageNanos, sent.ageNanosAt(next));
        }
        input.sentNanos = tickNanos - ageNanos;
        input.deal = report.age().outside().deal();
    }

    private void advance() {
        if (!sharesAddUp() || !tickCounts()) return;
        long earliest =
                inputs.values().stream().mapToLong(input -> input.sentNanos).reduce(tickNanos, Math::min);
        freshNanos = Math.max(freshNanos, earliest);
    }

    /** Whether the answers to the latest tick speak for every sender. */
    private boolean tickCounts() {
        return tickNanos >= lostNanos && missing.noneSince(tickNanos);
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

    /** About when the members' reads turn stale. After an election they still go by what the last controller told them. */
    public long freshUntilNanos() {
        return Lease.freshUntil(Math.max(freshNanos, inheritedFreshNanos), state.intervalNanos());
    }

    /** All that was sent before this is committed. */
    public long freshNanos() {
        return freshNanos;
    }
}
