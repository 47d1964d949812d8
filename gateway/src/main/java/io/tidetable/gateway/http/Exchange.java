package io.tidetable.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TimedKey;
import io.tidetable.client.Update;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Upload;
import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.push.EventStream;
import io.tidetable.gateway.push.ServerEvent;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Right;
import io.tidetable.wire.jobs.NamedJob;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One HTTP request, from its headers to its answer. */
final class Exchange implements Call {
    /** A post of events counts once more for each so many bytes, so that one pipeline cannot take all the room for uploads. */
    private static final int EVENT_BYTES_PER_WEIGHT = 128 << 10;

    /** About what the objects of a request take, and those of each of its headers, besides their text. */
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private static final int HEADER_OVERHEAD_BYTES = 128;

    private static final byte[] NO_BODY = {};
    private static final AsciiString SESSION = AsciiString.cached("Tidetable-Session");
    private static final AsciiString FORWARDED = AsciiString.cached("Forwarded");
    private static final AsciiString FORWARDED_FOR = AsciiString.cached("X-Forwarded-For");
    private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
    private static final AsciiString LAST_EVENT_ID = AsciiString.cached("Last-Event-ID");

    private final HttpRequest head;
    private final Channel channel;
    private final EventLoop loop;
    private final Upload upload;
    private final Endpoints endpoints;
    private final PostOrder postOrder;
    private final PipelinedWrites writes;
    private final List<byte[]> body = new ArrayList<>(1);
    private @Nullable Route route;
    private Optional<String> job = Optional.empty();
    private @Nullable Login login;
    private @Nullable RuntimeException refusal;
    private @Nullable Session session;
    private @Nullable ReadSet askedRows;

    /** The table whose job serves the request, or empty. Null until it is needed. */
    private @Nullable String subject;

    /** For a post of events that had to wait; completes once it is answered or dropped. */
    private @Nullable CompletableFuture<Void> ended;

    /** Until it completes, such a post's body may still be in use. */
    private @Nullable CompletableFuture<Void> announced;

    private boolean keepAlive;
    private long arrivalNanos;

    Exchange(
            HttpRequest head,
            Channel channel,
            Budget uploads,
            Endpoints endpoints,
            PostOrder postOrder,
            PipelinedWrites writes) {
        this.head = head;
        this.channel = channel;
        this.loop = channel.eventLoop();
        this.upload = new Upload(channel, uploads);
        this.endpoints = endpoints;
        this.postOrder = postOrder;
        this.writes = writes;
    }

    void setTarget(Router.Target target) {
        route = target.route();
        job = target.job();
    }

    /** The job that the query names. */
    Optional<String> job() {
        return job;
    }

    void setLogin(Login checked) {
        login = checked;
    }

    void checkBodySize(long bytes) {
        if (bytes > 0 && !head.method().equals(HttpMethod.POST))
            throw Failure.Kind.INVALID.because("this call takes no body");
        int limit = route().mostBodyBytes();
        if (bytes > limit) throw Failure.Kind.TOO_LARGE.because("this call's body takes at most " + limit + " bytes");
    }

    void append(ByteBuf content) {
        if (!content.isReadable()) return;
        checkBodySize(upload.size() + content.readableBytes());
        if (!upload.grow(content.readableBytes()))
            throw Failure.Kind.BUSY.because("this node holds too many large requests");
        // Tiny chunks are joined, or their arrays' headers would outweigh them.
        boolean join = !body.isEmpty() && body.getLast().length < 256;
        byte[] before = join ? body.removeLast() : new byte[0];
        byte[] chunk = Arrays.copyOf(before, before.length + content.readableBytes());
        content.readBytes(chunk, before.length, content.readableBytes());
        body.add(chunk);
    }

    void refuse(RuntimeException reason) {
        refusal = reason;
        release();
    }

    void arrived(boolean connectionStays) {
        keepAlive = connectionStays;
        arrivalNanos = System.nanoTime();
        upload.complete();
        writes.onRequest(
                tokens() + head.headers().get(FORWARDED, "") + head.headers().get(FORWARDED_FOR, ""));
    }

    long arrivalNanos() {
        return arrivalNanos;
    }

    Route route() {
        return Objects.requireNonNull(route);
    }

    Login login() {
        return Objects.requireNonNull(login);
    }

    PostOrder postOrder() {
        return postOrder;
    }

