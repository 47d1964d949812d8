package io.tidetable.gateway.push;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.tidetable.gateway.request.Failure;
import io.tidetable.gateway.request.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sends a response's events. It asks for the next only once the socket has taken the last, so a slow client holds one at most. */
public final class EventStream {
    /** Proxies close a connection that is silent for long, often for 30 or 60 seconds. */
    private static final int HEARTBEAT_SECONDS = 15;

    private static final byte[] HEARTBEAT = ":\n\n".getBytes(US_ASCII);
    private static final byte[] LINE_END = "\r\n".getBytes(US_ASCII);

    private final ChannelHandlerContext context;
    private final boolean chunked;
    private final Supplier<CompletableFuture<ServerEvent>> events;

    /** @param chunked false for HTTP/1.0 */
    public EventStream(
            ChannelHandlerContext context, boolean chunked, Supplier<CompletableFuture<ServerEvent>> events) {
        this.context = context;
        this.chunked = chunked;
        this.events = events;
    }

    /** Call after the response's head has been written. */
    public void start(ServerEvent first) {
        Future<?> heartbeats = context.executor()
                .scheduleWithFixedDelay(this::beat, HEARTBEAT_SECONDS, HEARTBEAT_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> heartbeats.cancel(false));
        send(first);
    }

    private void beat() {
        if (context.channel().isWritable()) {
            var _ = write(HEARTBEAT);
        }
    }

    private void send(ServerEvent event) {
        write(event.bytes()).addListener(sent -> {
            if (sent.isSuccess()) askForNext();
        });
    }

    private void askForNext() {
        var _ = CompletableFuture.completedFuture(events)
                .thenCompose(Supplier::get)
                .whenCompleteAsync(
                        (event, error) -> {
                            if (error == null) send(event);
                            else if (context.channel().isActive()) end(Failure.of(error, Operation.READ));
                        },
                        context.executor());
    }

    private void end(Failure failure) {
        var _ = write(ServerEvent.of(failure).bytes());
        write(new byte[0]).addListener(ChannelFutureListener.CLOSE);
    }

    private ChannelFuture write(byte[] bytes) {
        if (!chunked) return context.writeAndFlush(Unpooled.wrappedBuffer(bytes));
        byte[] size = Integer.toHexString(bytes.length).getBytes(US_ASCII);
        return context.writeAndFlush(Unpooled.wrappedBuffer(size, LINE_END, bytes, LINE_END));
    }
}
