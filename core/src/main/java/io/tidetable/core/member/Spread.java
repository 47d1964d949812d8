package io.tidetable.core.member;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * R16: how far every node is known to have followed the decisions. This node confirms each commit and each routing version,
 * and its leases say which version has <em>spread</em>: no node gives rows as current by an earlier one.
 */
public final class Spread {
    private record Commit(long version, long epoch) {}

    private final Context context;
    private final ClusterState state;

    /** Those that have not spread yet, oldest first. */
    private final Deque<Commit> commits = new ArrayDeque<>();

    private long spreadVersion;
    private volatile long spreadEpoch;
    private long routingVersion;
    private long epoch;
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
        if (epoch != state.wholeEpoch()) commits.add(new Commit(state.version(), state.wholeEpoch()));
        if (lastRemoved != state.lastRemoved()) removalVersion = state.version();
        lastRemoved = state.lastRemoved();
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

    void reached(long version) {
        spreadVersion = Math.max(spreadVersion, version);
        while (!commits.isEmpty() && hasSpread(commits.getFirst().version)) spreadEpoch = commits.removeFirst().epoch;
    }

    public boolean hasSpread(long version) {
        return version <= spreadVersion;
    }

    /** P4: no node gives an earlier epoch than this as current. Any thread. */
    public long epoch() {
        return spreadEpoch;
    }
}
