package io.tidetable.core.member;

import io.tidetable.core.NodeConfig;
import io.tidetable.core.Tuning;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Host;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Ports;
import io.tidetable.core.port.Workers;
import io.tidetable.core.state.ClusterState;
import java.time.Duration;

/** What all roles of one incarnation share. */
public record Context(NodeConfig config, Ports ports, ClusterState state) {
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

    public void send(Peer to, Lane lane, Message message) {
        if (!state.wasExpelled(to)) ports.links().send(to, lane, new Envelope(state.generation(), message));
    }

    public void tellController(ToController message) {
        send(state.controller(), Lane.PROMPT, message);
    }

    public void hail(String address, Message message) {
        ports.links().hail(address, new Envelope(0, message));
    }

    /** Whether input is pushed back on. Updates have room beyond that. */
    public boolean memoryFull() {
        return ports.host().memoryPressure() >= 1;
    }

    /** Runs a task now and then for the rest of the incarnation. */
    public void every(Duration period, Runnable task) {
        host().after(period.toNanos(), () -> {
            task.run();
            every(period, task);
        });
    }
}
