package io.tidetable.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proxy that cuts the connection instead of passing on the reply to a command that holds a marker, once for each. */
public final class ReplyDropper implements AutoCloseable {
    private static final Pattern MARKER = Pattern.compile("drop-\\d+");

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<String> dropped = ConcurrentHashMap.newKeySet();

    public ReplyDropper(int target) throws IOException {
        var _ = threads.submit(() -> {
            while (true) relay(server.accept(), new Socket(InetAddress.getLoopbackAddress(), target));
        });
    }

    public int port() {
        return server.getLocalPort();
    }

    public int drops() {
        return dropped.size();
    }

    @Override
    public void close() throws IOException {
        server.close();
        threads.shutdownNow();
    }

    private void relay(Socket client, Socket gateway) {
        var doomed = new java.util.concurrent.atomic.AtomicBoolean();
        pump(client, gateway, text -> {
            Matcher marker = MARKER.matcher(text);
            if (marker.find() && dropped.add(marker.group())) doomed.set(true);
            return true;
        });
        pump(gateway, client, _ -> !doomed.get());
    }

    private void pump(Socket from, Socket to, Predicate<String> passes) {
        var _ = threads.submit(() -> {
            try (from;
                    to) {
                byte[] bytes = new byte[1 << 16];
                for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
                    if (!passes.test(new String(bytes, 0, length, StandardCharsets.ISO_8859_1))) break;
                    to.getOutputStream().write(bytes, 0, length);
                }
            }
            return null;
        });
    }
}
