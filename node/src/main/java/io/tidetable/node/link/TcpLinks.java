package io.tidetable.node.link;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.port.Host;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Links;
import io.tidetable.core.port.Peer;
import io.tidetable.node.net.Address;
import io.tidetable.node.net.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One incarnation's links. Each peer and lane has one connection, opened on first use. The prompt lane runs on
 * the protocol thread itself; the others are encoded and decoded on loops of their own.
 */
public final class TcpLinks implements Links, AutoCloseable {
    /** @param bulk the number of threads for the lanes other than the prompt one */
    public record Threads(Host host, EventLoop protocol, int bulk) {}

    private static final class Target {
        final Map<Lane, Link> lanes = new ConcurrentHashMap<>();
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
    private final Map<String, HailLine> hails = new ConcurrentHashMap<>();
    /** Never removed: an entry is small, and without it a peer that dials again would be heard twice. */
    private final Map<Long, Target> targets = new ConcurrentHashMap<>();

    private Consumer<Peer> onGone = _ -> {};

    /** @param receiver called on the protocol thread */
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
    public void send(Peer to, Lane lane, Envelope message) {
        Target target = target(to);
        if (target.forgotten) return;
        if (to.incarnation() == self.incarnation()) host.execute(() -> receiver.accept(self, message));
        else link(target, to, lane).send(message);
    }

    @Override
    public void flush() {
        for (Target target : targets.values()) {
            Link link = target.lanes.get(Lane.PROMPT);
            if (link != null) link.pumpIfDue();
        }
    }

    @Override
    public void hail(String address, Envelope message) {
        if (address.equals(self.address())) host.execute(() -> receiver.accept(self, message));
        else hails.computeIfAbsent(address, this::hailLine).send(message);
    }

    @Override
    public long stalledNanos(Peer peer) {
        Target target = targets.get(peer.incarnation());
        if (target == null || target.forgotten) return 0;
        long longest = 0;
        for (Link lane : target.lanes.values()) longest = Math.max(longest, lane.stalledNanos());
        return longest;
    }

    @Override
    public void prepare(Peer peer) {
        keepOpen(peer, Lane.PROMPT);
        keepOpen(peer, Lane.EPOCH);
    }

    @Override
    public boolean gone(Peer peer) {
        keepOpen(peer, Lane.PROMPT);
        Target target = target(peer);
        return !target.forgotten && target.death.noted();
    }

    private void keepOpen(Peer peer, Lane lane) {
        if (peer.incarnation() != self.incarnation() && !target(peer).forgotten)
            link(peer, lane).keepOpen();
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
        for (Link lane : target.lanes.values()) Transport.submit(lane.loop(), lane::close);
    }

    /** Call it before the protocol thread's loop is stopped, which has buffers to free too. */
    @Override
    public void close() {
        for (Target target : targets.values()) {
            for (Link lane : target.lanes.values())
                Transport.submit(lane.loop(), () -> {
                    lane.close();
                    lane.dropUnfinished();
                });
        }
        Transport.stop(bulk);
    }

    Peer self() {
        return self;
    }

    EventLoop loop(long incarnation, Lane lane) {
        if (lane == Lane.PROMPT) return protocol;
        return bulkLoops.get(Math.floorMod(incarnation + lane.ordinal(), bulkLoops.size()));
    }

    /** On the lane's loop. It makes no link, since the dialler has proved nothing yet. */
    boolean prefersOwnDial(long incarnation, Lane lane) {
        Target target = targets.get(incarnation);
        Link link = target == null ? null : target.lanes.get(lane);
        return link != null && link.prefersOwnDial();
    }

    Link link(Peer peer, Lane lane) {
        return link(target(peer), peer, lane);
    }

    /** The receiving end of one connection of hails, whose bytes are counted by themselves. */
    Link hailed(Peer from, Lane lane) {
        return newLink(from, lane, new Death(() -> {}));
    }

    private HailLine hailLine(String address) {
        return new HailLine(bulkLoops.getFirst(), route(address, Handshake.ANYONE, Lane.EPOCH));
    }

    private Target target(Peer peer) {
        Target known = targets.get(peer.incarnation());
        if (known != null) return known;
        Death death = new Death(() -> host.execute(() -> onGone.accept(peer)));
        return targets.computeIfAbsent(peer.incarnation(), _ -> new Target(death));
    }

    private Link link(Target target, Peer peer, Lane lane) {
        Link known = target.lanes.get(lane);
        return known != null ? known : target.lanes.computeIfAbsent(lane, _ -> newLink(peer, lane, target.death));
    }

    private Link newLink(Peer peer, Lane lane, Death death) {
        Dial.Route route = route(peer.address(), peer.incarnation(), lane);
        return new Link(loop(peer.incarnation(), lane), route, peer, host, receiver, death);
    }

    private Dial.Route route(String address, long incarnation, Lane lane) {
        return new Dial.Route(self, trust, Address.parse(address), incarnation, lane);
    }
}
