package io.tidetable.core.member;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.deputy.Uplink;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.engine.Workers;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What all roles of one incarnation share. */
public record Context(
        NodeConfig config,
        Ports ports,
        ClusterState state,
        InputPressure inputPressure,
        Waits waits,
        SyncTimes syncTimes,
        Uplink uplink) {
    public Context(NodeConfig config, Ports ports, ClusterState state) {
        this(
                config,
                ports,
                state,
                new InputPressure(ports),
                new Waits(config.tuning(), ports.host().nanos()),
                new SyncTimes(ports.host().nanos()),
                new Uplink(config.self(), ports, state));
    }

    public Peer self() {
        return config.self();
    }

    public Tuning tuning() {
        return config.tuning();
    }

    public Host host() {
        return ports.host();
    }

    public Workers workers() {
        return ports.workers();
    }

    public long now() {
        return ports.host().nanos();
    }

    public void send(Peer to, TrafficClass trafficClass, Message message) {
        if (!state.nodes().wasRemoved(to))
            ports.links().send(to, trafficClass, new Envelope(state.format(), state.routingVersion(), message));
    }

    /** Up to so many of the other members that pass the test, from the next by name onward and around. */
    List<Peer> nextMembers(Predicate<Member> which, int count) {
        String own = self().name();
        return Stream.concat(
                        state.members().stream().filter(member -> member.name().compareTo(own) > 0),
                        state.members().stream().filter(member -> member.name().compareTo(own) < 0))
                .filter(which)
                .limit(count)
                .map(Member::peer)
                .toList();
    }

    public void tellController(ToController message) {
        uplink.send(message);
    }

    public void sendDiscovery(String address, Message message) {
        ports.links().sendDiscovery(address, new Envelope(0, message));
    }

    /** Whether input is pushed back on. Updates have room beyond that. */
    public boolean memoryFull() {
        return inputPressure.get() >= 1;
    }

    /** Runs a task now and then for the rest of the incarnation. */
    public void every(Duration period, Runnable task) {
        host().after(period.toNanos(), () -> {
            task.run();
            every(period, task);
        });
    }
}
