package io.tidetable.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.node.link.PeerTrust;
import io.tidetable.node.link.TcpLinks;
import io.tidetable.node.port.ClientLimits;
import io.tidetable.node.port.ClientPolicy;
import io.tidetable.node.port.ClientPort;
import io.tidetable.node.port.RequestMeters;
import io.tidetable.node.security.ClusterSecret;
import io.tidetable.node.security.Tls;
import io.tidetable.node.threads.ProtocolThread;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A node's real port, links and threads, with the test in the protocol's place. */
public final class Station implements AutoCloseable {
    public record Received(Peer from, Envelope envelope) {}

    /** What a test may vary. */
    public static final class Setup {
        public Optional<Tls> tls = Optional.empty();
        public ClusterSecret secret = new ClusterSecret(new byte[32]);
        public Accounts accounts = Accounts.openOnLoopback();
        public ClientLimits limits = ClientLimits.DEFAULTS;
        public BiConsumer<Request, Caller> node = (request, caller) -> caller.reply(new Reply.Done(request.id()));
        public volatile Optional<Catalog> catalog = Optional.empty();
        public Consumer<Lookups> reads = _ -> {};
    }

    public final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
    public final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    public ProtocolThread host;
    public Peer self;
    public TcpLinks links;
    public ClientPort clients;

    private final Setup setup;
    public final Gathering gathering = new Gathering(Duration.ofMillis(1));
    private final Acceptor acceptor;

    public Station(Setup setup) throws IOException {
        this.setup = setup;
        acceptor = Acceptor.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), trust(), 1);
        begin(port());
    }

    public int port() {
        return acceptor.port();
    }

    /** Keeps the thread that serves clients from all other work, until the result is completed. */
    public CompletableFuture<Void> occupyClientLoop() {
        var release = new CompletableFuture<Void>();
        acceptor.loops().execute(release::join);
        return release;
    }

    /** Starts a new incarnation, which others reach at that port. */
    public void restart(int advertisedPort) {
        end();
        begin(advertisedPort);
    }

    @Override
    public void close() {
        end();
        acceptor.close();
    }

    private PeerTrust trust() {
        return new PeerTrust(setup.secret, setup.tls);
    }

    private void begin(int advertisedPort) {
        host = new ProtocolThread(_ -> {}, _ -> 0, gathering);
        self = new Peer("station", host.randomLong() | 1, "127.0.0.1:" + advertisedPort);
        links = new TcpLinks(
                self,
                trust(),
                new TcpLinks.Threads(host, host.loop(), 2),
                (from, envelope) -> received.add(new Received(from, envelope)));
        clients = new ClientPort(
                new ClientPolicy(
                        setup.accounts,
                        setup.tls,
                        setup.limits,
                        new RequestMeters(meters),
                        JobDirectory.MAIN,
                        () -> setup.catalog,
                        task -> new Reply.Done(task.id())),
                host.loop(),
                gathering,
                setup.node,
                setup.reads,
                (_, _, _, _) -> false);
        acceptor.leadTo(Optional.of(new Acceptor.Rooms(clients, links)));
    }

    private void end() {
        acceptor.leadTo(Optional.empty());
        clients.close();
        links.close();
        host.close();
    }
}