    /** Those of the whole connection. */
    PipelinedWrites writes() {
        return writes;
    }

    EventLoop loop() {
        return loop;
    }

    /** Whether it asks for a stream of events. It is then its connection's last request, whatever the answer. */
    boolean wantsEvents() {
        return route instanceof Route.WatchRows
                || (route instanceof Route.ReadOutput
                        && head.method().equals(HttpMethod.GET)
                        && head.headers()
                                .containsValue(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM, true));
    }

    Optional<String> lastEventId() {
        return Optional.ofNullable(head.headers().get(LAST_EVENT_ID)).filter(id -> !id.isEmpty());
    }

    /** Any thread. */
    void onClose(Runnable task) {
        channel.closeFuture().addListener(_ -> task.run());
    }

    boolean hasLargeBody() {
        return upload.isLarge();
    }

    /** Leaves the request without a body. Any thread. */
    byte[] takeBody() {
        ByteBuffer whole = ByteBuffer.allocate((int) upload.size());
        body.forEach(whole::put);
        body.clear();
        return whole.array();
    }

    /** The caller's session, whose token the answer will carry. */
    Session openSession(Tidetable client) {
        String tokens = tokens();
        Session opened = newSession(client);
        session = opened;
        if (!tokens.isEmpty()) opened.merge(tokens);
        return opened;
    }

    /** P4: no token says what a caller without one has seen, so it is served as a pool is, which never gets an earlier epoch. */
    Session newSession(Tidetable client) {
        Session fresh = client.session().withTimeout(GatewayLimits.DEADLINE);
        return tokens().isEmpty() ? fresh.forPool() : fresh;
    }

    /**
     * The caller's session for a read. A token says which updates the caller must see. Without one, any of the account's updates may be
     * the caller's own. An account that cannot update has none, so any copy of a hot row may answer it.
     */
    Session openSessionForReads(Tidetable client) {
        Account account = login().account();
        Session opened = openSession(client);
        return tokens().isEmpty() && account.maySomewhere(Right.UPDATE)
                ? opened.seeingUpdatesOf(account.name())
                : opened;
    }

    /** Completes once the caller's next read, through any node, will show that epoch of its committed events. */
    CompletableFuture<Void> whenReadable(Tidetable job, long epoch) {
        if (!tokens().isEmpty()) return CompletableFuture.completedFuture(null);
        return job.whenRevealed(epoch).exceptionally(_ -> {
            throw new OutcomeUnknownException("this node is stopping: send the events again", null);
        });
    }

    /** The body's rows. It is parsed only once, since a read may have to run again. Any thread. */
    ReadSet askedRows() {
        if (askedRows == null) askedRows = KeysJson.reads(takeBody());
        return askedRows;
    }

    /** The update with the caller's key. Without a key, a retry could not be told from a second update. */
    Update withIdempotencyKey(Update update) {
        List<String> keys = head.headers().getAll(IDEMPOTENCY_KEY);
        if (keys.size() > 1) throw Failure.Kind.INVALID.because("send one Idempotency-Key header, not several");
        if (keys.isEmpty())
            throw Failure.Kind.KEY_REQUIRED.because(
                    "an update needs an Idempotency-Key header, or a retry would apply it again."
                            + " Make a new key for each update, and send the same one with its retries."
                            + " Any unique text will do, such as the output of uuidgen, and a UUID of version 7 is best,"
                            + " as in: -H 'Idempotency-Key: " + TimedKey.next() + "'");
        return update.withKey(keys.getFirst().getBytes(StandardCharsets.ISO_8859_1));
    }

    @Override
    public Footprint footprint() {
        if (route instanceof Route.ReadRows)
            return new Footprint(Footprint.Kind.READ, KeysJson.mostKeysIn(upload.size()));
        if (route instanceof Route.SendEvents)
            return new Footprint(Footprint.Kind.EVENTS, 1 + (int) (upload.size() / EVENT_BYTES_PER_WEIGHT));
        return head.method().equals(HttpMethod.POST) ? Footprint.EVERYTHING : Footprint.NOTHING;
    }

    @Override
    public Operation operation() {
        return route == null ? Operation.OTHER : route.operation();
    }

    @Override
    public boolean isLocal() {
        return route == null || route.isProbe();
    }

    @Override
    public boolean mayReadWideRows() {
        return refusal == null && endpoints.mayReadWideRows(this);
    }

