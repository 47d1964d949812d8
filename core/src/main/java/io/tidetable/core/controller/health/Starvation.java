package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Measures {@link HealthSignal#STARVATION}. {@link TaskTimes} times an epoch once it has committed, and a starved node's epochs take
 * seconds. So this goes by the heartbeats: while epochs are late, a node is starved if it waits for cores far longer than most, and
 * uses no more processor time than they do. One that waits behind its own work uses more, or uses all its cores, and would
 * pass that work to its successor.
 */
final class Starvation {
    /** A starved node waits for so much more of the time than most, and so many times as long. */
    private static final double MORE_OF_THE_TIME = 0.35;

    private static final double TIMES_AS_LONG = 2;

    /** Equal work takes about equal processor time. */
    private static final double EQUAL_USE = 1.2;

    private final ClusterState state;
    private final Tuning tuning;
    private final Map<Peer, Long> starvedNanos = new HashMap<>();

    Starvation(ClusterState state, Tuning tuning) {
        this.state = state;
        this.tuning = tuning;
    }

    /** @param heard each member's latest word */
    void age(long elapsedNanos, boolean epochsAreLate, Function<Peer, ToController.Cores> heard) {
        List<Peer> starved = starved(heard);
        // An epoch is late only some time after its cause, so half of the allowance may be used up before that.
        long mostNanos = HealthSignal.STARVATION.allowedNanos(tuning, state.intervalNanos()) / (epochsAreLate ? 1 : 2);
        starved.forEach(peer -> starvedNanos.putIfAbsent(peer, 0L));
        starvedNanos.replaceAll(
                (peer, nanos) -> Math.min(mostNanos, nanos + (starved.contains(peer) ? elapsedNanos : -elapsedNanos)));
        starvedNanos.values().removeIf(nanos -> nanos <= 0);
    }

    private List<Peer> starved(Function<Peer, ToController.Cores> heard) {
        List<Member> working = state.nodes().fitMembers();
        // Beside members that have no work, any that has would look starved.
        Set<Peer> owning = Set.copyOf(state.layout().owners());
        List<Member> owners = working.stream()
                .filter(member -> owning.contains(member.peer()))
                .toList();
        if (owners.isEmpty()) return List.of();
        ToDoubleFunction<Member> withheld = member -> heard.apply(member.peer()).withheldNanos();
        ToDoubleFunction<Member> used = member -> heard.apply(member.peer()).usedNanos() / member.weight();
        double usual = median(owners, withheld);
        double most = Math.max(usual + MORE_OF_THE_TIME * tuning.roundNanos(), TIMES_AS_LONG * usual);
        double fairUse = EQUAL_USE * median(owners, used);
        List<Peer> starved = working.stream()
                .filter(member ->
                        takenNanos(heard.apply(member.peer())) > most && used.applyAsDouble(member) <= fairUse)
                .map(Member::peer)
                .toList();
        int spare = Math.max(2, state.members().size() / 3) - (state.members().size() - working.size());
        return starved.size() <= spare ? starved : List.of();
    }

    /** Other programs can have taken only the time that the node has not used itself. */
    private long takenNanos(ToController.Cores cores) {
        if (cores.count() == 0) return cores.withheldNanos();
        return Math.min(cores.withheldNanos(), cores.count() * tuning.roundNanos() - cores.usedNanos());
    }

    private static double median(List<Member> members, ToDoubleFunction<Member> measure) {
        return members.stream().mapToDouble(measure).sorted().toArray()[members.size() / 2];
    }

    long nanos(Peer member) {
        return starvedNanos.getOrDefault(member, 0L);
    }
}
