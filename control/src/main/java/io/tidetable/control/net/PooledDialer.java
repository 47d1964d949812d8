package io.tidetable.control.net;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Keeps one idle connection per address and kind of call, so that a slow call never holds up another kind. */
public final class PooledDialer implements Dialer, Closeable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_IDLE = 64;

    private record Route(String address, Kind kind) {}

    private final Sockets sockets;
    private final LinkedHashMap<Route, Connection> idle = new LinkedHashMap<>();
    private boolean closed;

    public PooledDialer(Sockets sockets) {
        this.sockets = sockets;
    }

    @Override
    public byte[] call(String address, Kind kind, byte[] body, Duration timeout) throws IOException {
        Route route = new Route(address, kind);
        Connection.Frame reply = send(route, new Connection.Frame(kind.ordinal(), body), timeout);
        if (reply.kind() == Connection.ERROR)
            throw new IOException(address + " refused: " + new String(reply.body(), StandardCharsets.UTF_8));
        return reply.body();
    }

    @Override
    public synchronized void close() {
        closed = true;
        idle.values().forEach(Connection::close);
        idle.clear();
    }

    private Connection.Frame send(Route route, Connection.Frame request, Duration timeout) throws IOException {
        Connection pooled = take(route);
        if (pooled != null) {
            try {
                return exchange(route, pooled, request, timeout);
            } catch (EOFException | SocketException | SSLException e) {
                // The peer has restarted, or closed the idle connection; a new one tells which.
            }
        }
        return exchange(route, sockets.connect(route.address(), CONNECT_TIMEOUT), request, timeout);
    }

    private Connection.Frame exchange(Route route, Connection connection, Connection.Frame request, Duration timeout)
            throws IOException {
        try {
            connection.readTimeout(timeout);
            connection.write(request);
            Connection.Frame reply = connection.read();
            keep(route, connection);
            return reply;
        } catch (IOException e) {
            connection.close();
            throw e;
        }
    }

    private synchronized @Nullable Connection take(Route route) {
        return idle.remove(route);
    }

    private synchronized void keep(Route route, Connection connection) {
        if (closed || idle.putIfAbsent(route, connection) != null) connection.close();
        if (idle.size() > MAX_IDLE) idle.pollFirstEntry().getValue().close();
    }
}
