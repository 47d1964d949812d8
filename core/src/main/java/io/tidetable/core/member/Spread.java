package io.tidetable.core.member;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * R16: how far the other nodes are known to have followed the decisions. This node confirms each commit and each routing version, and
 * its leases carry two marks. No node gives rows as current by a version before the one that has spread <em>fully</em>. No node that has
 * {@link Witnesses a witness} does so by a version before the one that has spread <em>nearly</em>, which one silent node does not hold up.
 *
 * <p>Pooled reads are the exception. The controller may name a moment for a commit, until which they get the epoch before. An
 * epoch is <em>revealed</em> once it has spread nearly and that moment has passed. All nodes thus switch at once, and no read waits.
 */
public final class Spread {
    private record Commit(long version, long epoch) {}

    /** One of the two marks. */
    public final class Mark {
        /** Those that it has yet to reach, oldest first. */
        private final Deque<Commit> commits = new ArrayDeque<>();

        private long reachedVersion;
        private long reachedEpoch;
        private long revealNanos;
        private long awaitedVersion;

        public boolean hasSpread(long version) {
            return version <= reachedVersion;
        }

        /** The newest epoch that has spread so far. */
        public long epoch() {
            return reachedEpoch;
        }

        /** P4: after this long, pooled reads get no earlier epoch than that either. */
        public long revealedInNanos() {
            return reachedEpoch == 0 ? 0 : Math.max(0, revealNanos - context.now());
        }

        /** Somebody waits for the present state to spread, so the controller is to say so at once, and not with the next lease. */
        public void hurry() {
            if (notableVersion <= Math.max(awaitedVersion, reachedVersion)) return;
            awaitedVersion = notableVersion;
            if (!untold) context.host().execute(Spread.this::tell);
            untold = true;
        }

        private long awaited() {
            return hasSpread(awaitedVersion) ? 0 : awaitedVersion;
        }

        private void reach(long version, long newestRevealNanos) {
            reachedVersion = Math.max(reachedVersion, version);
            while (!commits.isEmpty() && commits.getFirst().version <= version) {
                reachedEpoch = commits.removeFirst().epoch;
                revealNanos = newestRevealNanos;
            }
        }
    }

    /**
     * @param version of the commit
     * @param untilNanos on this node's clock, and erring on the early side
     * @param freshUntilNanos P6: when the epoch before turns stale
     */
    private record Hidden(long version, long untilNanos, long freshUntilNanos, long takeovers, int catalogVersion) {}

    private final Context context;
    private final ClusterState state;
    private final Witnesses witnesses;
    private final Vouches vouches;
    private final Mark fully = new Mark();
    private final Mark nearly = new Mark();
    private @Nullable ControllerClock clock;

    private @Nullable Hidden hidden;
    private long routingVersion;
    private long epoch;
    private long commitVersion;
    private long lastRemoved;
    private long removalVersion;
    private long followedVersion;
    private long takeovers;

    /** That of the last removal before the present controller's takeover. That controller knows whom it has removed itself. */
    private long inheritedRemovalVersion;

    /** That of the last commit or routing version. */
    private long notableVersion;

    private boolean untold;

    Spread(Context context, Witnesses witnesses, Vouches vouches) {
        this.context = context;
        this.witnesses = witnesses;
        this.vouches = vouches;
        state = context.state();
    }

    public Mark fully() {
        return fully;
    }

    public Mark nearly() {
        return nearly;
    }

    long notableVersion() {
        return notableVersion;
    }

    /** Call first after each change of the state. */
    public void follow() {
        followRemovals();
        if (routingVersion == state.routingVersion() && epoch == state.wholeEpoch()) return;
        if (epoch != state.wholeEpoch()) {
            commitVersion = state.version();
            var commit = new Commit(commitVersion, state.wholeEpoch());
            fully.commits.add(commit);
            nearly.commits.add(commit);
        }
        routingVersion = state.routingVersion();
        epoch = state.wholeEpoch();
        notableVersion = state.version();
        untold = true;
    }

    private void followRemovals() {
        long earlierRemovalVersion = removalVersion;
        if (lastRemoved != state.nodes().lastRemoved()) removalVersion = state.version();
        // A state that came whole does not tell which of its removals came before the takeover.
        if (takeovers != state.takeovers())
            inheritedRemovalVersion = state.version() == followedVersion + 1 ? earlierRemovalVersion : removalVersion;
        lastRemoved = state.nodes().lastRemoved();
        takeovers = state.takeovers();
        followedVersion = state.version();
    }

    /** Call once readers are served by the new state. */
    public void confirm() {
        witnesses.caughtUp();
        tell();
    }

    private void tell() {
        if (!untold) return;
        untold = false;
        context.tellController(new ToController.Follows(
                state.version(),
                fully.awaited(),
                nearly.awaited(),
                fully.hasSpread(inheritedRemovalVersion),
                vouches.running()));
    }

    /** Takes the moment for the next record, which is a commit, or a later moment for the last one. */
    void announced(Peer controller, ToMember.Reveal reveal, long freshUntilNanos) {
        if (clock == null || !clock.isOf(controller)) return;
        long untilNanos = clock.earliest(reveal.atNanos());
        if (hidden != null && hidden.version == reveal.version())
            hidden = new Hidden(
                    hidden.version, untilNanos, hidden.freshUntilNanos, hidden.takeovers, hidden.catalogVersion);
        else if (reveal.version() == state.version() + 1)
            hidden = new Hidden(
                    reveal.version(),
                    untilNanos,
                    freshUntilNanos,
                    state.takeovers(),
                    state.job().catalog().version());
    }

    /** Until when pooled reads may get the epoch before the newest. A deploy ends that, and so does a new controller, which knows nothing of it. */
    public OptionalLong hiddenUntilNanos() {
        return hidden != null
                        && hidden.version == commitVersion
                        && hidden.takeovers == state.takeovers()
                        && hidden.catalogVersion == state.job().catalog().version()
                ? OptionalLong.of(Math.min(hidden.untilNanos, hidden.freshUntilNanos))
                : OptionalLong.empty();
    }

    void renewed(Peer controller, ToMember.Lease lease) {
        if (clock != null && clock.isOf(controller)) clock.add(lease.clock(), context.now());
        else clock = new ControllerClock(controller, lease.clock(), context.now());
        long revealNanos = clock.latest(lease.revealNanos());
        fully.reach(lease.spreadVersion(), revealNanos);
        nearly.reach(lease.nearlySpreadVersion(), revealNanos);
    }
}
