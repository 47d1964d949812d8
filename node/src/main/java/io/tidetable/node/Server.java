package io.tidetable.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.tidetable.backup.BackupService;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.HomeNode;
import io.tidetable.consensus.ControlConfig;
import io.tidetable.consensus.RatisControlLog;
import io.tidetable.core.Node;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.gateway.Gateway;
import io.tidetable.gateway.GatewayConfig;
import io.tidetable.kafka.sink.KafkaSinks;
import io.tidetable.kafka.source.KafkaSources;
import io.tidetable.net.auth.Account;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Address;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Transport;
import io.tidetable.node.dev.SoleControlLog;
import io.tidetable.node.feeds.FeedSources;
import io.tidetable.node.jobs.Assignment;
import io.tidetable.node.jobs.ChildRole;
import io.tidetable.node.jobs.FirstJob;
import io.tidetable.node.jobs.JobFolders;
import io.tidetable.node.jobs.Lifeline;
import io.tidetable.node.jobs.NodeShare;
import io.tidetable.node.jobs.OwnProcess;
import io.tidetable.node.jobs.ParentRole;
import io.tidetable.node.jobs.Parentage;
import io.tidetable.node.jobs.ProcessRole;
import io.tidetable.node.link.PeerTrust;
import io.tidetable.node.memory.MemoryAccount;
import io.tidetable.node.memory.MemoryPlan;
import io.tidetable.node.port.ClientPolicy;
import io.tidetable.node.port.RequestMeters;
import io.tidetable.node.security.AccountsWatcher;
import io.tidetable.node.security.CertificateWatcher;
import io.tidetable.node.security.ClusterSecret;
import io.tidetable.node.security.Identity;
import io.tidetable.node.security.LiveIdentity;
import io.tidetable.node.security.NodeAccount;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.security.Tls;
import io.tidetable.node.threads.FreeTime;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's process: the ports and the control log, which last as long as it does, and its incarnations. */
public final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);

    /** For how long a node goes on serving after {@code /readyz} has begun to fail, so that load balancers notice and requests end. */
    private static final Duration STOP_NOTICE = Duration.ofSeconds(5);

    private final ServerConfig config;
    private final Gathering gathering;
    private final Parentage parentage;
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final DamageLog damage = DamageMeters.watch(registry);
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile Optional<Supervisor> supervisor = Optional.empty();
    private final CompletableFuture<ProcessRole> playing = new CompletableFuture<>();
    private volatile boolean stopping;

    public Server(ServerConfig config, Parentage parentage) {
        this.parentage = parentage;
        this.config = config;
        gathering = new Gathering(config.threads().turn());
    }

    /** Serves until {@link #stop}, or throws the reason why it cannot. */
    @SuppressWarnings("try") // the lock and the watcher only need to be open
    public void run() throws IOException {
        if (!isForDev()) config.folder().refuseIfForDev();
        SecretsFolder secrets = config.secrets().checked();
        var identity = new LiveIdentity(Identity.read(secrets));
        Optional<Tls> tls = config.isSecured() ? Optional.of(Tls.of(identity)) : Optional.empty();
        Optional<String> certified = tls.map(_ -> config.advertised().host());
        if (certified.isPresent()) secrets.checkCertifies(identity.get(), certified.get());
        var controlTls =
                new ControlConfig.Tls(identity.context(), parentage.jobId().number());
        ClusterSecret secret = secrets.clusterSecret();
        PeerTrust trust = new PeerTrust(peerSecret(secret), tls);
        var ofJobs = new NodeAccount(Account.JOBS, secret);
        var own = new NodeAccount(Account.SOURCES, secret);
        var eraser = new NodeAccount(Account.ERASURES, secret);
        var ofBackups = new NodeAccount(Account.BACKUPS, secret);
        Accounts accounts = Accounts.load(secrets.accounts(), tls.isEmpty());
        for (NodeAccount account : List.of(own, eraser, ofJobs, ofBackups)) accounts = account.addTo(accounts);
        var backups = new BackupService(
                ofBackups.clientOptions(config.advertised(), tls).withHome(home()),
                config.threads().workerPriority().unrelieved()::applyToThisThread);
        ClientPolicy policy = new ClientPolicy(
                accounts,
                tls,
                config.clients(),
                new RequestMeters(registry),
                parentage.jobId().name(),
                () -> current()
                        .flatMap(Incarnation::outline)
                        .map(outline -> outline.job().catalog()),
                backups::answer);
        MemoryPlan plan = config.protocol().memory().plan();
        try (FileChannel lock = config.folder().lock();
                MemoryAccount memory = new MemoryAccount(config.protocol().memory(), registry);
                FreeTime freeTime = new FreeTime(
                        gathering,
                        config.threads().sharing(),
                        config.threads().placed(),
                        config.threads().workerPriority());
                AccountsWatcher watcher = new AccountsWatcher(accounts, secrets.accounts(), damage);
                CertificateWatcher certificates =
                        new CertificateWatcher(secrets, identity, certified, this::peers).start(registry);
                Acceptor acceptor = Acceptor.open(
                        config.bound(config.advertised()),
                        trust,
                        config.threads().network());
                ControlLog.Owned controlLog = startControlLog(controlTls);
                ProcessRole role = role(
                        ownProcess(controlLog, controlTls, memory, node -> ofJobs.clientOptions(node, tls)),
                        acceptor,
                        policy);
                ErasureDriver erasures = new ErasureDriver(
                        eraser.clientOptions(parentage.nodeOf(config.advertised()), tls)
                                .withJob(parentage.jobId().name()),
                        () -> current().filter(Incarnation::drivesErasures).isPresent());
                backups;
                KafkaSources kafka = new KafkaSources(
                        config.id(),
                        own.clientOptions(config.advertised(), tls).withHome(home()),
                        registry,
                        plan.kafkaInputBytes());
                FeedSources feeds = new FeedSources(
                        config.id(),
                        own.clientOptions(config.advertised(), tls),
                        own.clientOptions(parentage.nodeOf(config.advertised()), tls));
                KafkaSinks sinks = new KafkaSinks(
                        config.id(), own.clientOptions(config.advertised(), tls), registry, plan.sinkBytes())) {
            if (parentage instanceof Parentage.Node)
                memory.prepareHeap(config.protocol().founding().partitions(), freeTime::batchesNeedTheCores);
            LOG.info("node {} listens at {}{}", config.id(), config.advertised(), tls.isPresent() ? " with TLS" : "");
            var sources = new NodeSources(
                    new PausableSources(List.of(kafka, feeds)),
                    role,
                    sinks,
                    () -> fullPorts(role),
                    certificates::problems);
            playing.complete(role);
            var around = new Incarnation.Surroundings(
                    config,
                    trust,
                    policy,
                    controlLog,
                    sources,
                    role,
                    this::metrics,
                    damage,
                    memory,
                    gathering,
                    freeTime,
                    UptimeStopwatch.ofThisMachine(config.folder().stopwatch()));
            supervisor = Optional.of(new Supervisor(around, acceptor, stopped, registry));
            if (!isForDev())
                new WarmUp(config, freeTime, gathering, memory, () -> stopping || stopped.isDone())
                        .start(this::ready, parentage instanceof Parentage.Node);
            supervisor.get().run();
        }
        stopped.join();
    }

    /** Hands this node's partitions and copies over, for at most that long, and then makes {@link #run} return. */
    public void stop(Duration handover) throws InterruptedException {
        var _ = stop(handover, false);
    }

    /**
     * @param returning whether an operator has declared that the node comes back with its disk, which then keeps its copies
     * @return whether the handover was complete, in all jobs
     */
    public boolean stop(Duration handover, boolean returning) throws InterruptedException {
        stopping = true;
        long noticeEndsNanos = System.nanoTime() + Math.min(handover.toNanos(), STOP_NOTICE.toNanos());
        CompletableFuture<?> children = playing.thenCompose(role -> role.beginStop(returning));
        boolean served = current().filter(Incarnation::ready).isPresent();
        boolean handedOver =
                handover.isPositive() && new Handover(config.id(), new Stopping(children), handover).run(returning);
        if (served && parentage instanceof Parentage.Node)
            TimeUnit.NANOSECONDS.sleep(noticeEndsNanos - System.nanoTime());
        stopped.complete(null);
        return handedOver;
    }

    private final class Stopping implements Handover.Leaver {
        private final CompletableFuture<?> children;

        Stopping(CompletableFuture<?> children) {
            this.children = children;
        }

        @Override
        public void handle(Request request, Caller caller) {
            current()
                    .ifPresentOrElse(
                            running -> running.handle(request, caller),
                            () -> caller.reply(new Reply.Refused(
                                    request.id(), Refusal.UNAVAILABLE, "this node has not joined the cluster")));
        }

        @Override
        public boolean isBlank() {
            return current().filter(Incarnation::isBlank).isPresent()
                    && JobFolders.areNoneIn(config.folder().root());
        }

        @Override
        public boolean waitsForJobs() {
            return !children.isDone() || children.isCompletedExceptionally();
        }

        @Override
        public boolean hasFailed() {
            return stopped.isDone();
        }
    }

    /** As the probe {@code /readyz}. */
    public boolean ready() {
        return !stopping && current().filter(Incarnation::ready).isPresent();
    }

    private boolean isForDev() {
        return parentage instanceof Parentage.Dev;
    }

    /** No other process knows a development server's, so none can join it. */
    private ClusterSecret peerSecret(ClusterSecret ofCluster) {
        if (isForDev()) return ofCluster.ofJob(new SecureRandom().nextLong());
        return parentage.job().map(job -> ofCluster.ofJob(job.number())).orElse(ofCluster);
    }

    private ControlLog.Owned startControlLog(ControlConfig.Tls tls) throws IOException {
        return isForDev()
                ? new SoleControlLog(
                        config.id(), config.folder().control(), Node.newMachine(), stopped::completeExceptionally)
                : RatisControlLog.start(controlConfig(tls), Node::newMachine);
    }

    private ProcessRole role(OwnProcess process, Acceptor acceptor, ClientPolicy policy) throws IOException {
        return switch (parentage) {
            case Parentage.Node _, Parentage.Dev _ -> {
                var share = new NodeShare(
                        parentage instanceof Parentage.Node node ? node.settings() : Map.of(),
                        config.protocol().seeds(),
                        config.protocol().memory().processBytes(),
                        config.threads().workers());
                var parent = new ParentRole(process, share, Gateway.start(gatewayConfig(policy, acceptor.loops())));
                acceptor.handJobsTo(parent::handOff);
                yield parent;
            }
            case Parentage.OfJob(Assignment assignment, Lifeline lifeline) -> {
                acceptor.takeFromParent();
                yield new ChildRole(process, assignment, lifeline);
            }
        };
    }

    private OwnProcess ownProcess(
            ControlLog controlLog,
            ControlConfig.Tls controlTls,
            MemoryAccount memory,
            Function<Address, ClientOptions> clients) {
        return new OwnProcess(
                config.id(),
                config.advertised(),
                config.folder().root(),
                controlLog,
                controlTls,
                memory,
                () -> current().flatMap(Incarnation::outline),
                (request, caller) -> current().ifPresent(running -> running.handle(request, caller)),
                clients);
    }

    /** The other members' base addresses, or the seeds while this node does not know them. */
    private List<String> peers() {
        Stream<String> all = current()
                .flatMap(running ->
                        OwnCalls.ask(config.id(), running::handle, new Request.GetStatus(0), Duration.ofSeconds(5)))
                .filter(Reply.StatusReport.class::isInstance)
                .map(reply -> ((Reply.StatusReport) reply).status().nodes())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes ->
                        nodes.stream().filter(node -> !node.release().isEmpty()).map(Status.NodeStatus::address))
                .orElseGet(config.protocol().seeds()::stream);
        return all.filter(address -> !address.equals(config.advertised().toString()))
                .toList();
    }

    private byte[] metrics() {
        return registry.scrape().getBytes(StandardCharsets.UTF_8);
    }

    private List<String> fullPorts(ProcessRole role) {
        List<String> full = new ArrayList<>(role.fullPorts());
        if (current().map(Incarnation::connections).orElse(0)
                >= config.clients().connections()) full.add("client");
        return full;
    }

    private Optional<Incarnation> current() {
        return supervisor.flatMap(Supervisor::current);
    }

    /** Between two incarnations the node has only just lost its lease. */
    private Duration cutOffFor() {
        return current().flatMap(Incarnation::cutOffFor).orElse(Duration.ofNanos(1));
    }

    private HomeNode home() {
        return new HomeNode(
                config.advertised().toString(),
                read -> current().map(running -> running.readAtOnce(read)).orElse(null));
    }

    /** Whoever can write to the control log can deploy code, so it demands certificates on loopback too. */
    private ControlConfig controlConfig(ControlConfig.Tls tls) {
        return new ControlConfig(
                config.id(),
                config.folder().control(),
                config.bindHost(),
                config.advertised().toString(),
                config.protocol().seeds(),
                Optional.of(tls),
                new FirstJob(config.protocol().founding().job(), parentage.job().isEmpty())::objection,
                damage,
                stopped::completeExceptionally);
    }

    private GatewayConfig gatewayConfig(ClientPolicy policy, EventLoopGroup loops) {
        Address self = config.advertised();
        return new GatewayConfig(
                config.bound(self.http()),
                config.bound(self.resp()),
                new HomeNode(
                        self.toString(),
                        home().reads(),
                        this::cutOffFor,
                        () -> current().map(Incarnation::catalogVersion).orElse(0),
                        () -> current()
                                .flatMap(Incarnation::outline)
                                .map(known -> known.namedJobs().directory())
                                .orElse(JobDirectory.EMPTY)),
                this::ready,
                registry,
                policy.tls().map(tls -> new GatewayConfig.Tls(tls.server(), tls.client())),
                policy.accounts(),
                Transport.SOCKETS,
                loops,
                config.clients().gatewayConnections(),
                config.protocol().memory().plan().gateway(),
                gathering);
    }
}
