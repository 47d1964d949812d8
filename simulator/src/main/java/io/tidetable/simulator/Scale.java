package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.Caller;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.check.Epochs;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Wire;
import io.tidetable.simulator.world.World;
import io.tidetable.storage.io.Sizes;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Counts what a large cluster sends, with default limits, and times its epochs: idle, with events, with updates too, and
 * under faults. The streams are spread over the nodes. Updates come at Tidewater's rate, since their packets depend on it.
 */
final class Scale implements Caller, AutoCloseable {
    /** @param events in one epoch */
    record Shape(int nodes, int partitions, int streams, int events, boolean exactBatches) {
        Shape(int nodes, int partitions, int streams, int events) {
            this(nodes, partitions, streams, events, false);
        }
    }

    /** As on two-core virtual machines whose traffic goes through a tunnel; see docs/fleet.md. */
    private static final Wire.Costs COSTS = new Wire.Costs(Long.getLong("packetMicros", 75) * MICRO, 3);

    private static final int INTERVAL_MILLIS = 500;
    private static final long INTERVAL_NANOS = INTERVAL_MILLIS * MILLI;
    private static final int UPDATES_PER_MILLI = 50;
    private static final int KEYS = 100_000;
    private static final int MEASURED_EPOCHS = 4;

    private final Dice dice = new Dice(1);
    private final World world;
    private final ClusterState state;
    private final TrafficMeter meter;
    private final Phases phases;
    private final Shape shape;
    private final long beatNanos;
    private long offset;
    private long requests;

    Scale(Shape shape) {
        this.shape = shape;
        var delays = new Setup.Delays(300 * MICRO, 300 * MICRO, MILLI, 2 * MILLI);
        var sizes = new Sizes(1 << 20, 1 << 20, 1 << 12);
        var setup = new Setup(
                        shape.nodes, 5, shape.partitions, INTERVAL_MILLIS, Tuning.DEFAULTS, sizes, 8, delays, false)
                .withDeputiesAbove(Integer.getInteger("deputiesAbove", Tuning.DEFAULTS.deputiesAbove()))
                .withExactBatches(shape.exactBatches);
        beatNanos = setup.tuning().beatNanos(INTERVAL_NANOS);
        world = new World(
                dice, setup, new World.Software(LedgerJob.version(1), new LedgerJob(() -> 0, Extra.NONE)), null);
        Epochs epochs = new Epochs(world);
        state = epochs.state();
        world.watch(epochs);
        found();
        phases = new Phases(world);
        world.watch(phases);
        meter = new TrafficMeter(world, world.network.chargeForPackets(COSTS), phases);
        world.watch(meter);
    }

    private void found() {
        world.servers.forEach(Server::start);
        // All ask to join while the first admission is held up, so all found the cluster and none needs partitions
        // moved to it.
        await(() -> state.cluster() != 0);
        world.control.stall(SECOND);
        int owners = Math.min(world.servers.size(), world.setup.partitions());
        await(() -> state.layout().settled() && state.layout().owners().size() == owners);
        // Input then comes between two ticks. At a tick, an epoch's messages could fall on either side of a count.
        world.timeline.runFor(2 * SECOND + beatNanos / 2);
    }

    void measure(PrintStream out) {
        out.printf(
                Locale.ROOT,
                "%d owners of %d partitions; the control state takes %,d bytes%n",
                state.layout().owners().size(),
                state.partitions(),
                state.snapshot().length);
        world.timeline.runFor(2 * INTERVAL_NANOS);
        meter.take(2).print(out, "idle, per interval");
        TrafficMeter.Traffic events = withEvents();
        events.print(out, "events, per epoch");
        TrafficMeter.Traffic both = withUpdates();
        both.print(out, "events and updates, per epoch");
        phases.print(out);
        out.printf(Locale.ROOT, "packets that servers send for an update: %.2f%n", packetsPerUpdate(events, both));
        long start = world.now();
        world.servers.getLast().kill();
        awaitEpochs(1);
        meter.take(1).print(out, "from a kill to the next epoch, " + (world.now() - start) / MILLI + " ms");
        out.printf(Locale.ROOT, "%nms from a fault at an opening to the next commit%n");
        strike(out, "a node pauses for 300 ms", this::ordinaryNode, this::pause);
        strike(out, "a deputy pauses for 300 ms", this::deputy, this::pause);
        strike(out, "a node dies", this::ordinaryNode, Server::kill);
        strike(out, "a deputy dies", this::deputy, Server::kill);
        strike(out, "the controller dies", world.control::leader, Server::kill);
    }

