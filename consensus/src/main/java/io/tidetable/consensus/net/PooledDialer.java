package io.tidetable.consensus.net;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Gives each call a connection to itself, so that a slow one holds up no other, and keeps it for the next. */
public final class PooledDialer implements Dialer, Closeable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_IDLE = 64;

    private record Idle(String address, Connection connection) {}

    private final Sockets sockets;
    /** The most recently used comes first. */
    private final Deque<Idle> idle = new ArrayDeque<>();

    private boolean closed;

    public PooledDialer(Sockets sockets) {
        this.sockets = sockets;
    }

    @Override
    public byte[] call(String address, Kind kind, byte[] body, Duration timeout) throws IOException {
        Connection.Frame reply = send(address, new Connection.Frame(kind.ordinal(), body), timeout);
        if (reply.kind() == Connection.ERROR)
            throw new IOException(address + " refused: " + new String(reply.body(), StandardCharsets.UTF_8));
        return reply.body();
    }

    @Override
    public synchronized void close() {
        closed = true;
        idle.forEach(kept -> kept.connection().close());
        idle.clear();
    }

    private Connection.Frame send(String address, Connection.Frame request, Duration timeout) throws IOException {
        Connection pooled = take(address);
        if (pooled != null) {
            try {
                return exchange(address, pooled, request, timeout);
            } catch (EOFException | SocketException | SSLException e) {
                // The peer has restarted, or closed the idle connection; a new one tells which.
            }
        }
        return exchange(address, sockets.connect(address, CONNECT_TIMEOUT), request, timeout);
    }

    private Connection.Frame exchange(String address, Connection connection, Connection.Frame request, Duration timeout)
            throws IOException {
        try {
            connection.readTimeout(timeout);
            connection.write(request);
            Connection.Frame reply = connection.read();
            keep(address, connection);
            return reply;
        } catch (IOException e) {
            connection.close();
            throw e;
        }
    }

    private synchronized @Nullable Connection take(String address) {
        Idle newest = idle.stream()
                .filter(kept -> kept.address().equals(address))
                .findFirst()
                .orElse(null);
        if (newest == null) return null;
        idle.remove(newest);
        return newest.connection();
    }

    private synchronized void keep(String address, Connection connection) {
        idle.addFirst(new Idle(address, connection));
        if (closed || idle.size() > MAX_IDLE) idle.removeLast().connection().close();
    }
}
