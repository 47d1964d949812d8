package io.tidetable.gateway;

import io.tidetable.client.ClientOptions;
import io.tidetable.gateway.http.HttpProtocol;
import io.tidetable.gateway.http.NodeView;
import io.tidetable.gateway.http.PostedBatches;
import io.tidetable.gateway.limits.Budgets;
import io.tidetable.gateway.limits.HeavyWork;
import io.tidetable.gateway.pipeline.Clients;
import io.tidetable.gateway.pipeline.Listener;
import io.tidetable.gateway.resp.RespProtocol;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.StreamSupport;

/** A node's HTTP and Redis ports. It starts before the cluster serves, and outlives the node's incarnations. */
public final class Gateway implements AutoCloseable {
    /** A little longer than the try of an update may take effect. */
    public static final Duration LAST_ANSWERS = Duration.ofSeconds(6);

    private static final Duration POLL = Duration.ofMillis(10);

    private final Budgets budgets;
    private final PostedBatches posted = new PostedBatches();
    private final HeavyWork work;
    private final Clients clients;
    private final Listener listener;
    private final InetSocketAddress httpAddress;
    private final InetSocketAddress respAddress;

    private Gateway(GatewayConfig config) throws IOException {
        budgets = new Budgets(config.memory(), config.node().jobs());
        work = new HeavyWork(
                (int) StreamSupport.stream(config.loops().spliterator(), false).count(), budgets);
        // Its threads gather requests themselves, across accounts and sessions.
        ClientOptions plain = ClientOptions.of(List.of(config.node().address()))
                .withHome(config.node())
                .withGather(Duration.ZERO);
        clients = new Clients(
                config.tls().map(tls -> plain.withTls(tls.client())).orElse(plain),
                config.sockets(),
                config.gathering());
        listener = new Listener(
                config.loops(),
                config.gathering(),
                config.sockets(),
                config.tls().map(GatewayConfig.Tls::server),
                config.connections(),
                budgets,
                config.registry());
        NodeView node = new NodeView(
                config.node().address(),
                config.ready(),
                config.node().catalogVersion(),
                config.node().jobs(),
                config.registry());
        try {
            httpAddress =
                    listener.listen(config.http(), new HttpProtocol(config.accounts(), clients, work, node, posted));
            respAddress =
                    listener.listen(config.resp(), new RespProtocol(config.accounts(), clients, work, node.address()));
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** @throws IOException if a port cannot be bound */
    public static Gateway start(GatewayConfig config) throws IOException {
        return new Gateway(config);
    }

    public InetSocketAddress httpAddress() {
        return httpAddress;
    }

    public InetSocketAddress respAddress() {
        return respAddress;
    }

    public PostedBatches posted() {
        return posted;
    }

    /** The protocols whose ports have their limit of connections. */
    public List<String> fullPorts() {
        return listener.fullPorts();
    }

    Budgets budgets() {
        return budgets;
    }

    /** An update that is under way is answered, and its connection closed, only once its try can no longer take effect (P5). */
    @Override
    public void close() {
        listener.stopAccepting();
        clients.close();
        long endNanos = System.nanoTime() + LAST_ANSWERS.toNanos();
        while (budgets.inFlight().used() > 0 && System.nanoTime() - endNanos < 0) LockSupport.parkNanos(POLL.toNanos());
        listener.closeConnections();
        work.close();
    }
}
