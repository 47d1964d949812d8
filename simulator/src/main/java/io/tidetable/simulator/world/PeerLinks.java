package io.tidetable.simulator.world;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Links;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.time.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One incarnation's {@link Links}. */
final class PeerLinks implements Links {
    private static final int TRAFFIC_CLASSES = TrafficClass.values().length;

    final Server server;
    final Peer self;
    private final World world;
    private final ProtocolThread protocol;
    private final Map<Peer, Channel[]> channels = new HashMap<>();
    private final Set<Peer> forgotten = new HashSet<>();
    private final Set<Peer> asked = new HashSet<>();
    private Consumer<Peer> onGone = _ -> {};

    PeerLinks(Server server, Peer self, ProtocolThread protocol) {
        this.server = server;
        this.self = self;
        this.world = server.world;
        this.protocol = protocol;
    }

    @Override
    public void send(Peer to, TrafficClass trafficClass, Envelope message) {
        if (ended() || forgotten.contains(to)) return;
        Channel[] trafficClasses = channels.computeIfAbsent(to, _ -> new Channel[TRAFFIC_CLASSES]);
        if (trafficClasses[trafficClass.ordinal()] == null)
            trafficClasses[trafficClass.ordinal()] = new Channel(this, to, trafficClass);
        trafficClasses[trafficClass.ordinal()].send(message);
    }

    @Override
    public void deliver(Peer from, Envelope message) {
        Incarnation receiver = server.incarnation();
        if (!ended() && receiver != null) receiver.deliver(from, message);
    }

    @Override
    public void sendDiscovery(String address, Envelope message) {
        if (ended()) return;
        Server target = world.serverAt(address);
        Envelope sent = world.network.launch(server, target, message);
        int copies = world.dice.chance(0.9) ? 1 : 2 * world.dice.between(0, 1);
        for (int copy = 0; copy < copies; copy++) {
            long detour = world.dice.chance(0.03) ? world.dice.spread(Timeline.MILLI, 4 * Timeline.SECOND) : 0;
            detour += world.network.sicknessNanos(server, target);
            world.timeline.after(world.network.latency(TrafficClass.PROMPT) + detour, () -> {
                Incarnation receiver = target.incarnation();
                if (receiver != null && world.network.open(server, target)) receiver.deliver(self, sent);
            });
        }
    }

    @Override
    public long stalledNanos(Peer peer) {
        Channel[] trafficClasses = channels.get(peer);
        long longest = 0;
        if (trafficClasses != null) {
            for (Channel channel : trafficClasses)
                if (channel != null) longest = Math.max(longest, channel.stalledNanos());
        }
        return longest;
    }

    @Override
    public boolean gone(Peer peer) {
        Server target = world.serverAt(peer.address());
        if (target.handicaps.rejects && !target.equals(server)) return true;
        // As in the real links, the first question makes a connection.
        boolean linked = !asked.add(peer) || channels.containsKey(peer);
        Incarnation there = target.incarnation();
        return (there == null || !there.peer.equals(peer) || target.handicaps.slandered)
                && linked
                && target.powered()
                && !target.handicaps.firewalled
                && world.network.connected(server, target);
    }

    @Override
    public void onGone(Consumer<Peer> listener) {
        onGone = listener;
    }

    /** A message has found nobody at the peer's address. */
    void undelivered(Peer peer) {
        if (gone(peer)) protocol.execute(() -> onGone.accept(peer));
    }

    @Override
    public void forget(Peer peer) {
        forgotten.add(peer);
        Channel[] trafficClasses = channels.remove(peer);
        if (trafficClasses != null) for (Channel channel : trafficClasses) if (channel != null) channel.abandon();
    }

    boolean ended() {
        return protocol.ended();
    }
}
