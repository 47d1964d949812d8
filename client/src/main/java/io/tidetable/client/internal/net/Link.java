package io.tidetable.client.internal.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.RefusedException;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.RemoteClock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one node, used once. Requests wait until the hello is answered, so one that is lost before then
 * is known not to have arrived. They also wait while the socket is full: encoding a producer's whole window at once
 * would hold up the loop for seconds, and its progress reports with it. {@link Packets} says when they leave.
 */
public final class Link extends SimpleChannelInboundHandler<ByteBuf> {
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long NAME_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long HELLO_ID = 0;

    private record Pending(long id, Exchange exchange, long sentNanos) {}

    private final String address;
    private final ClientOptions options;
    private final EventLoop loop;
    private final Packets packets;
    private final ClusterView view;
    private final HostNames names;
    private final RemoteClock nodeClock = new RemoteClock();
    private final Packets.Next nextPacket = new Packets.Next(this::flush);
    /** Not an open-addressed map, in which consecutive ids form one run that each removal walks. Linked, or after one burst each sweep would walk a huge table. */
    private final Map<Long, Pending> pending = new LinkedHashMap<>();

    private final Deque<Pending> unwritten = new ArrayDeque<>();
    private @Nullable Channel channel;
    private @Nullable ByteBuf out;
    private @Nullable String failure;
    /** Why trying again is of no use, if that is so. */
    private Reply.@Nullable Refused refusal;

    private @Nullable InetAddress reached;
    private Format format = Format.CURRENT;
    private int turn;
    private boolean checkingName;
    private long nameCheckedNanos = System.nanoTime() - NAME_CHECK_NANOS;
    private long failedNanos;
    private boolean ready;
    private boolean namedCluster;
    private boolean answered = true;
    private long unansweredSince;
    private long lastId = HELLO_ID;
    private long highestAnswered = HELLO_ID;

    Link(String address, ClientOptions options, EventLoop loop, Packets packets, ClusterView view, HostNames names) {
        this.names = names;
        this.view = view;
        this.packets = packets;
        this.address = address;
        this.options = options;
        this.loop = loop;
    }

