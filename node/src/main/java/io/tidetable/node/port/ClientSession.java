package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidetable.core.spi.Caller;
import io.tidetable.gateway.request.Latencies;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.net.transport.Transport;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.frame.UpdateFrame;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.kind.StreamKind;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection: who it is, what it may ask, and what it is still owed. */
final class ClientSession extends ChannelInboundHandlerAdapter implements Caller, RequestDecoder.Listener {
    private record Open(Latencies.Series timer, long arrivedNanos) {}

    private static final Logger AUDIT = LoggerFactory.getLogger("audit");
    private static final SparseLog LOG = new SparseLog(ClientSession.class);

    private final Channel channel;
    private final ClientPort port;
    private final Mailbox mailbox;
    private final ReadBatch readBatch;
    private final Queue<Request> waitingReads = new ArrayDeque<>();
    /** What answers the reads that have waited for an epoch. They go before {@link #waitingReads}, which came later. */
    private final Queue<Runnable> resumed = new ArrayDeque<>();

    private final ReplyWriter replies;
    private final Function<Request.Hello, Greeting> greeter;
    private final Map<Long, Open> open = new HashMap<>();
    private final BuiltInInput builtInInput;
    private volatile @Nullable Account account;

    private volatile long cluster;
    private boolean turnedAway;
    private boolean mayRead;
    private boolean mayReadAllJobs;
    private boolean mayUpdate;
    private @Nullable ArrivedUpdates arriving;
    private Dialect dialect = Dialect.CURRENT;
    private int inFlight;
    private boolean resuming;
    private int packetRequests;
    private boolean toldToGather;
    /** The request that is being handled on this thread, until it is answered. */
    private @Nullable Request current;

    private long arrivedNanos;

    ClientSession(Channel channel, ClientPort port, Function<Request.Hello, Greeting> greeter) {
        this.channel = channel;
        this.port = port;
        this.greeter = greeter;
        builtInInput = new BuiltInInput(channel);
        mailbox = port.mailbox(channel.eventLoop());
        readBatch = port.readBatch(channel.eventLoop());
        replies = new ReplyWriter(channel, port.replyBudget(), port.buffers(channel.eventLoop()));
    }

    @Override
    public void reply(Reply reply) {
        boolean onLoop = channel.eventLoop().inEventLoop();
        Request request = onLoop ? current : null;
        if (request == null || request.id() != reply.id()) {
            if (onLoop && resuming) answerLate(reply);
            else mailbox.post(this, () -> answerLate(reply));
            return;
        }
        current = null;
        answer(reply, port.meters().timer(request), arrivedNanos);
    }

    @Override
    public void whenRoom(Runnable answer) {
        if (channel.eventLoop().inEventLoop() && (current != null || resuming)) {
            answer.run();
            return;
        }
        mailbox.post(this, () -> {
            resumed.add(answer);
            answerReads();
        });
    }

    @Override
    public String account() {
        return Objects.requireNonNull(account).name();
    }

    @Override
    public long cluster() {
        return cluster;
    }

    @Override
    public Optional<String> forbids(Request.Produce batch, String source) {
        return builtInInput.forbids(Objects.requireNonNull(account), batch, source);
    }

    @Override
    public Optional<String> nextOwner(String stream, String owner) {
        return port.accounts().nextOwner(Objects.requireNonNull(account), stream, owner);
    }

    @Override
    public boolean isAdmin() {
        return Objects.requireNonNull(account).may(Right.ADMIN);
    }

    @Override
    public boolean mayRead(String table) {
        return Objects.requireNonNull(account).may(Right.READ)
                || port.catalog()
                        .filter(catalog -> accountFor(catalog).mayOn(Right.READ, table))
                        .isPresent();
    }

    @Override
    public boolean gone() {
        return !channel.isActive();
    }

    @Override
    public boolean reachable() {
        return Transport.seesNoLoss(channel);
    }

    /** The loop polls its sockets between a task and a timer that the task sets. */
    @Override
    public void whenRead(Runnable task) {
        Runnable ifReading = () -> {
            if (channel.config().isAutoRead() || !channel.isActive()) task.run();
        };
        Transport.submit(channel.eventLoop(), () -> {
            var _ = channel.eventLoop().schedule(ifReading, 1, TimeUnit.MILLISECONDS);
        });
    }

