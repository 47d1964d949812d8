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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One incarnation's links. Each peer and lane has a connection each way, opened on first use. The prompt lane runs on
 * the protocol thread itself; the others are encoded and decoded on loops of their own.
 */
public final class TcpLinks implements Links, AutoCloseable {
    /** @param bulk the number of threads for the lanes other than the prompt one */
    public record Threads(Host host, EventLoop protocol, int bulk) {}

    private record Source(long incarnation, Lane lane) {}

    private record Target(Map<Lane, Outbound> lanes, Death gone) {}

    private final Peer self;
    private final PeerTrust trust;
    private final Host host;
    private final EventLoop protocol;
    private final BiConsumer<Peer, Envelope> receiver;
    private final EventLoopGroup bulk;
    private final List<EventLoop> bulkLoops;
    private final Map<String, HailLine> hails = new ConcurrentHashMap<>();
    private final Map<Long, Target> targets = new ConcurrentHashMap<>();
    private final Set<Long> forgotten = ConcurrentHashMap.newKeySet();
    /** Never removed: an entry is small, and without it a peer that dials again would be heard twice. */
    private final Map<Source, Inbound> sources = new ConcurrentHashMap<>();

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
        if (forgotten.contains(to.incarnation())) return;
        if (to.incarnation() == self.incarnation()) host.execute(() -> receiver.accept(self, message));
        else outbound(to, lane).send(message);
    }

    @Override
    public void hail(String address, Envelope message) {
        if (address.equals(self.address())) host.execute(() -> receiver.accept(self, message));
        else hails.computeIfAbsent(address, this::hailLine).send(message);
    }

    @Override
    public long stalledNanos(Peer peer) {
        Target target = targets.get(peer.incarnation());
        if (target == null) return 0;
        long longest = 0;
        for (Outbound lane : target.lanes.values()) longest = Math.max(longest, lane.stalledNanos());
        return longest;
    }

    @Override
    public void prepare(Peer peer) {
        if (peer.incarnation() == self.incarnation() || forgotten.contains(peer.incarnation())) return;
        if (!target(peer).lanes.containsKey(Lane.PROMPT))
            outbound(peer, Lane.PROMPT).open();
    }

    @Override
    public boolean gone(Peer peer) {
        prepare(peer);
        Target target = targets.get(peer.incarnation());
        return target != null && target.gone.noted();
    }

    @Override
    public void onGone(Consumer<Peer> listener) {
        onGone = listener;
    }

    @Override
    public void forget(Peer peer) {
        if (!forgotten.add(peer.incarnation())) return;
        Target target = targets.remove(peer.incarnation());
        if (target != null) close(target);
        for (Lane lane : Lane.values()) {
            Inbound inbound = sources.get(new Source(peer.incarnation(), lane));
            if (inbound != null) Transport.submit(inbound.loop(), inbound::disconnect);
        }
    }

    /** Call it before the protocol thread's loop is stopped, which has buffers to free too. */
    @Override
    public void close() {
        targets.values().forEach(TcpLinks::close);
        for (Inbound inbound : sources.values())
            Transport.submit(inbound.loop(), () -> {
                inbound.disconnect();
                inbound.dropUnfinished();
            });
        Transport.stop(bulk);
    }

    Peer self() {
        return self;
    }

    EventLoop loop(long incarnation, Lane lane) {
        if (lane == Lane.PROMPT) return protocol;
        return bulkLoops.get(Math.floorMod(incarnation + lane.ordinal(), bulkLoops.size()));
    }

    /** A hail's bytes are counted by themselves. */
    Inbound inbound(Peer from, Lane lane, boolean hail) {
        Supplier<Inbound> fresh = () -> new Inbound(loop(from.incarnation(), lane), from, host, receiver);
        return hail ? fresh.get() : sources.computeIfAbsent(new Source(from.incarnation(), lane), _ -> fresh.get());
    }

    private HailLine hailLine(String address) {
        return new HailLine(bulkLoops.getFirst(), route(address, Handshake.ANYONE, Lane.EPOCH));
    }

    private Target target(Peer peer) {
        return targets.computeIfAbsent(
                peer.incarnation(),
                _ -> new Target(new ConcurrentHashMap<>(), new Death(() -> host.execute(() -> onGone.accept(peer)))));
    }

    private Outbound outbound(Peer to, Lane lane) {
        Target target = target(to);
        return target.lanes.computeIfAbsent(
                lane,
                _ -> new Outbound(
                        loop(to.incarnation(), lane), route(to.address(), to.incarnation(), lane), host, target.gone));
    }

    private Dial.Route route(String address, long incarnation, Lane lane) {
        return new Dial.Route(self, trust, Address.parse(address), incarnation, lane);
    }

    private static void close(Target target) {
        for (Outbound lane : target.lanes.values()) Transport.submit(lane.loop(), lane::close);
    }
}