    /** @throws IllegalArgumentException unless it is {@code host:port} */
    public static InetSocketAddress parse(String address) {
        if (!address.matches(".+:\\d{1,5}"))
            throw new IllegalArgumentException("'" + address + "' is not an address of the form HOST:PORT");
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, colon).replaceAll("^\\[|]$", "");
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(address.substring(colon + 1)));
    }

    /** @param turn chooses among the addresses of a name that has several */
    void connect(Class<? extends SocketChannel> channelType, int turn) {
        this.turn = turn;
        InetSocketAddress remote = remote();
        Future<List<InetAddress>> found = names.find(remote.getHostString(), loop);
        var unused = found.addListener(done -> {
            if (!done.isSuccess()) notConnected(done.cause());
            else if (!failed())
                connect(
                        channelType,
                        remote,
                        found.getNow().get(Math.floorMod(turn, found.getNow().size())));
        });
    }

    /** For the link that replaces this one: the same address of the name if a node has answered there, and otherwise the next. */
    int nextTurn() {
        return ready ? turn : turn + 1;
    }

    private InetSocketAddress remote() {
        JobRoute route = view.route();
        return parse(route == null ? address : route.nodeOf(address));
    }

    /** Nodes may restart on each other's addresses. The one that says it is not the owner may then be another than the one of this name. */
    private void checkName() {
        long now = System.nanoTime();
        if (checkingName || now - nameCheckedNanos < NAME_CHECK_NANOS) return;
        checkingName = true;
        Future<List<InetAddress>> found = names.find(remote().getHostString(), loop);
        var unused = found.addListener(done -> {
            checkingName = false;
            nameCheckedNanos = System.nanoTime();
            if (done.isSuccess() && !found.getNow().contains(reached)) fail("its name has another address now");
        });
    }

    private void connect(Class<? extends SocketChannel> channelType, InetSocketAddress remote, InetAddress host) {
        JobRoute route = view.route();
        reached = host;
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(channelType)
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                // A buffer that shrank to the usual packet would often be filled, which costs another system call.
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 2048, 64 << 10))
                .handler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel socket) {
                        if (route != null) socket.pipeline().addLast(new JobPreamble(route.job()));
                        SslContext tls = options.tls();
                        if (tls != null)
                            socket.pipeline()
                                    .addLast(tls.newHandler(socket.alloc(), remote.getHostString(), remote.getPort()));
                        else if (!options.credentials().secret().isEmpty())
                            socket.pipeline().addLast(new SecretGuard());
                        socket.pipeline()
                                .addLast(
                                        new LengthFieldBasedFrameDecoder(Limits.FRAME_BYTES + 4, 0, 4, 0, 4),
                                        Link.this);
                    }
                })
                .connect(host, remote.getPort());
        // With no socket to be had, Netty returns a stand-in that cannot be closed, and would tell another thread.
        if (connecting.cause() != null) {
            notConnected(connecting.cause());
            return;
        }
        channel = connecting.channel();
        var unused = connecting.addListener(done -> {
            if (!done.isSuccess()) notConnected(done.cause());
        });
    }

    /** Never answers the exchange before it returns. */
    void send(Exchange exchange, long now) {
        if (failure != null) {
            String why = failure;
            Reply.Refused refused = refusal;
            loop.execute(refused != null ? () -> exchange.onReply(refused) : () -> exchange.onLost(false, why));
            return;
        }
        Pending entry = new Pending(++lastId, exchange, now);
        pending.put(entry.id, entry);
        if (answered) unansweredSince = now;
        answered = false;
        if (unwritten.isEmpty() && writable()) write(entry);
        else unwritten.add(entry);
    }

    private boolean writable() {
        return ready && channel != null && channel.isWritable();
    }

    private void writeWaiting() {
        while (!unwritten.isEmpty() && writable()) {
            Pending entry = unwritten.removeFirst();
            if (!pending.containsKey(entry.id)) continue;
            if (entry.exchange.superseded()) {
                pending.remove(entry.id);
                entry.exchange.onLost(false, "it was sent another way");
            } else write(entry);
        }
    }

    /** Netty says so in the middle of a flush, where writing more would nest and keep the loop from its other work. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (writable() && !unwritten.isEmpty()) {
            var unused = loop.schedule(this::writeWaiting, 0, TimeUnit.NANOSECONDS);
        }
    }

    /** Withdraws what has been given up, and ends a connection that has long been silent. Says whether anything is late. */
    boolean sweep(long now) {
        boolean anyLate = false;
        List<Pending> abandoned = new ArrayList<>();
        for (Pending entry : pending.values()) {
            boolean late = entry.exchange.late(now - entry.sentNanos);
            anyLate |= late;
            entry.exchange.waits(now - entry.sentNanos, entry.id < highestAnswered);
            if (entry.exchange.abandons(now, late)) abandoned.add(entry);
        }
        abandoned.forEach(entry -> pending.remove(entry.id));
        abandoned.forEach(entry -> entry.exchange.onLost(ready, address + " did not answer"));
        // Calls with short deadlines end before they are late, and must get a silent node noticed all the same.
        if (!anyLate && (abandoned.isEmpty() || answered)) return false;
        if (answered) unansweredSince = now;
        answered = false;
        if (now - unansweredSince > SILENCE_NANOS) fail("it is silent");
        return true;
    }

    String address() {
        return address;
    }

    boolean idle() {
        return pending.isEmpty();
    }

    boolean failed() {
        return failure != null;
    }

    long failedNanos() {
        return failedNanos;
    }

    void fail(String cause) {
        String why = "cannot reach " + address + ": " + cause;
        end(why).forEach(entry -> entry.exchange.onLost(ready, why));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        buffer().writeInt(Request.MAGIC);
        Credentials credentials = options.credentials();
        write(new Request.Hello(HELLO_ID, Format.CURRENT.number(), credentials.account(), credentials.secret()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        Reply reply = Reply.CODECS.in(format).read(frame);
        answered = true;
        if (reply instanceof Reply.OlderNode older) {
            fallBack(older.format());
            return;
        }
        if (reply instanceof Reply.Clock clock) nodeClock.heard(clock.nanos(), System.nanoTime());
        if (reply instanceof Reply.Gather gather) {
            packets.gather(nextPacket, gather.wanted() && !failed());
            return;
        }
        if (!ready) {
            onHello(reply);
            return;
        }
        highestAnswered = Math.max(highestAnswered, reply.id());
        if (reply instanceof Reply.Refused refused && refused.reason() == Refusal.NOT_OWNER) checkName();
        Pending entry = pending.remove(reply.id());
        if (entry != null) entry.exchange.onReply(reply);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(
                ready
                        ? "the connection closed"
                        : "it closed the connection at once; check the port and whether it uses TLS");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(describe(cause));
    }

    private void notConnected(Throwable cause) {
        if (cause instanceof RefusedException refused) {
            refusal = new Reply.Refused(HELLO_ID, refused.reason(), String.valueOf(refused.getMessage()));
            onHello(refusal);
        } else fail(describe(cause));
    }

    /** During an upgrade, the nodes are clients of the previous release's nodes. */
    private void fallBack(int nodesFormat) {
        if (nodesFormat >= Format.OLDEST_PEER.number()) format = Format.of(nodesFormat, Reply.class);
        else
            onHello(new Reply.Refused(
                    HELLO_ID, Refusal.INVALID, "this client is too new for " + address + ": upgrade the nodes first"));
    }

    private void onHello(Reply reply) {
        if (reply instanceof Reply.Refused refused) {
            end(refused.message()).forEach(entry -> entry.exchange.onReply(refused));
            return;
        }
        ready = true;
        writeWaiting();
    }

    private List<Pending> end(String why) {
        if (failure != null) return List.of();
        failure = why;
        failedNanos = System.nanoTime();
        packets.gather(nextPacket, false);
        if (channel != null) {
            var unused = channel.close();
        }
        List<Pending> lost = new ArrayList<>(pending.values());
        lost.sort(Comparator.comparingLong(Pending::id));
        pending.clear();
        unwritten.clear();
        return lost;
    }

    /** Another cluster may have taken over this address, and its numbers of tables and epochs mean other things. */
    private void write(Pending entry) {
        if (!namedCluster && view.cluster() != 0) {
            namedCluster = true;
            write(new Request.MeantFor(HELLO_ID, view.cluster()));
        }
        Request request = entry.exchange.request(entry.id, nodeClock);
        Optional<String> objection = Request.CODECS.objection(format, request);
        if (objection.isEmpty()) write(request);
        else {
            pending.remove(entry.id);
            loop.execute(() -> entry.exchange.onReply(new Reply.Refused(entry.id, Refusal.INVALID, objection.get())));
        }
    }

    private void write(Request request) {
        ByteBuf buffer = buffer();
        int start = buffer.writerIndex();
        Request.CODECS.in(format).write(buffer.writeInt(0), request);
        buffer.setInt(start, buffer.writerIndex() - start - Integer.BYTES);
        // Large requests get a buffer each, rather than one that is copied as it grows.
        if (buffer.readableBytes() > 1 << 16) flush();
    }

    private ByteBuf buffer() {
        if (out == null) out = Objects.requireNonNull(channel).alloc().ioBuffer(512);
        packets.written(nextPacket);
        return out;
    }

    void flush() {
        if (out == null || channel == null) return;
        ByteBuf full = out;
        out = null;
        var unused = channel.writeAndFlush(full);
    }

    /** By its first cause: a failed handshake's own message says nothing of the certificate. */
    private static String describe(Throwable cause) {
        if (cause.getCause() != null) return describe(cause.getCause());
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
