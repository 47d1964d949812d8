package io.tidetable.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidetable.client.ClientOptions;
import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.Stopwatch;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.engine.jar.StandInJob;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.Gathering;
import io.tidetable.node.jobs.ScratchRole;
import io.tidetable.node.link.PeerTrust;
import io.tidetable.node.port.ClientPolicy;
import io.tidetable.node.port.RequestMeters;
import io.tidetable.node.rehearsal.Rehearsal;
import io.tidetable.node.rehearsal.ScratchLog;
import io.tidetable.node.security.ClusterSecret;
import io.tidetable.node.security.NodeAccount;
import io.tidetable.node.threads.CoreSharing;
import io.tidetable.node.threads.WorkerPriority;
import io.tidetable.storage.io.DiskIo;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Three nodes inside this process, for a {@link Rehearsal}. They have their own folder, meters and ports on loopback, and admit only
 * those who know a secret that they make up. They share no state with the real node.
 */
final class ScratchCluster implements Rehearsal.Stage {
    private static final List<String> NODES = List.of("scratch-1", "scratch-2", "scratch-3");
    private static final String LOOPBACK = "127.0.0.1";

    /** Enough for the code that runs once for each partition to turn hot. Shorter epochs made a rehearsal twice as long. */
    private static final int PARTITIONS = 128;

    private static final int INTERVAL_MILLIS = 500;
    private static final Duration CHECKPOINT_AGE = Duration.ofSeconds(3);

    private final ServerConfig real;
    private final PeerTrust trust = new PeerTrust(newSecret(), Optional.empty());
    private final NodeAccount account = new NodeAccount(Account.BACKUPS, trust.secret());
    private final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Gathering gathering;
    private final List<Acceptor> ports = new ArrayList<>();
    private final List<ScratchLog> logs = new ArrayList<>();
    private final List<Incarnation> nodes = new ArrayList<>();

    ScratchCluster(ServerConfig real) {
        this.real = real;
        gathering = new Gathering(real.threads().turn());
    }

    private static ClusterSecret newSecret() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return new ClusterSecret(secret);
    }

    @Override
    public ClientOptions open(Path folder) throws IOException {
        while (ports.size() < NODES.size())
            ports.add(Acceptor.open(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), 0), trust, 1));
        for (int i = 0; i < NODES.size(); i++) {
            ServerConfig config = config(i, folder);
            logs.add(new ScratchLog(config.id(), NODES));
            nodes.add(Incarnation.start(surroundings(config, logs.getLast()), meters.timer("stalls")));
            ports.get(i).leadTo(Optional.of(nodes.getLast().rooms()));
        }
        return account.clientOptions(address(ports.getFirst()), Optional.empty());
    }

    @Override
    public void crowd(boolean crowded) {
        gathering.review(crowded ? 0 : 1, Double.MAX_VALUE, 1);
    }

    @Override
    public void abortEpoch() {
        logs.getFirst().resign();
    }

    private static Address address(Acceptor port) {
        return new Address(LOOPBACK, port.port());
    }

    private ServerConfig config(int node, Path folder) {
        String name = NODES.get(node);
        return new ServerConfig(
                name,
                new DataFolder(folder.resolve(name), true),
                DiskIo.BUFFERED,
                LOOPBACK,
                address(ports.get(node)),
                real.secrets(),
                false,
                new ServerConfig.Threads(1, 2, false, WorkerPriority.NORMAL, 1, Duration.ZERO),
                real.clients(),
                new ServerConfig.Protocol(
                        ports.stream().map(port -> address(port).toString()).toList(),
                        1,
                        name,
                        real.protocol().memory(),
                        new NodeConfig.Founding(PARTITIONS, INTERVAL_MILLIS, StandInJob.spec()),
                        Tuning.DEFAULTS.withCheckpointAge(CHECKPOINT_AGE)));
    }

    private Incarnation.Surroundings surroundings(ServerConfig config, ScratchLog log) {
        var policy = new ClientPolicy(
                account.addTo(Accounts.none()),
                Optional.empty(),
                config.clients(),
                new RequestMeters(meters),
                JobDirectory.MAIN,
                () -> nodes.getFirst().outline().map(outline -> outline.job().catalog()),
                task -> new Reply.Refused(task.id(), Refusal.INVALID, "a rehearsal takes no backup"));
        return new Incarnation.Surroundings(
                config,
                trust,
                policy,
                log,
                Sources.NONE,
                new ScratchRole(),
                () -> new byte[0],
                new DamageLog(),
                _ -> 0,
                gathering,
                CoreSharing.NONE,
                Stopwatch.NONE);
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(node -> node.host().restart("the rehearsal is over"));
        ports.forEach(Acceptor::close);
        for (Incarnation node : nodes) node.close();
    }
}