    @Override
    public long heldBytes() {
        long bytes = REQUEST_OVERHEAD_BYTES + head.uri().length() + upload.size();
        for (Map.Entry<String, String> header : head.headers())
            bytes += HEADER_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        return bytes;
    }

    @Override
    public boolean isFor(NamedJob named) {
        if (job.isPresent()) return named.name().equals(job.get());
        if (route instanceof Route.SendEvents events)
            return named.names().sources().contains(events.source());
        if (route instanceof Route.ReadOutput read)
            return named.names().outputs().contains(read.output());
        if (route == null) return false;
        if (subject == null)
            subject = (route instanceof Route.ReadRows ? KeysJson.firstTable(body) : route.subject()).orElse("");
        return named.names().tables().contains(subject);
    }

    @Override
    public long uploadBytes() {
        return upload.isLarge() ? upload.size() : 0;
    }

    @Override
    public void mustWait() {
        if (refusal != null || !(route instanceof Route.SendEvents events)) return;
        byte[] lines = takeBody();
        body.add(lines);
        ended = new CompletableFuture<>();
        announced = endpoints.announce(this, events, lines, ended);
    }

    @Override
    public CompletableFuture<Answer> start() {
        if (refusal != null) throw refusal;
        return endpoints.serve(this).thenApply(this::inEpochOrder);
    }

    @Override
    public Answer failed(Failure failure) {
        return answer(Response.of(failure));
    }

    @Override
    public void release() {
        end();
        body.clear();
        if (announced == null || announced.isDone()) upload.release();
        else {
            var _ = announced.whenCompleteAsync((_, _) -> upload.release(), loop);
        }
    }

    /** The caller's tokens without the empty ones, so that it is empty if the caller has none. */
    private String tokens() {
        if (!head.headers().contains(SESSION)) return "";
        List<String> headers = head.headers().getAll(SESSION);
        if (headers.size() == 1 && !headers.getFirst().contains(","))
            return headers.getFirst().strip();
        return headers.stream()
                .flatMap(header -> Arrays.stream(header.split(",", -1)))
                .map(String::strip)
                .filter(token -> !token.isEmpty())
                .collect(Collectors.joining(","));
    }

    private void end() {
        if (ended != null) ended.complete(null);
    }

    /** Pipelined reads run side by side. With a token, each is owed only what its own token says. */
    private Answer inEpochOrder(Response response) {
        Answer answer = answer(response);
        Response.Epoch shown = response.epoch();
        return shown == null || !tokens().isEmpty()
                ? answer
                : new Answer.AtEpoch(shown.job(), shown.number(), answer.sizeBytes(), answer);
    }

    private Answer answer(Response response) {
        end();
        return new Answer() {
            @Override
            public void write(ChannelHandlerContext context) {
                writes.onAnswer();
                if (wantsEvents()) {
                    writeLast(response, context);
                    return;
                }
                byte[] body = head.method().equals(HttpMethod.HEAD) ? NO_BODY : response.body();
                var _ = context.write(headOf(response).with(body, context.alloc()), context.voidPromise());
            }

            @Override
            public int sizeBytes() {
                return response.body().length;
            }
        };
    }

    private void writeLast(Response response, ChannelHandlerContext context) {
        ResponseHead headers = headOf(response);
        if (response.laterEvents() == null) {
            context.writeAndFlush(headers.with(response.body(), context.alloc()))
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        boolean chunked = head.protocolVersion().isKeepAliveDefault();
        if (chunked) headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        var _ = context.write(headers.with(NO_BODY, context.alloc()), context.voidPromise());
        new EventStream(context, chunked, response.laterEvents()).start(new ServerEvent(response.body()));
    }

    private ResponseHead headOf(Response response) {
        ResponseHead headers = response.head();
        // A failure adds nothing to what the caller has seen, so its own tokens stay good.
        String token = session == null || (response.isFailure() && !tokens().isEmpty()) ? tokens() : session.token();
        if (!token.isEmpty()) headers.echo(SESSION, token);
        if (response.status() == Failure.Kind.METHOD_NOT_ALLOWED.status())
            headers.add(HttpHeaderNames.ALLOW, Router.allowed(head.uri()));
        if (!keepAlive) headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        else if (!head.protocolVersion().isKeepAliveDefault())
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        return headers;
    }
}
