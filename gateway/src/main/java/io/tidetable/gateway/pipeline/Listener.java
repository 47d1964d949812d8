package io.tidetable.gateway.pipeline;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.Budgets;
import io.tidetable.gateway.limits.FairShares;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Intake;
import io.tidetable.gateway.limits.Rounds;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Latencies;
import io.tidetable.gateway.request.RequestMeters;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Sockets;
import io.tidetable.net.transport.Transport;
import io.tidetable.net.transport.Turns;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** Opens the gateway's ports, which share its threads and its budgets. */
public final class Listener {
    private static final int READ_BYTES = 16 << 10;

    private final EventLoopGroup loops;
    private final Gathering gathering;
    private final Sockets sockets;
    private final Optional<SslContext> tls;
    private final MeterRegistry registry;
    private final Latencies durations;
    private final Budgets budgets;
    private final ChannelGroup ports = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ChannelGroup served = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Map<String, Budget> connectionsByPort = new ConcurrentSkipListMap<>();
    private final Map<EventLoop, Rounds> rounds = new ConcurrentHashMap<>();
    private final Map<EventLoop, FairShares> shares = new ConcurrentHashMap<>();
    private final int maxConnections;

    public Listener(
            EventLoopGroup loops,
            Gathering gathering,
            Sockets sockets,
            Optional<SslContext> tls,
            int maxConnections,
            Budgets budgets,
            PrometheusMeterRegistry registry) {
        durations = RequestMeters.durations(registry);
        this.maxConnections = maxConnections;
        this.budgets = budgets;
        this.loops = loops;
        this.gathering = gathering;
        this.sockets = sockets;
        this.tls = tls;
        this.registry = registry;
        gauge(
                "requests.in.flight",
                "Requests being run; a read counts once for each key, or for each 4 KiB of narrow rows",
                budgets.inFlight());
        gauge("upload.bytes", "Memory held by large requests", budgets.uploads());
        gauge("reply.bytes", "Memory held by large replies", budgets.largeReplies());
        gauge("replies.waiting", "Replies that wait behind an earlier request", budgets.waitingReplies());
        gauge("unread.bytes", "Memory held by replies that clients are not reading", budgets.unread());
        gauge("pipelined.bytes", "Memory held by requests whose clients read no replies", budgets.pipelined());
    }

    /** Returns the address that was bound. */
    public InetSocketAddress listen(InetSocketAddress address, Protocol protocol) throws IOException {
        Budget connections = new Budget(maxConnections);
        gauge("connections", "Open connections", connections, "protocol", protocol.name());
        connectionsByPort.put(protocol.name(), connections);
        Budget probes = new Budget(GatewayLimits.PROBE_CONNECTIONS);
        RequestMeters meters = new RequestMeters(registry, durations, protocol.name());
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(sockets.server())
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 2048, READ_BYTES))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Transport.keepAlive(channel);
                        if (connections.tryTake(1)) {
                            channel.closeFuture().addListener(_ -> connections.giveBack(1));
                            serve(channel, protocol, protocol.handlers(channel, budgets.uploads()), meters);
                        } else {
                            turnAway(channel, protocol, probes, meters);
                        }
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess())
            throw new IOException(
                    "cannot listen for " + protocol.name() + " on " + address + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        ports.add(bound.channel());
        return (InetSocketAddress) bound.channel().localAddress();
    }

    /** The protocols whose ports have their limit of connections. Any thread. */
    public List<String> fullPorts() {
        return connectionsByPort.entrySet().stream()
                .filter(port -> port.getValue().isSpent())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Call it before the threads end, or Netty logs a stack trace for a connection that it can hand to none. */
    public void stopAccepting() {
        ports.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    public void closeConnections() {
        served.flush().close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    private void serve(Channel channel, Protocol protocol, List<ChannelHandler> decoders, RequestMeters meters) {
        served.add(channel);
        ChannelPipeline handlers = channel.pipeline();
        Turns turns = gathering.turnsOf(channel.eventLoop());
        Intake intake = new Intake(
                budgets.pipelined(),
                rounds.computeIfAbsent(channel.eventLoop(), loop -> new Rounds(loop, turns, gathering::turnNanos)),
                shares.computeIfAbsent(channel.eventLoop(), loop -> new FairShares(loop, turns, System::nanoTime))
                        .newShare());
        tls.ifPresent(context -> handlers.addLast(context.newHandler(channel.alloc())));
        handlers.addLast(new UnreadReplies(budgets.unread(), intake, protocol), intake);
        decoders.forEach(handlers::addLast);
        handlers.addLast(new Pipeline(intake, turns, this::countGathered, budgets, meters));
    }

    /** Without rounds, requests that come together are the caller's own batch, and gathering has saved nothing. */
    private void countGathered(int requests) {
        if (gathering.turnNanos() > 0) gathering.countPacket(requests);
    }

    /** Under TLS only those that may be probes get a message, since a handshake is the cost that the limit is there to spare. */
    private void turnAway(Channel channel, Protocol protocol, Budget probes, RequestMeters meters) {
        Failure full = Failure.Kind.BUSY.because("this port has its limit of " + maxConnections + " connections");
        List<ChannelHandler> decoders = new ArrayList<>(protocol.probeHandlers(budgets.uploads(), full));
        if (!decoders.isEmpty() && probes.tryTake(1)) {
            channel.closeFuture().addListener(_ -> probes.giveBack(1));
            decoders.add(new ProbeDeadline(protocol.turnAway(full), meters));
            serve(channel, protocol, decoders, meters);
        } else {
            meters.failed(full.kind());
            channel.writeAndFlush(
                            tls.isPresent() ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(protocol.turnAway(full)))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void gauge(String name, String description, Budget budget, String... tags) {
        Gauge.builder("tidetable.gateway." + name, budget, Budget::used)
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
