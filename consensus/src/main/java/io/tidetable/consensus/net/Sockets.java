package io.tidetable.consensus.net;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** How the control port is found and secured. With TLS, a peer is whoever has a certificate of the authority. */
public final class Sockets {
    public static final Sockets PLAIN = new Sockets(null, JobDirectory.MAIN_NUMBER);
    private static final int PORT_OFFSET = 3;

    private final @Nullable SSLContext tls;

    private final long job;

    private Sockets(@Nullable SSLContext tls, long job) {
        this.tls = tls;
        this.job = job;
    }

    /** Sockets that talk only to the processes of the job with that number. */
    public Sockets ofJob(long number) {
        return new Sockets(tls, number);
    }

    public static Sockets mutualTls(Path authority, Path certificate, Path key) throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .trustManager(authority.toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        return new Sockets(context.context(), JobDirectory.MAIN_NUMBER);
    }

    /** The control port of the node with this base address, unresolved. */
    public static InetSocketAddress controlPort(String baseAddress) {
        int colon = baseAddress.lastIndexOf(':');
        String port = baseAddress.substring(colon + 1);
        if (colon < 1 || !port.matches("[0-9]{1,5}"))
            throw new IllegalArgumentException("an address must be host:port, not '" + baseAddress + "'");
        return InetSocketAddress.createUnresolved(
                baseAddress.substring(0, colon), Integer.parseInt(port) + PORT_OFFSET);
    }

    Connection connect(String baseAddress, Duration timeout) throws IOException {
        InetSocketAddress port = controlPort(baseAddress);
        // A channel's socket gives way to an interrupt, which is how Ratis stops its senders.
        Socket socket = SocketChannel.open().socket();
        try {
            socket.connect(new InetSocketAddress(port.getHostString(), port.getPort()), (int) timeout.toMillis());
            return wrap(socket, true);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    Connection wrap(Socket socket, boolean client) throws IOException {
        if (tls == null) return new Connection(socket, socket, job);
        SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.setUseClientMode(client);
        secure.setNeedClientAuth(true);
        return new Connection(socket, secure, job);
    }
}
