package io.tidetable.node.port;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.UpdateIntake;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.net.transport.Transport;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Request;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One incarnation's client connections. Requests are handled on the loops that read them. */
public final class ClientPort implements AutoCloseable {
    static final int MAX_READ_BYTES = 64 << 10;

    private static final SparseLog LOG = new SparseLog(ClientPort.class);

    private final ClientPolicy policy;
    private final EventLoop protocol;
    private final Gathering gathering;
    private final BiConsumer<Request, Caller> node;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Map<EventLoop, Mailbox> mailboxes = new ConcurrentHashMap<>();
    private final Map<EventLoop, ReadBatch> readBatches = new ConcurrentHashMap<>();
    private final Map<EventLoop, PacketBuffers> buffers = new ConcurrentHashMap<>();
    private final Consumer<Lookups> reads;
    private final UpdateIntake updates;
    private final Budget requestBudget;
    private final ReplyBudget replyBudget;

    /**
     * @param protocol the loop from which most late replies come
     * @param reads answers what it can of a batch; the node then gets the rest one by one
     */
    public ClientPort(
            ClientPolicy policy,
            EventLoop protocol,
            Gathering gathering,
            BiConsumer<Request, Caller> node,
            Consumer<Lookups> reads,
            UpdateIntake updates) {
        this.policy = policy;
        this.protocol = protocol;
        this.gathering = gathering;
        this.node = node;
        this.reads = reads;
        this.updates = updates;
        requestBudget = new Budget(policy.limits().bufferBytes());
        replyBudget = new ReplyBudget(policy.limits().bufferBytes());
    }

    /**
     * Adds the handlers for a client whose first bytes are yet to be passed on.
     *
     * @param admitted told once the client has said who it is
     */
    public void accept(Channel channel, ReadBuffers reading, boolean encrypted, Runnable admitted) {
        channels.add(channel);
        boolean room = channels.size() <= limits().connections();
        channel.config().setWriteBufferWaterMark(ReplyWriter.PAUSE);
        reading.serveClient(buffers(channel.eventLoop()));
        if (encrypted)
            channel.pipeline().addLast(policy.tls().orElseThrow().server().newHandler(channel.alloc()));
        ClientSession session = new ClientSession(channel, this, hello -> {
            Greeting greeting = greet(hello, channel, encrypted, room);
            if (greeting instanceof Greeting.TurnedAway away)
                LOG.warn("turned away a client from {}: {}", channel.remoteAddress(), away.message());
            else admitted.run();
            return greeting;
        });
        channel.pipeline().addLast(new RequestDecoder(session, requestBudget), session);
    }

    public int connections() {
        return channels.size();
    }

    /** When this returns, no request is being handled any more. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
        buffers.forEach((loop, spares) -> Transport.submit(loop, spares::release));
    }

    void handle(Request request, Caller caller) {
        if (request instanceof Request.RunBackupTask task)
            Thread.startVirtualThread(() -> caller.reply(policy.backups().apply(task)));
        else node.accept(request, caller);
    }

    UpdateIntake updates() {
        return updates;
    }

    Mailbox mailbox(EventLoop loop) {
        return mailboxes.computeIfAbsent(loop, _ -> new Mailbox(loop, gathering.turnsOf(loop), protocol));
    }

    PacketBuffers buffers(EventLoop loop) {
        return buffers.computeIfAbsent(loop, _ -> new PacketBuffers());
    }

    ReadBatch readBatch(EventLoop loop) {
        return readBatches.computeIfAbsent(loop, _ -> new ReadBatch(loop, gathering.turnsOf(loop), reads, meters()));
    }

    Gathering gathering() {
        return gathering;
    }

    ReplyBudget replyBudget() {
        return replyBudget;
    }

    Optional<Catalog> catalog() {
        return policy.catalog().get();
    }

    String job() {
        return policy.job();
    }

    Accounts accounts() {
        return policy.accounts();
    }

    ClientLimits limits() {
        return policy.limits();
    }

    RequestMeters meters() {
        return policy.meters();
    }

    private Greeting greet(Request.Hello hello, Channel channel, boolean encrypted, boolean room) {
        Optional<String> unserved = Dialect.objection(hello.wireVersion());
        if (unserved.isPresent()) return new Greeting.TurnedAway(Refusal.INVALID, unserved.get());
        if (policy.tls().isPresent() && !encrypted)
            return new Greeting.TurnedAway(Refusal.UNAUTHENTICATED, "this node takes only TLS connections");
        if (!room)
            return new Greeting.TurnedAway(
                    Refusal.BUSY, "this node has its limit of " + limits().connections() + " connections");
        return policy.accounts()
                .authenticate(hello.account(), hello.secret(), channel)
                .<Greeting>map(Greeting.Welcomed::new)
                .orElseGet(() -> new Greeting.TurnedAway(
                        Refusal.UNAUTHENTICATED,
                        hello.account().isEmpty() ? "this node needs credentials" : "unknown account or wrong secret"));
    }
}
