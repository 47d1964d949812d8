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
 * R16: how far every node is known to have followed the decisions. This node confirms each commit and each routing version,
 * and its leases say which version has <em>spread</em>: no node gives rows as current by an earlier one.
 *
 * <p>Pooled reads are the exception. The controller may name a moment for a commit, until which they get the epoch before. An
 * epoch is <em>revealed</em> once it has spread and that moment has passed. All nodes thus switch at once, and no read waits.
 */
public final class Spread {
    private record Commit(long version, long epoch) {}

    /**
     * @param version of the commit
     * @param untilNanos on this node's clock, and erring on the early side
     * @param freshUntilNanos P6: when the epoch before turns stale
     */
    private record Hidden(long version, long untilNanos, long freshUntilNanos, long takeovers, int catalogVersion) {}

    private final Context context;
    private final ClusterState state;

    /** Those that have not spread yet, oldest first. */
    private final Deque<Commit> commits = new ArrayDeque<>();

    private long spreadVersion;
    private long spreadEpoch;
    private long revealNanos;
    private @Nullable ControllerClock clock;

    private @Nullable Hidden hidden;
    private long routingVersion;
    private long epoch;
    private long commitVersion;
    private long lastRemoved;
    private long removalVersion;

    /** That of the last commit or routing version.  */
    private long notableVersion;

    private long awaitedVersion;
    private boolean untold;

    Spread(Context context) {
        this.context = context;
        state = context.state();
    }

    /** Call first after each change of the state. */
    public void follow() {
        if (routingVersion == state.routingVersion() && epoch == state.wholeEpoch()) return;
        if (epoch != state.wholeEpoch()) {
            commitVersion = state.version();
            commits.add(new Commit(commitVersion, state.wholeEpoch()));
        }
        if (lastRemoved != state.nodes().lastRemoved()) removalVersion = state.version();
        lastRemoved = state.nodes().lastRemoved();
        routingVersion = state.routingVersion();
        epoch = state.wholeEpoch();
        notableVersion = state.version();
        untold = true;
    }

    /** Call once readers are served by the new state. */
    public void confirm() {
        if (!untold) return;
        untold = false;
        context.tellController(new ToController.Follows(
                state.version(), hasSpread(awaitedVersion) ? 0 : awaitedVersion, hasSpread(removalVersion)));
    }

    /** Somebody waits for the present state to spread, so the controller is to say so at once, and not with the next lease. */
    public void hurry() {
        if (notableVersion <= Math.max(awaitedVersion, spreadVersion)) return;
        awaitedVersion = notableVersion;
        if (!untold) context.host().execute(this::confirm);
        untold = true;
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
        spreadVersion = Math.max(spreadVersion, lease.spreadVersion());
        while (!commits.isEmpty() && commits.getFirst().version <= lease.spreadVersion()) {
            spreadEpoch = commits.removeFirst().epoch;
            revealNanos = clock.latest(lease.revealNanos());
        }
    }

    public boolean hasSpread(long version) {
        return version <= spreadVersion;
    }

    /** The newest epoch that has spread. */
    public long epoch() {
        return spreadEpoch;
    }

    /** P4: after this long, no node gives an earlier epoch than that as current. */
    public long revealedInNanos() {
        return spreadEpoch == 0 ? 0 : Math.max(0, revealNanos - context.now());
    }
}
