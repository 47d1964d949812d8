package io.tidetable.core.controller;

import io.tidetable.core.NodeConfig;
import io.tidetable.core.Tuning;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Ports;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the controller's parts share for as long as it leads. Its state is the control log's, ahead of any member's. */
final class LeaderContext {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderContext.class);

    private final NodeConfig config;
    private final Ports ports;
    private final ClusterState state;
    private final Tally tally = new Tally();
    private final long startNanos;
    private boolean left;

    LeaderContext(NodeConfig config, Ports ports, ClusterState state) {
        this.config = config;
        this.ports = ports;
        this.state = state;
        startNanos = now();
    }

    NodeConfig config() {
        return config;
    }

    Peer self() {
        return config.self();
    }

    Tuning tuning() {
        return config.tuning();
    }

    Ports ports() {
        return ports;
    }

    ClusterState state() {
        return state;
    }

    Tally tally() {
        return tally;
    }

    long now() {
        return ports.host().nanos();
    }

    /** For how long this controller has led. */
    long sinceNanos() {
        return now() - startNanos;
    }

    void leave() {
        left = true;
    }

    /** Wraps a callback so that it does nothing once this controller no longer leads. */
    <T> Consumer<T> whileLeading(Consumer<T> callback) {
        return value -> {
            if (!left) callback.accept(value);
        };
    }

    void after(long nanos, Runnable task) {
        ports.host().after(nanos, () -> {
            if (!left) task.run();
        });
    }

    /** Only an epoch's messages wait for the receiver to know the generation. */
    void send(Peer to, Message message) {
        ports.links()
                .send(to, Lane.PROMPT, new Envelope(message instanceof ToRunner ? state.generation() : 0, message));
    }

    /** The decision that expels a member. The controller cannot expel its own node, and hands over the lead instead. */
    Optional<Decision> expel(Peer member, String why) {
        if (member.equals(self())) {
            ports.controlLog().resign();
            return Optional.empty();
        }
        LOG.warn("expelling {}: {}", member, why);
        return Optional.of(new Decision.Expel(member));
    }

    void hail(String address, ToMember message) {
        ports.links().hail(address, new Envelope(0, message));
    }
}
