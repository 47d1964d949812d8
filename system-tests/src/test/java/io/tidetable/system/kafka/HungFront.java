package io.tidetable.system.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.common.utils.Utils;

/** Takes connections for a broker and says nothing on them, ever. Those that come after it has recovered are passed on. */
final class HungFront implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean recovered;

    HungFront(String broker) throws IOException {
        run(() -> {
            while (true) {
                Socket client = server.accept();
                sockets.add(client);
                if (!recovered) continue;
                var behind = new Socket(Utils.getHost(broker), Utils.getPort(broker));
                sockets.add(behind);
                run(() -> client.getInputStream().transferTo(behind.getOutputStream()));
                run(() -> behind.getInputStream().transferTo(client.getOutputStream()));
            }
        });
    }

    private void run(Callable<Long> untilClosed) {
        var _ = threads.submit(untilClosed);
    }

    String address() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    void recover() {
        recovered = true;
    }

    @Override
    public void close() throws IOException {
        server.close();
        var _ = threads.shutdownNow();
        for (Socket socket : sockets) socket.close();
    }
}
