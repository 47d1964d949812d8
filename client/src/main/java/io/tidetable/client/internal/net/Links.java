package io.tidetable.client.internal.net;

import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.tidetable.client.ClientOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A client's connections, made when first needed, and which nodes have lately failed it. Event loop only. */
public final class Links {
    /** Events and scans have connections of their own, so that point requests never queue behind them. */
    public enum TrafficClass {
        POINT,
        BULK
    }

    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ClientOptions options;
    private final EventLoop loop;
    private final Packets packets;
    private final ClusterView view;
    private final Class<? extends SocketChannel> channelType;
    private final HostNames names;
    private final List<Map<String, Link>> trafficClasses = List.of(new HashMap<>(), new HashMap<>());
    private final Map<String, Long> suspectedAt = new HashMap<>();

    /** The node that gave the last map, if it was cut off and has not failed since. */
    private Optional<String> cutOff = Optional.empty();

    Links(
            ClientOptions options,
            EventLoop loop,
            Packets packets,
            ClusterView view,
            Class<? extends SocketChannel> channelType,
            HostNames names) {
        this.names = names;
        this.options = options;
        this.loop = loop;
        this.packets = packets;
        this.view = view;
        this.channelType = channelType;
    }

    Link to(String address, TrafficClass trafficClass, long now) {
        Map<String, Link> links = trafficClasses.get(trafficClass.ordinal());
        Link link = links.get(address);
        if (link == null || (link.failed() && now - link.failedNanos() > RECONNECT_NANOS)) {
            int turn = link == null ? 0 : link.nextTurn();
            link = new Link(address, options, loop, packets, view, names);
            links.put(address, link);
            link.connect(channelType, turn);
        }
        return link;
    }

    public void suspect(String address, long now) {
        suspectedAt.put(address, now);
        if (cutOff.filter(address::equals).isPresent()) cutOff = Optional.empty();
    }

    /** @param current false if that node is cut off from the control majority */
    void gaveMap(String address, boolean current, long now) {
        if (!current) suspect(address, now);
        cutOff = current ? Optional.empty() : Optional.of(address);
    }

    /** A node that is suspected only of being cut off, unless a node with a controller has answered since. The others may be silent. */
    Optional<String> answersCutOff(long now) {
        return cutOff.filter(address -> isSuspected(address, now));
    }

    private boolean isSuspected(String address, long now) {
        Long since = suspectedAt.get(address);
        return since != null && now - since <= SUSPICION_NANOS;
    }

    /** The address at that turn, or the next that is not suspected, if there is one. */
    public String choose(List<String> addresses, int turn, long now) {
        for (int i = 0; i < addresses.size(); i++) {
            String address = addresses.get(Math.floorMod(turn + i, addresses.size()));
            if (!isSuspected(address, now)) return address;
        }
        return addresses.get(Math.floorMod(turn, addresses.size()));
    }

    /** Says whether any node is late. */
    boolean sweep(long now) {
        boolean anyLate = false;
        for (Link link : all()) {
            if (!link.sweep(now)) continue;
            suspect(link.address(), now);
            anyLate = true;
        }
        return anyLate;
    }

    boolean idle() {
        return all().stream().allMatch(Link::idle);
    }

    void close() {
        all().forEach(link -> link.fail("the client was closed"));
    }

    private List<Link> all() {
        List<Link> all = new ArrayList<>();
        trafficClasses.forEach(trafficClass -> all.addAll(trafficClass.values()));
        return all;
    }
}
