package io.tidetable.core.controller.context;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.deputy.Dispatch;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.FromController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Program;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the controller's parts share for as long as it leads. Its state is the control log's, ahead of any member's. */
public final class LeaderContext {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderContext.class);

    private final NodeConfig config;
    private final Ports ports;
    private final ClusterState state;
    private final Supplier<Map<Integer, Program>> programs;
    private final Dispatch dispatch;
    private final Tally tally = new Tally();
    private final long startNanos;
    private boolean left;

    public LeaderContext(NodeConfig config, Ports ports, ClusterState state, Supplier<Map<Integer, Program>> programs) {
        this.programs = programs;
        this.config = config;
        this.ports = ports;
        this.state = state;
        dispatch = new Dispatch(config, ports, state);
        startNanos = now();
    }

    public NodeConfig config() {
        return config;
    }

    public Peer self() {
        return config.self();
    }

    public Tuning tuning() {
        return config.tuning();
    }

    public Ports ports() {
        return ports;
    }

    public ClusterState state() {
        return state;
    }

    /** The current job, if this node has loaded it. */
    public Optional<Program> program() {
        return Optional.ofNullable(programs.get().get(state.job().number()));
    }

    public Tally tally() {
        return tally;
    }

    public long now() {
        return ports.host().nanos();
    }

    /** For how long this controller has led. */
    public long sinceNanos() {
        return now() - startNanos;
    }

    /** The members that are voters, of which one is the next controller. */
    public List<Peer> voters() {
        return ports.controlLog().voters().stream()
                .map(state::member)
                .filter(Objects::nonNull)
                .map(Member::peer)
                .toList();
    }

    public void leave() {
        left = true;
    }

    /** Wraps a callback so that it does nothing once this controller no longer leads. */
    public <T> Consumer<T> whileLeading(Consumer<T> callback) {
        return value -> {
            if (!left) callback.accept(value);
        };
    }

    public void after(long nanos, Runnable task) {
        ports.host().after(nanos, () -> runWhileLeading(task));
    }

    /** As {@link io.tidetable.core.spi.Host#continueWith}. */
    public void continueWith(Runnable rest) {
        ports.host().continueWith(() -> runWhileLeading(rest));
    }

    private void runWhileLeading(Runnable task) {
        if (!left) task.run();
    }

    public void send(Peer to, FromController message) {
        dispatch.send(to, message);
    }

    public Dispatch dispatch() {
        return dispatch;
    }

    /** The decision that removes a member. The controller cannot remove its own node, and hands over the lead instead. */
    public Optional<Decision> remove(Peer member, String why) {
        if (member.equals(self())) {
            ports.controlLog().resign();
            return Optional.empty();
        }
        LOG.warn("removing {}: {}", member, why);
        return Optional.of(new Decision.Remove(member));
    }

    public void sendDiscovery(String address, ToMember message) {
        ports.links().sendDiscovery(address, new Envelope(0, message));
    }
}
