package io.tidetable.consensus.raft;

import io.tidetable.consensus.voters.Voter;
import io.tidetable.consensus.voters.VoterSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Tells a leader the last moment at which no successor can have been elected. A voter raises its term before it votes for
 * another. So if a majority answers calls that were sent after some moment with no later term, nobody had won by then.
 * That rests on no timeout.
 *
 * <p>Replies to appends show a term too, but wait for the follower's disk. So the leader also asks for the term alone.
 */
final class LeadConfirmations {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** The term was no higher than this at that moment. */
    private record Seen(long term, long nanos) {}

    private final Voter self;
    private final RaftServer.Division division;
    private final RaftLinks links;
    private final Map<RaftPeerId, Seen> byVoter = new HashMap<>();
    private final Set<Voter> asked = ConcurrentHashMap.newKeySet();
    private volatile Seen byMajority = new Seen(-1, 0);

    LeadConfirmations(Voter self, RaftServer.Division division, RaftLinks links) {
        this.self = self;
        this.division = division;
        this.links = links;
    }

    /** The last such moment for the lead of that term, if there is one yet. Never blocks. */
    OptionalLong confirmedNanos(long term) {
        Seen seen = byMajority;
        return seen.term == term ? OptionalLong.of(seen.nanos) : OptionalLong.empty();
    }

    /** Asks the other voters whenever this one leads, for as long as it runs. */
    void askWhile(BooleanSupplier running) {
        while (running.getAsBoolean()) {
            if (division.getInfo().isLeader()) {
                for (Voter member : Members.voterSet(division.getRaftConf()).all())
                    if (!member.equals(self) && asked.add(member)) Thread.startVirtualThread(() -> ask(member));
            }
            LockSupport.parkNanos(PERIOD.toNanos());
        }
    }

    private void ask(Voter member) {
        try {
            long sentNanos = System.nanoTime();
            answered(Members.id(member), links.askTerm(member), sentNanos);
        } catch (IOException _) {
            // A silent voter confirms nothing.
        } finally {
            asked.remove(member);
        }
    }

    /** A voter has answered a call that was sent at that time, and was then in that term. */
    synchronized void answered(RaftPeerId voter, long term, long sentNanos) {
        byVoter.merge(voter, new Seen(term, sentNanos), (old, seen) -> seen.nanos - old.nanos > 0 ? seen : old);
        long ownTerm = division.getInfo().getCurrentTerm();
        VoterSet voterSet = Members.voterSet(division.getRaftConf());
        // The voters must be those of that term.
        if (!division.getInfo().isLeader() || division.getInfo().getCurrentTerm() != ownTerm) return;
        byVoter.keySet().retainAll(voterSet.all().stream().map(Members::id).toList());
        byVoter.values().stream()
                .map(Seen::nanos)
                .filter(nanos -> voterSet.majority(member -> member.equals(self) || backs(member, ownTerm, nanos)))
                .max(Comparator.naturalOrder())
                .ifPresent(nanos -> byMajority = new Seen(ownTerm, nanos));
    }

    private boolean backs(Voter member, long term, long sinceNanos) {
        Seen seen = byVoter.get(Members.id(member));
        return seen != null && seen.term <= term && seen.nanos - sinceNanos >= 0;
    }
}
