package io.tidetable.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.Future;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.net.transport.Transport;
import io.tidetable.node.link.Handshake.Answer;
import io.tidetable.node.link.Handshake.Hello;
import io.tidetable.node.link.Handshake.Opening;
import io.tidetable.node.link.Handshake.Welcome;
import io.tidetable.wire.upgrade.Release;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One try at connecting to a node: the dialler's side of the {@link Handshake}. It lives on one event loop. */
final class Dial {
    /** Told of one outcome, unless the try is cancelled first. */
    interface Listener {
        /** How many of the other node's bytes have arrived. */
        long received();

        /** @param received where in the link's bytes to go on */
        void connected(Channel channel, long received);

        /** @param gone whether the address refused the connection, or answered as another incarnation */
        void failed(Dial dial, boolean gone);
    }

    /** Whom to reach, and as whom. */
    record Route(Peer self, PeerTrust trust, Address address, long incarnation, TrafficClass trafficClass) {}

    private static final SparseLog LOG = new SparseLog(Dial.class);
    private static final int CONNECT_MILLIS = 1_000;

    private final EventLoop loop;
    private final Route route;
    private final Listener listener;
    private final Opening opening;
    private final Future<?> deadline;
    private @Nullable Channel channel;
    private boolean over;

    Dial(EventLoop loop, Route route, Listener listener) {
        this.loop = loop;
        this.route = route;
        this.listener = listener;
        opening = new Opening(
                Release.PEER_PROTOCOL,
                route.trust.tls().isPresent(),
                route.trafficClass,
                route.self.incarnation(),
                route.incarnation,
                Handshake.nonce());
        deadline = loop.schedule(() -> fail(false), Handshake.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        // A slow name service must not hold the loop, which may be the protocol thread.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = route.address.resolve();
            Transport.submit(loop, () -> connect(resolved));
        });
    }

    /** Whether the other machine has taken the connection, so that only its node is still to answer. */
    boolean accepted() {
        return channel != null && channel.isActive();
    }

    void cancel() {
        if (over) return;
        over = true;
        deadline.cancel(false);
        if (channel != null) {
            var _ = channel.close();
        }
    }

    private void connect(InetSocketAddress address) {
        if (over) return;
        if (address.isUnresolved()) {
            reject("its host name is unknown");
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(Transport.socket())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(address);
        // With no socket to be had, Netty returns a stand-in that cannot be closed, and would tell another thread.
        if (connecting.cause() != null) {
            fail(isRefusal(connecting.cause()));
            return;
        }
        channel = connecting.channel();
        var _ = connecting.addListener(_ -> {
            if (connecting.isSuccess()) opening(connecting.channel());
            else fail(isRefusal(connecting.cause()));
        });
    }

    private void opening(Channel connection) {
        LinkSockets.configure(connection);
        Exchange exchange = new Exchange(connection, cause -> {
            if (cause instanceof DecoderException) reject(String.valueOf(cause.getMessage()));
        });
        connection.pipeline().addLast(exchange);
        var _ = connection.closeFuture().addListener(_ -> fail(false));
        exchange.expect(Handshake.ANSWER, answer -> greet(connection, exchange, answer));
        var _ = connection.write(connection.alloc().ioBuffer().writeInt(Handshake.MAGIC));
        var _ = exchange.send(Handshake.OPENING, opening);
    }

    private void greet(Channel connection, Exchange exchange, Answer answer) {
        Handshake.mismatch(opening, answer).ifPresent(this::reject);
        if (!Handshake.reached(opening, answer)) fail(true);
        if (over) return;
        route.trust
                .tls()
                .ifPresent(tls -> connection.pipeline().addFirst(tls.client().newHandler(connection.alloc())));
        exchange.expect(Handshake.WELCOME, welcome -> finish(connection, exchange, answer, welcome));
        byte[] proof = route.trust.secret().prove(Handshake.statement(true, opening, answer, route.address));
        var _ = exchange.send(Handshake.HELLO, new Hello(route.self, listener.received(), proof));
    }

    private void finish(Channel connection, Exchange exchange, Answer answer, Welcome welcome) {
        if (!route.trust.secret().accepts(Handshake.statement(false, opening, answer, route.address), welcome.proof()))
            reject("the two nodes do not share a cluster secret, or it advertises another port");
        if (over) return;
        over = true;
        deadline.cancel(false);
        listener.connected(connection, welcome.received());
        connection.pipeline().remove(exchange);
    }

    private void reject(String why) {
        if (!over) LOG.warn("cannot talk to {}: {}", route.address, why);
        fail(false);
    }

    private void fail(boolean gone) {
        if (over) return;
        cancel();
        if (!loop.isShuttingDown()) listener.failed(this, gone);
    }

    /** Timeouts have the same type as refusals. The system's text is in the user's language, but epoll adds the number. */
    private static boolean isRefusal(Throwable cause) {
        String sign = Epoll.isAvailable() ? "error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")" : "refused";
        return cause instanceof ConnectException
                && String.valueOf(cause.getMessage()).contains(sign);
    }
}