    private void strike(PrintStream out, String fault, Supplier<Optional<Server>> choice, Consumer<Server> harm) {
        awaitEpochs(2);
        await(phases::isOpen);
        choice.get().ifPresent(victim -> {
            long start = world.now();
            harm.accept(victim);
            awaitEpochs(1);
            out.printf(Locale.ROOT, "  %-44s %8d%n", fault, (world.now() - start) / MILLI);
        });
    }

    private void pause(Server server) {
        server.setPaused(true);
        world.timeline.after(300 * MILLI, () -> server.setPaused(false));
    }

    private Optional<Server> deputy() {
        return world.servers.reversed().stream().filter(phases::isDeputy).findFirst();
    }

    private Optional<Server> ordinaryNode() {
        return world.servers.reversed().stream()
                .filter(server -> server.running() && !phases.isDeputy(server))
                .findFirst();
    }

    /** Starts the streams. The count includes any moves that even out a new cluster. */
    TrafficMeter.Traffic withEvents() {
        world.timeline.every(beatNanos, this::produce);
        await(() -> state.streams().size() == shape.streams);
        return overEpochs();
    }

    /** Adds the updates to whatever runs already. */
    TrafficMeter.Traffic withUpdates() {
        world.timeline.every(MILLI / UPDATES_PER_MILLI, this::update);
        return overEpochs();
    }

    /** The client's answer counts as one. */
    double packetsPerUpdate(TrafficMeter.Traffic without, TrafficMeter.Traffic with) {
        return 1
                + (with.meanPackets() - without.meanPackets())
                        * shape.nodes
                        / (UPDATES_PER_MILLI * (double) beatNanos / MILLI);
    }

    @Override
    public void close() {
        world.end();
    }

    private TrafficMeter.Traffic overEpochs() {
        awaitEpochs(2);
        var _ = meter.take(1);
        awaitEpochs(MEASURED_EPOCHS);
        return meter.take(MEASURED_EPOCHS);
    }

    private void update() {
        byte[] key = anyKey(Ledger.ACCOUNTS).bytes();
        var add = new RowUpdate.Edit(Ledger.CHAIN, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(Ledger.ACCOUNTS, key, false, List.of(add)));
        Peer owner = state.placement(Partitioning.of(Ledger.ACCOUNTS, key, state.partitions()))
                .assigned()
                .owner();
        send(world.serverAt(owner.address()), new Request.Update(0, 0, ++requests, 0, state.committed(), body));
    }

    private void produce() {
        int source = state.job().catalog().sourceIndex("moves");
        int count = Math.max(1, shape.events / shape.streams);
        for (int stream = 0; stream < shape.streams; stream++) {
            Server server = world.servers.get(stream % world.servers.size());
            // As long as a name that the Java client makes up.
            String name = String.format(Locale.ROOT, "producer-%036d", stream);
            ByteArrayOutputStream events = new ByteArrayOutputStream();
            for (int i = 0; i < count; i++)
                events.writeBytes(Ledger.event("e" + i, anyKey(Ledger.ACCOUNTS), anyKey(Ledger.TARGETS), 2));
            send(server, new Request.Produce(0, 0, source, name, offset, offset + count, count, events.toByteArray()));
        }
        offset += count;
    }

    private void send(Server server, Request request) {
        Incarnation incarnation = server.incarnation();
        if (incarnation != null) incarnation.node().handle(request, this);
    }

    private Ledger.Key anyKey(int table) {
        return new Ledger.Key(table, "k" + dice.between(1, KEYS));
    }

    private void awaitEpochs(int count) {
        for (int i = 0; i < count; i++) {
            long before = state.committed();
            await(() -> state.committed() > before);
        }
    }

    private void await(BooleanSupplier condition) {
        if (!world.timeline.runUntil(condition, 120 * SECOND)) throw new Violation("Liveness", "the cluster is stuck");
    }

    @Override
    public void reply(Reply reply) {
        if (reply instanceof Reply.Refused refused && refused.reason() == Refusal.INVALID)
            throw new IllegalStateException("the load is wrong: " + refused.message());
    }

    @Override
    public String account() {
        return "";
    }
}
