package io.tidetable.gateway;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidetable.client.TimedKey;
import io.tidetable.gateway.http.PostedBatches;
import io.tidetable.gateway.limits.Budgets;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real gateway and Java client in front of a {@link FakeNode}. */
public final class TestGateway implements AutoCloseable {
    static final EventLoopGroup LOOPS =
            new MultiThreadIoEventLoopGroup(2, new DefaultThreadFactory("gateway", true), Sockets.NIO.io());

    public final FakeNode node = new FakeNode();
    public final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    public volatile boolean ready = true;

    private final Gateway gateway;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public record Reply(int status, String body, HttpResponse<String> response) {
        public JsonNode json() {
            return JsonMapper.shared().readTree(body);
        }

        public String header(String name) {
            return response.headers().firstValue(name).orElse(null);
        }
    }

    public TestGateway() throws IOException {
        this(Accounts.openOnLoopback());
    }

    public TestGateway(Accounts accounts) throws IOException {
        this(accounts, GatewayLimits.CONNECTIONS);
    }

    public TestGateway(Accounts accounts, int connections) throws IOException {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        gateway = Gateway.start(new GatewayConfig(
                any,
                any,
                node.home(),
                () -> ready,
                registry,
                Optional.empty(),
                accounts,
                Sockets.NIO,
                LOOPS,
                connections,
                GatewayLimits.Memory.USUAL,
                new Gathering(Duration.ofMillis(1))));
    }

    public int httpPort() {
        return gateway.httpAddress().getPort();
    }

    public int respPort() {
        return gateway.respAddress().getPort();
    }

    public Reply get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    public Reply post(String path, String body, String... headers) {
        return send("POST", path, body, headers);
    }

    /** A post under a new idempotency key. */
    public Reply update(String path, String body, String... headers) {
        return post(
                path,
                body,
                Stream.concat(Stream.of("Idempotency-Key", TimedKey.next()), Stream.of(headers))
                        .toArray(String[]::new));
    }

    public Reply send(String method, String path, String body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + httpPort() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) request.headers(headers);
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Reply(response.statusCode(), response.body(), response);
    }

    /** Sends the bytes, ends its side of the connection, and gives all that comes back. */
    public static String talk(int port, String sent) throws IOException {
        try (Socket socket = open(port)) {
            socket.getOutputStream().write(sent.getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    public static Socket open(int port) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
        return socket;
    }

    /** A command as stock clients send it. */
    public static String resp(String... words) {
        return Arrays.stream(words)
                .map(word -> "$" + word.getBytes(StandardCharsets.UTF_8).length + "\r\n" + word + "\r\n")
                .collect(Collectors.joining("", "*" + words.length + "\r\n", ""));
    }

    public PostedBatches posted() {
        return gateway.posted();
    }

    public List<String> fullPorts() {
        return gateway.fullPorts();
    }

    public Budgets budgets() {
        return gateway.budgets();
    }

    public double gauge(String name) {
        return registry.get("tidetable.gateway." + name).gauges().stream()
                .mapToDouble(gauge -> gauge.value())
                .sum();
    }

    /** As when its node stops. */
    public void closePorts() {
        gateway.close();
    }

    @Override
    public void close() throws IOException {
        http.shutdownNow();
        gateway.close();
        node.close();
    }
}
