package io.tidetable.node.link;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.Links;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One incarnation's links. Each peer and traffic class has one connection, opened on first use. The prompt traffic class runs on
 * the protocol thread itself; the others are encoded and decoded on loops of their own.
 */
public final class TcpLinks implements Links, AutoCloseable {
    /** @param bulk the number of threads for the traffic classes other than the prompt one */
    public record Threads(Host host, EventLoop protocol, int bulk) {}

    private static final class Target {
        final Map<TrafficClass, Link> trafficClasses = new ConcurrentHashMap<>();
        final Death death;
        volatile boolean forgotten;

        Target(Death death) {
            this.death = death;
        }
    }

    private final Peer self;
    private final PeerTrust trust;
    private final Host host;
    private final EventLoop protocol;
    private final BiConsumer<Peer, Envelope> receiver;
    private final EventLoopGroup bulk;
    private final List<EventLoop> bulkLoops;
    private final Map<String, DiscoveryLine> discoveryLines = new ConcurrentHashMap<>();
    /** Never removed: an entry is small, and without it a peer that dials again would be heard twice. */
    private final Map<Long, Target> targets = new ConcurrentHashMap<>();

    private Consumer<Peer> onGone = _ -> {};

    /** @param receiver called on the protocol thread, except with a pulse */
    public TcpLinks(Peer self, PeerTrust trust, Threads threads, BiConsumer<Peer, Envelope> receiver) {
        this.self = self;
        this.trust = trust;
        this.host = threads.host;
        this.protocol = threads.protocol;
        this.receiver = receiver;
        bulk = Transport.loops("bulk", threads.bulk);
        bulkLoops = Stream.generate(bulk::next).limit(threads.bulk).toList();
    }

    @Override
    public void send(Peer to, TrafficClass trafficClass, Envelope message) {
        Target target = target(to);
        if (target.forgotten) return;
        if (to.incarnation() == self.incarnation()) deliver(self, message);
        else link(target, to, trafficClass).send(message);
    }

    @Override
    public void deliver(Peer from, Envelope message) {
        Inbound.handOver(host, message, () -> receiver.accept(from, message));
    }

    @Override
    public void flush() {
        for (Target target : targets.values()) {
            Link link = target.trafficClasses.get(TrafficClass.PROMPT);
            if (link != null) link.pumpIfDue();
        }
    }

    @Override
    public void sendDiscovery(String address, Envelope message) {
        if (address.equals(self.address())) host.execute(() -> receiver.accept(self, message));
        else discoveryLines.computeIfAbsent(address, this::discoveryLine).send(message);
    }

    @Override
    public long stalledNanos(Peer peer) {
        Target target = targets.get(peer.incarnation());
        if (target == null || target.forgotten) return 0;
        long longest = 0;
        for (Link trafficClass : target.trafficClasses.values())
            longest = Math.max(longest, trafficClass.stalledNanos());
        return longest;
    }

    @Override
    public void prepare(Peer peer) {
        keepOpen(peer, TrafficClass.PROMPT);
        keepOpen(peer, TrafficClass.EPOCH);
    }

    @Override
    public boolean gone(Peer peer) {
        keepOpen(peer, TrafficClass.PROMPT);
        Target target = target(peer);
        return !target.forgotten && target.death.noted();
    }

    private void keepOpen(Peer peer, TrafficClass trafficClass) {
        if (peer.incarnation() != self.incarnation() && !target(peer).forgotten)
            link(peer, trafficClass).keepOpen();
    }

    @Override
    public void onGone(Consumer<Peer> listener) {
        onGone = listener;
    }

    @Override
    public void forget(Peer peer) {
        Target target = target(peer);
        if (target.forgotten) return;
        target.forgotten = true;
        for (Link trafficClass : target.trafficClasses.values())
            Transport.submit(trafficClass.loop(), trafficClass::close);
    }

    /** Call it before the protocol thread's loop is stopped, which has buffers to free too. */
    @Override
    public void close() {
        for (Target target : targets.values()) {
            for (Link trafficClass : target.trafficClasses.values())
                Transport.submit(trafficClass.loop(), () -> {
                    trafficClass.close();
                    trafficClass.dropUnfinished();
                });
        }
        Transport.stop(bulk);
    }

    Peer self() {
        return self;
    }

    EventLoop loop(long incarnation, TrafficClass trafficClass) {
        if (trafficClass == TrafficClass.PROMPT) return protocol;
        return bulkLoops.get(Math.floorMod(incarnation + trafficClass.ordinal(), bulkLoops.size()));
    }

    /** On the link's loop. It makes no link, since the dialler has proved nothing yet. */
    boolean prefersOwnDial(long incarnation, TrafficClass trafficClass) {
        Target target = targets.get(incarnation);
        Link link = target == null ? null : target.trafficClasses.get(trafficClass);
        return link != null && link.prefersOwnDial();
    }

    Link link(Peer peer, TrafficClass trafficClass) {
        return link(target(peer), peer, trafficClass);
    }

    /** The receiving end of one connection of discovery messages, whose bytes are counted by themselves. */
    Link discovered(Peer from, TrafficClass trafficClass) {
        return newLink(from, trafficClass, new Death(() -> {}));
    }

    private DiscoveryLine discoveryLine(String address) {
        return new DiscoveryLine(bulkLoops.getFirst(), route(address, Handshake.ANYONE, TrafficClass.EPOCH));
    }

    private Target target(Peer peer) {
        Target known = targets.get(peer.incarnation());
        if (known != null) return known;
        Death death = new Death(() -> host.execute(() -> onGone.accept(peer)));
        return targets.computeIfAbsent(peer.incarnation(), _ -> new Target(death));
    }

    private Link link(Target target, Peer peer, TrafficClass trafficClass) {
        Link known = target.trafficClasses.get(trafficClass);
        return known != null
                ? known
                : target.trafficClasses.computeIfAbsent(trafficClass, _ -> newLink(peer, trafficClass, target.death));
    }

    private Link newLink(Peer peer, TrafficClass trafficClass, Death death) {
        Dial.Route route = route(peer.address(), peer.incarnation(), trafficClass);
        return new Link(loop(peer.incarnation(), trafficClass), route, peer, host, receiver, death);
    }

    private Dial.Route route(String address, long incarnation, TrafficClass trafficClass) {
        return new Dial.Route(self, trust, Address.parse(address), incarnation, trafficClass);
    }
}