    @Override
    public boolean isKnown() {
        return account != null;
    }

    @Override
    public Dialect dialect() {
        return dialect;
    }

    @Override
    public boolean takeUndecoded(ByteBuf in, int at, int length) {
        packetRequests++;
        // Reads left over from a pause go first, or a client that reads slowly would add to them after each reply.
        answerReads();
        return (mayRead && readBatch.add(this, in, at, length)) || takeUpdate(in, at, length);
    }

    /** An update that must be refused here is left to be decoded. */
    private boolean takeUpdate(ByteBuf in, int at, int length) {
        if (!mayUpdate || inFlight >= port.limits().inFlight() || !UpdateFrame.isOne(in, at, length)) return false;
        if (readBatch.endsWith(this)) readBatch.answer();
        if (arriving == null) arriving = new ArrivedUpdates(this, mailbox, account(), mayRead, System.nanoTime());
        if (!port.updates().offer(in, at, length, arriving)) return false;
        inFlight++;
        return true;
    }

    /** On the connection's loop, for an update that was taken undecoded. */
    void answerUpdate(Reply reply, long waitedNanos) {
        port.meters().update(waitedNanos);
        write(reply);
        inFlight--;
    }

    @Override
    public void request(Request request) {
        if (turnedAway) return;
        Account caller = account;
        if (caller == null) greet(request);
        else if (request instanceof Request.Hello) refuse(request.id(), Refusal.INVALID, "hello was said already");
        else if (request instanceof Request.MeantFor meant) {
            cluster = meant.cluster();
            write(new Reply.Done(meant.id()));
        } else if (isAllowed(caller, request)) take(request);
    }

    @Override
    public void refuse(long id, Refusal reason, String message) {
        write(new Reply.Refused(id, reason, message));
        if (isKnown()) return;
        turnedAway = true;
        replies.flushAndClose();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        port.gathering().countPacket(packetRequests);
        packetRequests = 0;
        tellWhetherToGather();
        arriving = null;
        if (!readBatch.endsWith(this)) flush();
    }

    private void tellWhetherToGather() {
        if (port.gathering().pays() == toldToGather || !isKnown()) return;
        toldToGather = !toldToGather;
        replies.add(new Reply.Gather(0, toldToGather), dialect);
    }

    /** In a task, since this may be called while a reply is written. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) return;
        Transport.submit(channel.eventLoop(), () -> {
            answerReads();
            flush();
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        flush(); // frees what was gathered
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    void fail(Throwable cause) {
        if (!(cause instanceof IOException))
            LOG.warn("closed the connection from {}: {}", channel.remoteAddress(), cause.toString());
        var _ = channel.close();
    }

    /** On the connection's loop, for a reply that came from another thread. */
    private void answerLate(Reply reply) {
        Open request = open.remove(reply.id());
        if (request != null) answer(reply, request.timer, request.arrivedNanos);
        else write(reply); // the client gave two requests one id
        inFlight--;
    }

    /** Takes framed replies to its reads, unless the client has yet to make room for them. */
    boolean takeReplies(byte[] frames, int start, int end) {
        if (!waitingReads.isEmpty() || !channel.isWritable()) return false;
        replies.add(frames, start, end);
        return true;
    }

    void readAlone(Request read) {
        waitingReads.add(read);
        answerReads();
    }

    /** Those that a client leaves no room for wait until it has read its replies. */
    private void answerReads() {
        while (!resumed.isEmpty() && channel.isWritable()) {
            resuming = true;
            try {
                resumed.remove().run();
            } finally {
                resuming = false;
            }
        }
        while (!waitingReads.isEmpty() && channel.isWritable()) handle(waitingReads.remove());
    }

    void flush() {
        replies.flush();
    }

