package io.tidetable.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidetable.wire.jobs.JobDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * How a client connects.
 *
 * @param addresses {@code host:port} of some nodes; the rest are learned from them
 * @param timeout the deadline of each call, retries included
 * @param gather how long asynchronous calls that overlap within a session may be held, so that they share packets
 * @param network null for a thread of the client's own
 * @param home null unless the client runs inside a node
 * @param job the one whose client {@link Tidetable#connect} gives
 */
public record ClientOptions(
        List<String> addresses,
        Credentials credentials,
        @Nullable SslContext tls,
        Duration timeout,
        Duration gather,
        @Nullable Network network,
        @Nullable HomeNode home,
        String job) {

    /** Event loops that clients share. Each client lives on one of them, and never shuts them down. */
    public record Network(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {}

    public ClientOptions {
        addresses = List.copyOf(addresses);
        if (addresses.isEmpty()) throw new IllegalArgumentException("give the address of at least one node");
    }

    public static ClientOptions of(List<String> addresses) {
        return new ClientOptions(
                addresses,
                Credentials.NONE,
                null,
                Duration.ofSeconds(10),
                Duration.ofMillis(6),
                null,
                null,
                JobDirectory.MAIN);
    }

    public ClientOptions withCredentials(String account, String secret) {
        return withCredentials(new Credentials(account, secret));
    }

    public ClientOptions withCredentials(Credentials account) {
        return new ClientOptions(addresses, account, tls, timeout, gather, network, home, job);
    }

    /** Uses TLS, and trusts only nodes whose certificate names their address and is signed by this PEM authority. */
    public ClientOptions withTrustedAuthority(Path certificate) {
        try {
            return withTls(SslContextBuilder.forClient()
                    .trustManager(certificate.toFile())
                    .build());
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot trust " + certificate + ": " + e.getMessage(), e);
        }
    }

    public ClientOptions withTls(SslContext context) {
        return new ClientOptions(addresses, credentials, context, timeout, gather, network, home, job);
    }

    public ClientOptions withTimeout(Duration limit) {
        return new ClientOptions(addresses, credentials, tls, limit, gather, network, home, job);
    }

    public ClientOptions withGather(Duration window) {
        return new ClientOptions(addresses, credentials, tls, timeout, window, network, home, job);
    }

    public ClientOptions withJob(String name) {
        return new ClientOptions(addresses, credentials, tls, timeout, gather, network, home, name);
    }

    public ClientOptions withHome(HomeNode node) {
        return new ClientOptions(addresses, credentials, tls, timeout, gather, network, node, job);
    }

    /** Shares NIO event loops, or a single one. */
    public ClientOptions withEventLoops(EventLoopGroup loops) {
        return withEventLoops(loops, NioSocketChannel.class);
    }

    public ClientOptions withEventLoops(EventLoopGroup loops, Class<? extends SocketChannel> channelType) {
        return new ClientOptions(
                addresses, credentials, tls, timeout, gather, new Network(loops, channelType), home, job);
    }
}
