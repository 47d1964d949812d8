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

    /** Between two followers' turns, and before the first, since followers hear a heartbeat at different times. */
    private static final long TURN_NANOS = Duration.ofMillis(60).toNanos();

    private record Death(RaftPeerId leader, long nanos) {}

    private final Seat self;
    private final RaftServer.Division division;
    private final RaftLinks links;
    private volatile @Nullable Death death;
    private @Nullable Long stoodAfterNanos;
    private long dueNanos = System.nanoTime();

    Elections(Seat self, RaftServer.Division division, RaftLinks links) {
        this.self = self;
        this.division = division;
        this.links = links;
    }

    /** Any thread. */
    void gone(String node) {
        RaftPeerId leader = division.getInfo().getLeaderId();
        boolean leads = seats().stream()
                .anyMatch(seat -> seat.node().equals(node) && Members.id(seat).equals(leader));
        if (leads) death = new Death(leader, System.nanoTime());
    }

    /** Stands for election if it is this follower's turn. Returns how soon to call again. */
    Duration look() {
        long now = System.nanoTime();
        // A follower that was itself held up has heartbeats waiting to be read.
        long waitNanos = now - dueNanos > TURN_NANOS ? TURN_NANOS : standOrWait(now);
        dueNanos = now + waitNanos;
        return Duration.ofNanos(waitNanos);
    }

    private long standOrWait(long now) {
        RaftPeerId leader = division.getInfo().getLeaderId();
        Long ledNanos = links.ledNanos();
        int turn = seats().stream()
                .filter(seat -> !Members.id(seat).equals(leader))
                .toList()
                .indexOf(self);
        if (leader == null || turn < 0 || ledNanos == null || ledNanos.equals(stoodAfterNanos))
            return LOYALTY.toNanos();
        Death known = death;
        boolean dead = known != null && known.leader.equals(leader);
        long turnNanos = (dead ? Objects.requireNonNull(known).nanos : ledNanos + LOYALTY.toNanos() + TURN_NANOS)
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
            if (!division.getInfo().isFollower()
                    || !division.getInfo().isAlive()
                    || !leader.equals(division.getInfo().getLeaderId())) return;
            try {
                // Ratis has no public call that starts with a trial vote.
                OpeningEntry.method(division, "changeToCandidate", boolean.class)
                        .invoke(division, certain);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("cannot stand for election", e);
            }
        }
    }

    private List<Seat> seats() {
        return Members.roster(division.getRaftConf()).seats();
    }
}