    private void greet(Request request) {
        if (request instanceof Request.Hello hello) {
            dialect = Dialect.nearest(hello.wireVersion());
            if (hello.wireVersion() > Format.CURRENT.number())
                write(new Reply.OlderNode(hello.id(), Format.CURRENT.number()));
        }
        Greeting greeting = request instanceof Request.Hello hello
                ? greeter.apply(hello)
                : new Greeting.TurnedAway(Refusal.UNAUTHENTICATED, "the first request must be a hello");
        switch (greeting) {
            case Greeting.TurnedAway(Refusal reason, String message) -> refuse(request.id(), reason, message);
            case Greeting.Welcomed(Account known) -> {
                Account here = known.inJob(port.job());
                account = here;
                mayReadAllJobs = known.may(Right.READ);
                mayRead = here.may(Right.READ);
                mayUpdate = here.may(Right.UPDATE);
                write(new Reply.Clock(request.id(), System.nanoTime()));
            }
        }
    }

    /** The nodes may close Kafka's streams, as they do with those that an upgrade has made needless. */
    private static boolean isOwnKafkaStream(Account caller, Request request) {
        return caller.equals(Account.SOURCES)
                && request instanceof Request.Produce batch
                && StreamKind.of(batch.stream()).isKafka();
    }

    private boolean isAllowed(Account caller, Request request) {
        Right right = Right.neededFor(request).orElse(null);
        // A node's meters count the requests for all jobs.
        boolean allowed = right == null
                || (request instanceof Request.GetMetrics ? mayReadAllJobs : caller.may(right))
                || isOwnKafkaStream(caller, request)
                || mayOnItsTable(right, request);
        if ((request instanceof Request.Ticketed ticketed ? ticketed.request() : request)
                instanceof AdminRequest admin) {
            String action = AdminActions.describe(admin);
            if (allowed) AUDIT.info("account '{}' from {}: {}", caller.name(), channel.remoteAddress(), action);
            else LOG.warn("refused account '{}' from {}: {}", caller.name(), channel.remoteAddress(), action);
        }
        if (right == null || allowed) return true;
        if (caller.equals(Account.ANONYMOUS))
            refuse(request.id(), Refusal.UNAUTHENTICATED, "admin calls need credentials, on loopback too");
        else if (caller.maySomewhere(right) && port.catalog().isEmpty())
            refuse(request.id(), Refusal.UNAVAILABLE, "this node has not joined the cluster yet");
        else refuse(request.id(), Refusal.FORBIDDEN, caller.lacks(right));
        return false;
    }

    private boolean mayOnItsTable(Right right, Request request) {
        return port.catalog()
                .filter(catalog -> TableRights.allow(accountFor(catalog), right, request, catalog))
                .isPresent();
    }

    /** Several jobs may have a watermark's table of one name. In a right, as in a read, that name alone means the table of main. */
    private Account accountFor(Catalog catalog) {
        Account caller = Objects.requireNonNull(account);
        return port.job().equals(JobDirectory.MAIN) ? caller : caller.withoutTables(catalog::showsAClock);
    }

    private void take(Request request) {
        if (EarlierTools.needsWholeCatalog(request)) {
            Optional<String> objection =
                    port.catalog().flatMap(catalog -> EarlierTools.objection(dialect.format(), catalog));
            if (objection.isPresent()) {
                refuse(request.id(), Refusal.INVALID, objection.get());
                return;
            }
        }
        // A connection's requests are handled in the order in which they came.
        if (readBatch.endsWith(this)) readBatch.answer();
        handle(request);
    }

    private void handle(Request request) {
        if (inFlight >= port.limits().inFlight()) {
            refuse(request.id(), Refusal.BUSY, "this connection has " + inFlight + " requests in flight already");
            return;
        }
        current = request;
        arrivedNanos = System.nanoTime();
        port.handle(request, this);
        if (current == null) return;
        current = null;
        inFlight++;
        open.put(request.id(), new Open(port.meters().timer(request), arrivedNanos));
    }

    private void answer(Reply reply, Latencies.Series timer, long sinceNanos) {
        int requests = reply instanceof Reply.Rows listed ? listed.answered() : 1;
        packetRequests += requests - 1;
        timer.record(requests, System.nanoTime() - sinceNanos);
        write(reply);
    }

    private void write(Reply reply) {
        port.meters().count(reply);
        replies.add(
                reply instanceof Reply.ClusterMap map ? TableRights.shownTo(accountFor(map.catalog()), map) : reply,
                dialect);
    }
}
