package io.tidetable.simulator.world;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayDeque;
import java.util.Deque;

/** The messages of one traffic class from one incarnation to another: in order and exactly once while both live, but as late as faults make it. */
final class Channel {
    private record Flying(Envelope envelope, long dueAt) {}

    private final PeerLinks sender;
    private final Server target;
    private final Peer to;
    private final TrafficClass trafficClass;
    private final World world;
    private final Deque<Flying> flying = new ArrayDeque<>(2);
    private boolean pumping;
    private boolean unacknowledged;
    private long progressAt;

    Channel(PeerLinks sender, Peer to, TrafficClass trafficClass) {
        this.sender = sender;
        this.world = sender.server.world;
        this.target = world.serverAt(to.address());
        this.to = to;
        this.trafficClass = trafficClass;
    }

    void send(Envelope envelope) {
        world.network.charge(sender.server, target, trafficClass, envelope, () -> launch(envelope));
    }

    private void launch(Envelope envelope) {
        if (!unacknowledged) progressAt = world.now();
        unacknowledged = true;
        long latency = target.equals(sender.server) ? 0 : world.network.latency(trafficClass);
        latency += sender.server.handicaps.trafficClassDelayNanos[trafficClass.ordinal()];
        latency += world.network.delayNanos(sender.server, target, trafficClass);
        flying.add(new Flying(world.network.launch(sender.server, target, envelope), world.now() + latency));
        if (!pumping) pumpAfter(latency);
    }

    long stalledNanos() {
        return unacknowledged ? world.now() - progressAt : 0;
    }

    /** What has left the sender already may still arrive. */
    void abandon() {
        for (int lost = world.dice.between(0, flying.size()); lost > 0; lost--) flying.removeLast();
    }

    void pumpAfter(long nanos) {
        pumping = true;
        world.timeline.after(nanos, this::pump);
    }

    private void pump() {
        pumping = false;
        Incarnation receiver = target.incarnation();
        if (receiver == null || !receiver.peer.equals(to)) {
            flying.clear();
            sender.undelivered(to);
            return;
        }
        if (!target.awake() || !world.network.open(sender.server, target)) {
            pumping = true;
            world.network.block(this);
            return;
        }
        while (!flying.isEmpty() && flying.element().dueAt <= world.now()) {
            if (sender.ended() && world.dice.chance(0.3)) flying.clear();
            else receiver.deliver(sender.self, flying.remove().envelope);
        }
        if (world.network.open(target, sender.server)) {
            progressAt = world.now();
            unacknowledged = !flying.isEmpty();
        } else if (flying.isEmpty()) {
            world.network.block(this);
        }
        if (!flying.isEmpty()) pumpAfter(flying.element().dueAt - world.now());
    }
}
