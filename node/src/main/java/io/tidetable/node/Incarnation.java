package io.tidetable.node;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.tidetable.client.HomeNode;
import io.tidetable.core.Node;
import io.tidetable.core.metadata.ClusterOutline;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.Stopwatch;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.time.TimerCounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.node.jobs.ProcessRole;
import io.tidetable.node.jobs.ScratchRole;
import io.tidetable.node.link.PeerTrust;
import io.tidetable.node.link.TcpLinks;
import io.tidetable.node.port.ClientPolicy;
import io.tidetable.node.port.ClientPort;
import io.tidetable.node.process.ChunksAndReports;
import io.tidetable.node.process.CrashReports;
import io.tidetable.node.rehearsal.UnsyncedDisk;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.node.threads.CoreSharing;
import io.tidetable.node.threads.MemoryGauge;
import io.tidetable.node.threads.ProcessUsage;
import io.tidetable.node.threads.ProtocolThread;
import io.tidetable.node.threads.WorkerPool;
import io.tidetable.node.trace.EpochTrace;
import io.tidetable.storage.Storage;
import io.tidetable.storage.io.Disk;
import io.tidetable.storage.io.FileDisk;
import io.tidetable.storage.spill.SpillFolder;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node: the protocol with its own threads, links, clients, storage and rows. All end together. */
final class Incarnation implements AutoCloseable {
    /** What outlives incarnations. */
    record Surroundings(
            ServerConfig config,
            PeerTrust trust,
            ClientPolicy policy,
            ControlLog controlLog,
            Sources sources,
            ProcessRole role,
            Supplier<byte[]> metrics,
            DamageLog damage,
            MemoryGauge memory,
            Gathering gathering,
            CoreSharing cores,
            Stopwatch stopwatch) {
        boolean isScratch() {
            return role instanceof ScratchRole;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);
    private static final long WORKERS_END_MILLIS = 1_000;

    private final ProtocolThread host;
    private final Storage storage;
    private final SpillFolder spill;
    private final Peer self;
    private final Surroundings around;
    private final OffHeapEngine engine;
    private final WorkerPool workers;
    private final TcpLinks links;
    private final ClientPort clients;
    private final CompletableFuture<Node> node = new CompletableFuture<>();

    /** Taken for good on closing, so that no thread outside is still reading when the rows are freed. */
    private final StampedLock rowsInUse = new StampedLock();

    private Incarnation(
            Surroundings around, ProtocolThread host, WorkerPool workers, Storage storage, SpillFolder spill) {
        ServerConfig config = around.config;
        ServerConfig.Threads threads = config.threads();
        this.host = host;
        this.storage = storage;
        this.spill = spill;
        this.around = around;
        engine = new OffHeapEngine(around.role.loadGuard(), spill.file("rows"));
        around.memory.follow(engine, workers.buffers());
        self = new Peer(config.id(), host.randomLong() | 1, config.advertised().toString());
        this.workers = workers;
        links = new TcpLinks(
                self,
                around.trust,
                new TcpLinks.Threads(host, host.loop(), threads.network()),
                (from, envelope) -> node.join().receive(from, envelope));
        clients = new ClientPort(
                around.policy, host.loop(), around.gathering, this::handle, this::read, this::offerUpdate);
        Ports ports = new Ports(
                host,
                workers,
                links,
                around.controlLog,
                storage.journal(),
                new ChunksAndReports(
                        storage.chunks(), CrashReports.in(config.folder().root())),
                spill::temporary,
                storage.clusterIdFile(),
                storage.scrubber(),
                around.damage,
                engine,
                around.sources,
                around.role.names(),
                around.role.otherJobs(),
                around.stopwatch,
                around.policy.meters().readTimes());
        host.execute(() -> {
            node.complete(new Node(config.protocol().forIncarnation(self), ports));
            node.join().start();
        });
    }

    /** Returns once it has started, or has ended in trying to. */
    static Incarnation start(Surroundings around, Timer longTasks) throws IOException {
        var spill =
                new SpillFolder(PrivateFiles.closeFolder(around.config.folder().spill()), around.config.diskIo());
        EpochTrace trace = around.isScratch() ? EpochTrace.NONE : EpochTrace.ofThisProcess(around.config.id());
        ProtocolThread host = new ProtocolThread(
                nanos -> longTasks.record(nanos, TimeUnit.NANOSECONDS), around.memory, around.gathering);
        host.keep(trace);
        ServerConfig.Threads threads = around.config.threads();
        var workers = new WorkerPool(host, threads.workers(), threads.workerPriority(), around.cores);
        Storage storage;
        try {
            Disk disk = FileDisk.lock(around.config.folder().store(), around.config.diskIo(), Memory::allocate);
            storage = Storage.open(
                    around.isScratch() ? new UnsyncedDisk(disk) : disk,
                    host::execute,
                    host::executeUrgently,
                    host::fail,
                    around.damage,
                    threads.workerPriority().unrelieved()::applyToThisThread,
                    workers::isHurried);
        } catch (IOException | RuntimeException e) {
            var _ = workers.stop();
            host.close();
            spill.close();
            throw e;
        }
        Incarnation incarnation = new Incarnation(around, host, workers, storage, spill);
        CompletableFuture.anyOf(incarnation.node, host.ending()).join();
        LOG.info("started {}", incarnation.self);
        return incarnation;
    }

    Acceptor.Rooms rooms() {
        return new Acceptor.Rooms(clients, links);
    }

    ProtocolThread host() {
        return host;
    }

    /** Empty while the node is being made. */
    Optional<Duration> cutOffFor() {
        return node.isDone() ? Optional.of(node.join().cutOffFor()) : Optional.empty();
    }

    int catalogVersion() {
        return node.isDone() ? node.join().catalogVersion() : 0;
    }

    Optional<ClusterOutline> outline() {
        return node.isDone() ? node.join().outline() : Optional.empty();
    }

    boolean drivesErasures() {
        return node.isDone() && node.join().drivesErasures();
    }

    /** Whether the disk has never belonged to a cluster, and so holds no copies. */
    boolean isBlank() {
        return storage.clusterIdFile().cluster() == 0;
    }

    boolean ready() {
        return !host.ending().isDone() && node.isDone() && node.join().ready();
    }

    Replicas.StandbyCount standbys() {
        return node.isDone() ? node.join().standbys() : Replicas.StandbyCount.NONE;
    }

    TimerCounts timers() {
        return engine.timers();
    }

    int connections() {
        return clients.connections();
    }

    /** Any thread. A request that breaks the protocol's code leaves its state in doubt, so the incarnation ends. */
    void handle(Request request, Caller caller) {
        if (host.ending().isDone()) return;
        try {
            if (request instanceof Request.ForProcess own) Thread.startVirtualThread(() -> caller.reply(answer(own)));
            // Without a controller nobody knows which nodes are needed, and a retirement may be the only way on.
            else if (request instanceof AdminRequest.Retire retire
                    && node.join().cutOffFor().isZero())
                Thread.startVirtualThread(() -> around.role
                        .objection(retire)
                        .ifPresentOrElse(caller::reply, () -> node.join().handle(retire, caller)));
            else node.join().handle(request, caller);
        } catch (RuntimeException | Error e) {
            host.fail(e);
        }
    }

    private Reply answer(Request.ForProcess request) {
        return switch (request) {
            case Request.GetUsage _ -> usage(request.id());
            case Request.GetMetrics _ -> new Reply.Metrics(request.id(), around.metrics.get());
            case Request.CheckJob _, Request.GetRoom _ -> around.role.answer(request);
        };
    }

    private static Reply usage(long id) {
        try {
            return new Reply.UsageReport(id, ProcessUsage.read(Path.of("/proc")));
        } catch (IOException e) {
            return new Reply.Refused(id, Refusal.INVALID, "this system does not tell what a process uses: " + e);
        }
    }

    private boolean offerUpdate(ByteBuf in, int at, int length, Caller caller) {
        return !host.ending().isDone() && node.join().offerUpdate(in, at, length, caller);
    }

    private void read(Lookups batch) {
        if (host.ending().isDone()) return;
        try {
            node.join().read(batch);
        } catch (RuntimeException | Error e) {
            host.fail(e);
        }
    }

    /** As {@link HomeNode.Reads}, on any thread. */
    @Nullable
    Reply readAtOnce(Request read) {
        long stamp = rowsInUse.tryReadLock();
        if (stamp == 0) return null;
        try {
            AtOnce caller = new AtOnce();
            if (node.isDone()) handle(read, caller);
            return caller.answer();
        } finally {
            rowsInUse.unlockRead(stamp);
        }
    }

    @Override
    public void close() throws IOException {
        host.restart("closed");
        CompletableFuture<Void> idle = workers.stop();
        clients.close();
        var _ = rowsInUse.writeLock();
        links.close();
        host.close();
        // Rows cannot be freed under a worker that still writes to them.
        CompletableFuture<Boolean> freed = idle.thenRun(engine::close).thenApply(_ -> true);
        storage.close();
        spill.close();
        around.role.leftRunning(idle);
        if (!freed.completeOnTimeout(false, WORKERS_END_MILLIS, TimeUnit.MILLISECONDS)
                .join()) LOG.warn("a worker of {} is still busy; its rows are freed when it ends", self);
    }
}
