package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.Tuning;
import io.tidetable.core.port.Caller;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.simulator.check.Epochs;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.job.LedgerJob;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.World;
import io.tidetable.storage.Sizes;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/**
 * Counts what a large cluster sends, with default limits: idle, under load, and when a node dies. The streams are
 * spread over the nodes. Updates come at Tidewater's rate, since their messages depend on it; events only add bytes, and are few.
 */
final class Scale implements Caller {
    private static final int INTERVAL_MILLIS = 500;
    private static final long INTERVAL_NANOS = INTERVAL_MILLIS * MILLI;
    private static final int UPDATES_PER_MILLI = 50;
    private static final int EVENTS_PER_EPOCH = 20_000;
    private static final int KEYS = 100_000;
    private static final int MEASURED_EPOCHS = 3;

    private final Dice dice = new Dice(1);
    private final World world;
    private final ClusterState state;
    private final TrafficMeter meter;
    private final int streams;
    private long offset;
    private long requests;

    Scale(int nodes, int partitions, int streams) {
        this.streams = streams;
        var delays = new Setup.Delays(300 * MICRO, 300 * MICRO, MILLI, 2 * MILLI);
        var sizes = new Sizes(1 << 20, 1 << 20, 1 << 12);
        var setup = new Setup(nodes, 5, partitions, INTERVAL_MILLIS, Tuning.DEFAULTS, sizes, 8, delays, false);
        world = new World(dice, setup, new World.Software(LedgerJob.version(1), new LedgerJob(() -> 0)), null);
        Epochs epochs = new Epochs(world);
        state = epochs.state();
        meter = new TrafficMeter(world);
        world.watch(epochs);
        world.watch(meter);
    }

    void measure(PrintStream out) {
        world.servers.forEach(Server::start);
        // All ask to join while the first admission is held up, so all found the cluster and none needs partitions
        // moved to it.
        await(() -> state.cluster() != 0);
        world.control.stall(SECOND);
        int owners = Math.min(world.servers.size(), world.setup.partitions());
        await(() -> state.layout().settled() && state.layout().owners().size() == owners);
        world.timeline.runFor(2 * SECOND);
        out.printf(
                Locale.ROOT,
                "%d owners of %d partitions; the control state takes %,d bytes%n",
                owners,
                state.partitions(),
                state.snapshot().length);

        meter.reset();
        world.timeline.runFor(2 * INTERVAL_NANOS);
        meter.print(out, "idle, per interval", 2);

        world.timeline.every(MILLI, this::update);
        world.timeline.every(INTERVAL_NANOS, this::produce);
        await(() -> state.streams().size() == streams);
        awaitEpochs(2);
        meter.reset();
        long start = world.now();
        awaitEpochs(MEASURED_EPOCHS);
        meter.print(
                out,
                "loaded, per epoch of " + (world.now() - start) / MEASURED_EPOCHS / MILLI + " ms",
                MEASURED_EPOCHS);

        meter.reset();
        start = world.now();
        world.servers.getLast().kill();
        awaitEpochs(1);
        meter.print(out, "from a kill to the next epoch, " + (world.now() - start) / MILLI + " ms", 1);
        world.end();
    }

    private void update() {
        for (int i = 0; i < UPDATES_PER_MILLI; i++) {
            byte[] key = anyKey(Ledger.ACCOUNTS).bytes();
            var add = new RowUpdate.Edit(Ledger.CHAIN, true, Ledger.varint(2));
            byte[] body = RowUpdate.CODEC.encode(new RowUpdate(Ledger.ACCOUNTS, key, false, List.of(add)));
            Peer owner = state.placement(Partitioning.of(Ledger.ACCOUNTS, key, state.partitions()))
                    .assigned()
                    .owner();
            send(world.serverAt(owner.address()), new Request.Update(0, 0, ++requests, 0, state.committed(), body));
        }
    }

    private void produce() {
        int source = state.job().catalog().sourceIndex("moves");
        int count = Math.max(1, EVENTS_PER_EPOCH / streams);
        for (int stream = 0; stream < streams; stream++) {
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
