package io.tidetable.node.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.DecoderException;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.net.transport.Transport;
import io.tidetable.node.link.Handshake.Answer;
import io.tidetable.node.link.Handshake.Hello;
import io.tidetable.node.link.Handshake.Opening;
import io.tidetable.node.link.Handshake.Welcome;
import io.tidetable.wire.upgrade.Release;
import java.util.Optional;

/** The listener's side of the {@link Handshake}. It moves the connection to the event loop of its peer and traffic class. */
public final class Admission {
    /** The first four bytes of a node's connection. */
    public static final int MAGIC = Handshake.MAGIC;

    private static final SparseLog LOG = new SparseLog(Admission.class);

    private final Channel channel;
    private final PeerTrust trust;
    private final Exchange exchange;

    private Admission(Channel channel, PeerTrust trust) {
        this.channel = channel;
        this.trust = trust;
        exchange = new Exchange(channel, cause -> {
            if (cause instanceof DecoderException) warn(String.valueOf(cause.getMessage()));
        });
    }

    /**
     * The handler for what follows the magic.
     *
     * @param links those of the running incarnation, if there is one
     * @param admitted told once the dialler has proved itself
     */
    public static ChannelHandler handler(
            Channel channel, PeerTrust trust, Optional<TcpLinks> links, Runnable admitted) {
        Admission admission = new Admission(channel, trust);
        admission.exchange.expect(Handshake.OPENING, opening -> admission.answer(opening, links, admitted));
        return admission.exchange;
    }

    private void answer(Opening opening, Optional<TcpLinks> running, Runnable admitted) {
        long incarnation = running.map(links -> links.self().incarnation()).orElse(Handshake.ANYONE);
        Answer answer = new Answer(Release.PEER_PROTOCOL, trust.tls().isPresent(), incarnation, Handshake.nonce());
        Optional<String> mismatch = Handshake.mismatch(opening, answer);
        mismatch.ifPresent(this::warn);
        if (mismatch.isPresent() || !Handshake.reached(opening, answer)) {
            var _ = exchange.send(Handshake.ANSWER, answer).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        TcpLinks links = running.orElseThrow();
        Transport.move(channel, links.loop(opening.from(), opening.trafficClass()), () -> {
            // Asked again after the proof, but a refusal here spares both ends the TLS handshake.
            if (opening.to() != Handshake.ANYONE && links.prefersOwnDial(opening.from(), opening.trafficClass())) {
                var _ = channel.close();
            }
            if (!channel.isOpen()) return;
            LinkSockets.configure(channel);
            exchange.expect(Handshake.HELLO, hello -> welcome(links, opening, answer, hello, admitted));
            var _ = exchange.send(Handshake.ANSWER, answer);
            trust.tls()
                    .ifPresent(
                            tls -> channel.pipeline().addFirst(tls.peerServer().newHandler(channel.alloc())));
        });
    }

    private void welcome(TcpLinks links, Opening opening, Answer answer, Hello hello, Runnable admitted) {
        Address self = Address.parse(links.self().address());
        if (hello.from().incarnation() != opening.from()
                || !trust.secret().accepts(Handshake.statement(true, opening, answer, self), hello.proof())) {
            warn("it did not prove the cluster's secret");
            var _ = exchange.send(Handshake.WELCOME, new Welcome(0, new byte[0]))
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        admitted.run();
        Link link = opening.to() == Handshake.ANYONE
                ? links.discovered(hello.from(), opening.trafficClass())
                : links.link(hello.from(), opening.trafficClass());
        if (link.prefersOwnDial()) {
            var _ = channel.close();
            return;
        }
        byte[] proof = trust.secret().prove(Handshake.statement(false, opening, answer, self));
        var _ = exchange.send(Handshake.WELCOME, new Welcome(link.received(), proof));
        link.connected(channel, hello.received());
        channel.pipeline().remove(exchange);
    }

    private void warn(String why) {
        LOG.warn("refused a node's connection from {}: {}", channel.remoteAddress(), why);
    }
}
