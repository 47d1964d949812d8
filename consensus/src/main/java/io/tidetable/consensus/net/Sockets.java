package io.tidetable.consensus.net;

import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** How the control port is found and secured. With TLS, a peer is whoever has a certificate of the authority. */
public final class Sockets {
    public static final Sockets PLAIN = new Sockets(null, JobDirectory.MAIN_NUMBER);
    private static final int PORT_OFFSET = 3;
    private static final int TRIAL_MILLIS = 3_000;

    public enum Distrust {
        OF_THIS_NODE,
        OF_THE_PEER,
        NO_ANSWER
    }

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

    public static Sockets mutualTls(SSLContext context) {
        return new Sockets(context, JobDirectory.MAIN_NUMBER);
    }

    /** Makes a TLS connection to the node's control port, and ends it. It is empty if each trusts the other, or the node is out of reach. */
    public Optional<Distrust> tryTrust(String baseAddress) {
        InetSocketAddress port = controlPort(baseAddress);
        boolean reached = false;
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(port.getHostString(), port.getPort()), TRIAL_MILLIS);
            reached = true;
            socket.setSoTimeout(TRIAL_MILLIS);
            SSLSocket secure = secure(Objects.requireNonNull(tls), socket, true);
            secure.startHandshake();
            // In TLS 1.3, a caller may hear only now whether its own certificate was accepted.
            secure.getOutputStream().write(Connection.TRIAL);
            return secure.getInputStream().read() == Connection.TRIAL[0]
                    ? Optional.empty()
                    : Optional.of(Distrust.OF_THIS_NODE);
        } catch (IOException e) {
            if (!reached) return Optional.empty();
            if (e instanceof SocketTimeoutException) return Optional.of(Distrust.NO_ANSWER);
            // A node that refuses a certificate may hang up before the caller has written the rest of its handshake.
            return Optional.of(
                    e.getCause() instanceof CertificateException ? Distrust.OF_THE_PEER : Distrust.OF_THIS_NODE);
        }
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
        return new Connection(socket, tls == null ? socket : secure(tls, socket, client), job);
    }

    private static SSLSocket secure(SSLContext tls, Socket socket, boolean client) throws IOException {
        SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
        secure.setEnabledProtocols(new String[] {"TLSv1.3"});
        secure.setUseClientMode(client);
        secure.setNeedClientAuth(true);
        return secure;
    }
}
