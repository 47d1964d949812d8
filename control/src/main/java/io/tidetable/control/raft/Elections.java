package io.tidetable.control.raft;

import io.tidetable.control.seats.Seat;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Times a follower's elections. Ratis sleeps for a random timeout and only then looks whether that long has passed in silence,
 * so it may depose a leader that pauses for 200 ms, and take 1.4 s to replace one that has died. Here the followers stand in
 * turn: at once if the leader's process has ended, and else at a fixed silence. Ratis's own timer is the fallback.
 */
final class Elections {
    /** No follower backs a candidate before this much silence: a pause of 300 ms, on top of the 175 between two heartbeats. */
    static final Duration LOYALTY = Duration.ofMillis(500);

    /** Followers hear a heartbeat at different times, and look at their clocks late, by up to this much. */
    private static final long SKEW_NANOS = Duration.ofMillis(60).toNanos();

    /**
     * Between two followers' turns. A first request for votes runs cold code on both sides, and takes up to 170 ms. One
     * who stands before it has arrived splits the vote, which then waits for Ratis's timer.
     */
    private static final long TURN_NANOS = Duration.ofMillis(250).toNanos();

    private record Death(RaftPeerId leader, long nanos) {}

    private record Reign(RaftPeerId leader, long term) {}

    private final Seat self;
    private final RaftServer.Division division;
    private final RaftLinks links;
    private volatile @Nullable Death death;
    private volatile @Nullable Reign reign;
    private @Nullable Long stoodAfterNanos;
    private long dueNanos = System.nanoTime();

    Elections(Seat self, RaftServer.Division division, RaftLinks links) {
        this.self = self;
        this.division = division;
        this.links = links;
    }

    /** Any thread. */
    void gone(String node) {
        RaftPeerId leader = leader();
        boolean leads = seats().stream()
                .anyMatch(seat -> seat.node().equals(node) && Members.id(seat).equals(leader));
        if (leader != null && leads) death = new Death(leader, System.nanoTime());
    }

    /** Stands for election if it is this follower's turn. Returns how soon to call again. */
    Duration look() {
        long now = System.nanoTime();
        // A follower that was itself held up has heartbeats waiting to be read.
        long waitNanos = now - dueNanos > SKEW_NANOS ? SKEW_NANOS : standOrWait(now);
        dueNanos = now + waitNanos;
        return Duration.ofNanos(waitNanos);
    }

    private long standOrWait(long now) {
        RaftPeerId leader = leader();
        Long ledNanos = links.ledNanos();
        int turn = seats().stream()
                .filter(seat -> !Members.id(seat).equals(leader))
                .toList()
                .indexOf(self);
        if (leader == null || turn < 0 || ledNanos == null || ledNanos.equals(stoodAfterNanos))
            return LOYALTY.toNanos();
        Death known = death;
        boolean dead = known != null && known.leader.equals(leader);
        long turnNanos = (dead ? Objects.requireNonNull(known).nanos : ledNanos + LOYALTY.toNanos() + SKEW_NANOS)
                + turn * TURN_NANOS;
        if (now < turnNanos) return turnNanos - now;
        death = null;
        stoodAfterNanos = ledNanos;
        stand(leader, dead);
        return LOYALTY.toNanos();
    }

    /** @param certain whether to skip the trial vote, which the others would refuse so soon after a heartbeat */
    private void stand(RaftPeerId leader, boolean certain) {
        synchronized (division) {
            if (!division.getInfo().isFollower() || !division.getInfo().isAlive() || !leader.equals(leader())) return;
            try {
                // Ratis has no public call that starts with a trial vote.
                OpeningEntry.method(division, "changeToCandidate", boolean.class)
                        .invoke(division, certain);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot stand for election", e);
            }
        }
    }

    /** The leader of the present term. Ratis forgets it when its own timer starts a trial vote, even one that is refused. */
    private @Nullable RaftPeerId leader() {
        long term = division.getInfo().getCurrentTerm();
        RaftPeerId leader = division.getInfo().getLeaderId();
        if (leader != null) reign = new Reign(leader, term);
        Reign last = reign;
        return last != null && last.term == term ? last.leader : null;
    }

    private List<Seat> seats() {
        return Members.roster(division.getRaftConf()).seats();
    }
}
