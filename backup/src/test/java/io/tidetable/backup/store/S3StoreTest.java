package io.tidetable.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import io.tidetable.wire.backup.BackupPlace;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Against a stub on loopback, which answers 400 with each of the given codes and then 200. */
class S3StoreTest {
    private final Queue<String> errorCodes = new ConcurrentLinkedQueue<>();
    private final List<String> digests = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private final BackupStore store;

    S3StoreTest() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                digests.add(String.valueOf(exchange.getRequestHeaders().getFirst("Content-MD5")));
                String code = errorCodes.poll();
                exchange.sendResponseHeaders(code == null ? 200 : 400, 0);
                if (code != null)
                    exchange.getResponseBody().write(("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
            }
        });
        server.start();
        var access = new BackupPlace.S3Access(
                "http://127.0.0.1:" + server.getAddress().getPort(), "us-east-1", "id", "secret", "");
        store = BackupStore.of(new BackupPlace.Bucket("bucket", "", access));
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void anUploadHasTheDigestThatObjectLockNeeds() throws IOException {
        store.write("file", "abc".getBytes(UTF_8));
        assertThat(digests).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void anUploadThatStalledIsSentAgain() throws IOException {
        errorCodes.addAll(List.of("RequestTimeout", "RequestTimeout"));
        store.write("file", new byte[1]);
        assertThat(digests).hasSize(3);
    }

    @Test
    void aWrongRequestIsNot() {
        errorCodes.add("InvalidArgument");
        assertThatIOException()
                .isThrownBy(() -> store.write("file", new byte[1]))
                .withMessageContaining("400 InvalidArgument");
    }
}
