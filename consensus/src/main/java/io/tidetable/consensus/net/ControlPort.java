package io.tidetable.consensus.net;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLHandshakeException;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one port of the control log. Each connection has a thread. */
public final class ControlPort implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(ControlPort.class);
    private static final int MAX_CONNECTIONS = 4096;
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    /** A node that looks for a quorum calls the others about once a second. */
    private static final Duration STRANGER_MEMORY = Duration.ofSeconds(10);

    /** The last caller of another release. */
    private record Stranger(String problem, long heardNanos) {}

    public interface Handler {
        byte[] handle(Kind kind, byte[] body) throws IOException;
    }

    private final ServerSocket listener;
    private final Sockets sockets;
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private final Object accepting = new Object();
    private volatile @Nullable Stranger stranger;

    public ControlPort(String bindHost, String baseAddress, Sockets sockets) throws IOException {
        this.sockets = sockets;
        int port = Sockets.controlPort(baseAddress).getPort();
        try {
            this.listener = new ServerSocket(port, 1024, InetAddress.getByName(bindHost));
        } catch (IOException e) {
            throw new IOException("cannot open the control port " + bindHost + ":" + port + ": " + e.getMessage(), e);
        }
    }

    /** Accepts connections until the port is closed. */
    public void run(Handler handler) {
        synchronized (accepting) {
            accept(handler);
        }
    }

    /** Names a node of another release, for as long as such a node keeps calling. */
    public Optional<String> otherRelease() {
        return Optional.ofNullable(stranger)
                .filter(last -> System.nanoTime() - last.heardNanos < STRANGER_MEMORY.toNanos())
                .map(Stranger::problem);
    }

    private void accept(Handler handler) {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                open.add(socket);
                if (open.size() > MAX_CONNECTIONS || listener.isClosed()) drop(socket);
                else Thread.ofVirtual().name("control-peer").start(() -> serve(socket, handler));
            } catch (IOException e) {
                if (listener.isClosed()) return;
                LOG.warn("the control port cannot accept: {}", e.toString());
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        }
    }

    @Override
    public void close() {
        IOUtils.cleanup(LOG, listener);
        // The kernel keeps the address until the thread that waits in accept has woken.
        synchronized (accepting) {
            open.forEach(this::drop);
        }
    }

    private void serve(Socket socket, Handler handler) {
        try {
            Connection connection = sockets.wrap(socket, false);
            connection.readTimeout(IDLE_TIMEOUT);
            Connection.Frame request = connection.read();
            for (; request.kind() != Kind.APPEND.ordinal(); request = connection.read())
                connection.write(reply(request, handler));
            Connection.Frame firstAppend = request;
            Thread.ofPlatform()
                    .daemon()
                    .name("control-appends")
                    .start(() -> serveLeader(socket, connection, firstAppend, handler));
        } catch (IOException e) {
            end(socket, e);
        }
    }

    /** Heartbeats must not queue for a carrier thread, and a platform thread also wakes at less cost. */
    private void serveLeader(Socket socket, Connection connection, Connection.Frame first, Handler handler) {
        try {
            for (Connection.Frame request = first; ; request = connection.read())
                connection.write(reply(request, handler));
        } catch (IOException e) {
            end(socket, e);
        }
    }

    private void end(Socket socket, IOException why) {
        if (why instanceof OtherReleaseException) {
            String host = socket.getInetAddress().getHostAddress();
            stranger =
                    new Stranger("cannot work with the node at " + host + ": " + why.getMessage(), System.nanoTime());
        }
        // A peer that hangs up within the handshake has only given up its call.
        if (why instanceof ProtocolException
                || (why instanceof SSLHandshakeException && !(why.getCause() instanceof EOFException)))
            LOG.warn("refused a control connection from {}: {}", socket.getRemoteSocketAddress(), why.getMessage());
        drop(socket);
    }

    private static Connection.Frame reply(Connection.Frame request, Handler handler) {
        try {
            return new Connection.Frame(request.kind(), handler.handle(Kind.values()[request.kind()], request.body()));
        } catch (IOException | RuntimeException e) {
            LOG.debug("refused a control request", e);
            return new Connection.Frame(Connection.ERROR, e.toString().getBytes(StandardCharsets.UTF_8));
        }
    }

    private void drop(Socket socket) {
        open.remove(socket);
        IOUtils.cleanup(LOG, socket);
    }
}
