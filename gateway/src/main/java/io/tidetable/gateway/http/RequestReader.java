package io.tidetable.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidetable.client.RefusedException;
import io.tidetable.gateway.limits.Budget;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.gateway.limits.Intake;
import io.tidetable.gateway.pipeline.Login;
import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Footprint;
import io.tidetable.gateway.request.Operation;
import io.tidetable.net.auth.Right;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes an {@link Exchange} of each request. One that is refused is answered at once, often by its headers alone, and
 * the rest of its body is then read and dropped, so that a client that is still sending gets to see the answer.
 */
final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private static final int IDLE_CHECKS = 30;

    private final Admission admission;
    private final Endpoints endpoints;
    private final Budget uploads;

    /** The refusal of all but monitoring, if this connection is past the port's limit. */
    private final @Nullable Failure portFull;

    private final PostOrder postOrder = new PostOrder();
    private final PipelinedWrites writes = new PipelinedWrites();

    /** Null between requests, and while a refused body is dropped. */
    private @Nullable Exchange arriving;

    private boolean keepAlive;
    private boolean ended;

    /** Whether the last answer goes on without an end, or closes the connection itself. */
    private boolean streams;

    private int idleChecks;

    RequestReader(Admission admission, Endpoints endpoints, Budget uploads, @Nullable Failure portFull) {
        this.portFull = portFull;
        this.admission = admission;
        this.endpoints = endpoints;
        this.uploads = uploads;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (ended) return;
        idleChecks = 0;
        if (part instanceof HttpRequest head) {
            keepAlive = portFull == null && HttpUtil.isKeepAlive(head);
            arriving = new Exchange(head, context.channel(), uploads, endpoints, postOrder, writes);
        }
        boolean last = part instanceof LastHttpContent;
        Exchange exchange = arriving;
        try {
            if (exchange != null) take(context, part, exchange);
        } catch (Failure | RefusedException refusal) {
            // Either there is no telling where the next request starts, or whether the client will send the body.
            if (part.decoderResult().isFailure() || awaitsContinue(part)) {
                keepAlive = false;
                last = true;
            }
            Objects.requireNonNull(exchange).refuse(refusal);
            pass(context, exchange);
        }
        if (last && arriving != null) pass(context, arriving);
        if ((last && !keepAlive) || part.decoderResult().isFailure()) end(context);
    }

    /** Netty's handler for idle connections would add a promise and a listener to every answer. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        long millis = GatewayLimits.HTTP_IDLE.toMillis() / IDLE_CHECKS;
        Runnable check = () -> {
            if (++idleChecks > IDLE_CHECKS) end(context);
        };
        Future<?> checks = context.executor().scheduleWithFixedDelay(check, millis, millis, TimeUnit.MILLISECONDS);
        context.channel().closeFuture().addListener(_ -> checks.cancel(false));
    }

    private void end(ChannelHandlerContext context) {
        if (streams) return;
        ended = true;
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (arriving != null) arriving.release();
    }

    private void take(ChannelHandlerContext context, HttpObject part, Exchange exchange) {
        if (part.decoderResult().isFailure()) throw unreadable(part.decoderResult());
        if (part instanceof HttpRequest head) {
            admit(head, exchange, context.channel());
            if (exchange.route() instanceof Route.SendEvents)
                context.pipeline().get(Intake.class).noteEvents();
            if (awaitsContinue(head)) context.fireChannelRead(new Continue());
        }
        if (part instanceof HttpContent content) exchange.append(content.content());
    }

    private void admit(HttpRequest head, Exchange exchange, Channel connection) {
        HttpHeaders headers = head.headers();
        Router.Target target = Router.route(head.method(), head.uri());
        Route route = target.route();
        if (portFull != null && !route.isMonitoring()) throw portFull;
        admission.refuseOtherSites(headers, route);
        exchange.setTarget(target);
        if (!route.isProbe()) {
            Login login = admission.logIn(headers, connection);
            login.require(route.right());
            if (route instanceof Route.SendEvents events)
                Right.alsoNeededFor(events.source(), events.stream()).ifPresent(login::require);
            exchange.setLogin(login);
        }
        Demands.refuseUnmet(headers, route);
        exchange.checkBodySize(HttpUtil.getContentLength(head, 0L));
    }

    private void pass(ChannelHandlerContext context, Exchange exchange) {
        arriving = null;
        streams = exchange.wantsEvents();
        ended |= streams;
        exchange.arrived(keepAlive && !streams);
        context.fireChannelRead(exchange);
    }

    private static boolean awaitsContinue(HttpObject part) {
        return part instanceof HttpRequest head && HttpUtil.is100ContinueExpected(head);
    }

    /** The decoder's own message may quote a header, and so a secret. */
    private static Failure unreadable(DecoderResult result) {
        return result.cause() instanceof TooLongFrameException
                ? Failure.Kind.TOO_LARGE.because(
                        "the request line and the headers take at most " + GatewayLimits.HEADER_BYTES + " bytes each")
                : Failure.Kind.INVALID.because("the request is not valid HTTP/1.1");
    }

    /** Goes through the pipeline, so that it follows the answers to earlier requests. */
    private static final class Continue implements Call {
        private static final Answer ANSWER = context -> {
            var _ = context.write(Unpooled.wrappedBuffer(new ResponseHead(HttpResponseStatus.CONTINUE).toBytes()));
        };

        @Override
        public Footprint footprint() {
            return Footprint.NOTHING;
        }

        @Override
        public Operation operation() {
            return Operation.OTHER;
        }

        @Override
        public CompletableFuture<Answer> start() {
            return CompletableFuture.completedFuture(ANSWER);
        }

        @Override
        public Answer failed(Failure failure) {
            return ANSWER;
        }

        @Override
        public void release() {}
    }
}
