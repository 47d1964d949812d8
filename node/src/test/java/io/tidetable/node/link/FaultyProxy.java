package io.tidetable.node.link;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** Stands between a dialler and a listener on loopback, and breaks or silences their connections on demand. */
final class FaultyProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final AtomicInteger connections = new AtomicInteger();
    /** Connections with a lower number pass nothing, ever again, and are never closed. */
    private volatile long silentBelow;

    private volatile LongSupplier lifeBytes = () -> Long.MAX_VALUE;

    FaultyProxy(int target) throws IOException {
        Thread.startVirtualThread(() -> accept(target));
    }

    int port() {
        return server.getLocalPort();
    }

    int connections() {
        return connections.get();
    }

    /** Each later connection is reset once it has carried that many bytes. */
    void breakAfter(LongSupplier bytes) {
        lifeBytes = bytes;
    }

    void silence() {
        silentBelow = Long.MAX_VALUE;
    }

    /** New connections work. The old stay silent, as they do while TCP backs off. */
    void heal() {
        silentBelow = connections.get();
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) socket.close();
    }

    private void accept(int target) {
        try {
            while (true) {
                Socket near = server.accept();
                Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
                for (Socket socket : List.of(near, far)) {
                    socket.setTcpNoDelay(true);
                    sockets.add(socket);
                }
                int number = connections.getAndIncrement();
                long life = lifeBytes.getAsLong();
                Thread.startVirtualThread(() -> pass(near, far, number, life));
                Thread.startVirtualThread(() -> pass(far, near, number, Long.MAX_VALUE));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void pass(Socket from, Socket to, int number, long life) {
        byte[] buffer = new byte[64 << 10];
        try {
            for (long left = life; left > 0; ) {
                int count = from.getInputStream().read(buffer, 0, (int) Math.min(buffer.length, left));
                if (number < silentBelow) return;
                if (count < 0) break;
                to.getOutputStream().write(buffer, 0, count);
                left -= count;
            }
        } catch (IOException broken) {
            // The other direction closed the sockets.
        }
        try (from;
                to) {
            sockets.removeAll(List.of(from, to));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
