package io.tidetable.simulator.world;

import io.tidetable.core.Node;
import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.Ports;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.core.spi.cluster.NameRegistry;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.meter.ReadTimes;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.simulator.disk.Mount;
import io.tidetable.simulator.disk.SpillArea;
import io.tidetable.simulator.time.Show;
import io.tidetable.storage.Storage;
import io.tidetable.storage.io.Threads;
import io.tidetable.wire.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** The real {@link Node}, engine and storage, on the simulator's ports. Their exceptions end the run. */
public final class Incarnation {

    final Server server;
    final Peer peer;
    final ProtocolThread protocol;
    private final SideThreads side;
    private final SpillArea spill;
    private final Mount mount;
    private final Storage storage;
    private final SteadyEngine engine;
    private final Node node;

    private final List<SpillArea> spillFiles = new ArrayList<>();

    Incarnation(Server server, ControlLog controlLog) {
        World world = server.world;
        this.server = server;
        this.peer = new Peer(server.name, world.dice.anyLong(), server.name);
        this.protocol = new ProtocolThread(server);
        this.spill = new SpillArea(
                world.setup.blockBytes(), () -> server.drive().full() || server.handicaps.spillDiskIsFull);
        this.side = new SideThreads(server, protocol, spill);
        this.mount = server.drive().mount();
        this.storage = open(server, mount, protocol, side);
        this.engine =
                new SteadyEngine(world.software.code(), server.handicaps.unloadableJobs, spill, spillSizes(server));
        world.trace.note(peer + " starts");
        this.node = new Node(
                config(world, peer, server.index),
                new Ports(
                        protocol,
                        side,
                        new PeerLinks(server, peer, protocol),
                        controlLog,
                        storage.journal(),
                        storage.chunks(),
                        this::newSpillFile,
                        storage.clusterIdFile(),
                        new LateScrubber(storage.scrubber(), protocol, server.handicaps.verifyNanos),
                        server.damage,
                        engine,
                        server.sources,
                        NameRegistry.NONE,
                        world.otherJobs.apply(server),
                        server.stopwatch,
                        ReadTimes.NONE));
        if (server.handicaps.spillsAll && server.index % 2 == 0)
            engine.coldRows().follow(_ -> true);
        protocol.execute(node::start);
    }

    private SpillArea newSpillFile() {
        spillFiles.removeIf(SpillArea::isDeleted);
        spillFiles.add(new SpillArea(
                1, () -> server.handicaps.spillDiskIsFull || server.drive().full()));
        server.world.trace.count("spill files", 1);
        return spillFiles.getLast();
    }

    /** The temporary files of its epochs and loads. */
    public List<SpillArea> spillFiles() {
        return spillFiles.stream().filter(file -> !file.isDeleted()).toList();
    }

    public boolean alive() {
        return !protocol.ended();
    }

    public Node node() {
        return node;
    }

    public long rowBytes() {
        return engine.memoryBytes();
    }

    public long answerBytes() {
        return engine.answerMemory().usedBytes();
    }

    public SpillArea spill() {
        return spill;
    }

    public ChunkStore chunks() {
        return storage.chunks();
    }

    public void holdUp(long nanos) {
        protocol.holdUp(nanos);
    }

    /** The same, and the node notices that it was late. */
    public void waitForCore(long nanos) {
        protocol.waitForCore(nanos);
    }

    /** The same for its workers too. Their tasks take no longer for it. */
    public void starveFor(long nanos) {
        waitForCore(nanos);
        side.waitForCores(nanos);
    }

    void deliver(Peer from, Envelope envelope) {
        if (envelope.isPulse()) {
            node.receive(from, envelope);
            return;
        }
        Executor queue = envelope.isUrgent() ? protocol::executeUrgently : protocol::execute;
        queue.execute(() -> {
            server.world.trace.note(
                    from.incarnation() ^ envelope.message().getClass().getName().hashCode(),
                    () -> from + " > " + peer + " g" + envelope.routingVersion() + " " + Show.of(envelope.message()));
            for (Watcher watcher : server.world.watchers) watcher.received(server, envelope.message());
            node.receive(from, envelope);
        });
    }

    void wake() {
        protocol.wake();
    }

    void end() {
        protocol.end();
        side.interrupt(mount);
        Status.Spill used = engine.coldRows().usage();
        if (used.rowsWritten() > 0) {
            server.world.trace.count("rows spilled", used.rowsWritten());
            server.world.trace.count("cold rows read", used.rowsRead());
        }
        engine.close();
    }

    private static SpillSizes spillSizes(Server server) {
        return server.handicaps.spillsAll
                ? new SpillSizes(Math.max(128, server.world.setup.blockBytes()), Integer.MIN_VALUE)
                : SpillSizes.DEFAULTS;
    }

    private static NodeConfig config(World world, Peer peer, int index) {
        Setup setup = world.setup;
        List<String> ownSeeds = world.servers.get(index).ownSeeds;
        return new NodeConfig(
                peer,
                !ownSeeds.isEmpty()
                        ? ownSeeds
                        : world.servers.stream()
                                .limit(setup.seeds())
                                .map(server -> server.name)
                                .toList(),
                world.servers.get(index).weight,
                "rack" + index % Math.max(3, setup.nodes() - setup.partitions() % 4),
                new NodeConfig.Founding(setup.partitions(), setup.intervalMillis(), world.software.founding()),
                world.tuning,
                world.servers.get(index).build);
    }

    private static Storage open(Server server, Mount mount, ProtocolThread protocol, SideThreads side) {
        World world = server.world;
        Executor writer = side::writeDisk;
        Executor reader = side::readDisk;
        Threads threads = new Threads(
                protocol::execute,
                protocol::executeUrgently,
                writer,
                writer,
                writer,
                reader,
                writer,
                Runnable::run,
                failure -> {
                    if (!Mount.injected(failure)) throw new IllegalStateException("storage failed by itself", failure);
                    protocol.restart("its disk failed");
                });
        try {
            return Storage.open(mount, world.setup.sizes(), threads, server.damage, world.dice.anyLong());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
