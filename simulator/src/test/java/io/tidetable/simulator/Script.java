package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.Message;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import io.tidetable.storage.io.Sizes;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.KafkaEntry;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A cluster with fixed limits, and the steps that scripted tests share. */
abstract class Script {
    static final Ledger.Key ACCOUNT = new Ledger.Key(Ledger.ACCOUNTS, "a");

    final Trial trial;
    final World world;
    final ClusterState state;
    /** Whether the machines of those who ask still acknowledge what they are sent. */
    boolean callersReachable = true;

    /** Whether nodes read all that those who ask have sent. */
    boolean callersRead = true;

    Script() {
        this(Mode.FAULTS, setup(5, 5, 2, false));
    }

    Script(Mode mode, Setup setup) {
        this(mode, Extra.NONE, setup);
    }

    Script(Mode mode, Extra extra, Setup setup) {
        this(mode, extra, _ -> {}, setup);
    }

    Script(Mode mode, Extra extra, Job more, Setup setup) {
        trial = new Trial(
                mode,
                extra,
                more,
                new Dice(Long.getLong("scriptSeed", 1)),
                setup,
                Boolean.getBoolean("scriptTrace") ? System.out::println : null);
        world = trial.world;
        state = trial.epochs.state();
    }

    @AfterEach
    void closeTrial() {
        trial.close();
    }

    void start() {
        world.servers.forEach(Server::start);
        trial.awaitWhole();
    }

    void within(int seconds, BooleanSupplier condition) {
        assertThat(world.timeline.runUntil(condition, seconds * SECOND))
                .as("within %d s", seconds)
                .isTrue();
    }

    /** Asks a node directly, so the checks of the promises do not see it. */
    List<Reply> ask(Server server, Request request) {
        return ask(server, request, false);
    }

    /** @param hangsUp whether the node is told that the connection has closed */
    List<Reply> ask(Server server, Request request, boolean hangsUp) {
        return ask(server, "", request, hangsUp);
    }

    List<Reply> ask(Server server, String account, Request request, boolean hangsUp) {
        List<Reply> replies = new ArrayList<>();
        Objects.requireNonNull(server.incarnation()).node().handle(request, new Caller() {
            @Override
            public void reply(Reply reply) {
                replies.add(reply);
            }

            @Override
            public boolean gone() {
                return hangsUp;
            }

            @Override
            public boolean reachable() {
                return !hangsUp && callersReachable;
            }

            @Override
            public void whenRead(Runnable task) {
                if (callersRead) task.run();
            }

            @Override
            public String account() {
                return account;
            }
        });
        return replies;
    }

    /** Sends the batch again for as long as the node is busy, as a producer does. */
    List<Reply> produce(Server server, Request.Produce batch) {
        List<Reply> last = new ArrayList<>();
        List<List<Reply>> tries = new ArrayList<>(List.of(ask(server, batch)));
        world.timeline.every(50 * MILLI, () -> {
            if (!last.isEmpty() || tries.getLast().isEmpty()) return;
            Reply reply = tries.getLast().getFirst();
            if (reply instanceof Reply.Refused refused && refused.reason() == Refusal.BUSY)
                tries.add(ask(server, batch));
            else last.add(reply);
        });
        return last;
    }

    Reply answer(Server server, Request request) {
        List<Reply> replies = ask(server, request);
        within(10, () -> !replies.isEmpty());
        return replies.getFirst();
    }

    Server owner(int partition) {
        return world.serverAt(state.placement(partition).assigned().owner().address());
    }

    long owned(Server server) {
        return IntStream.range(0, state.partitions())
                .filter(p -> owner(p).equals(server))
                .count();
    }

    int partition(Ledger.Key key) {
        return Partitioning.of(key.table(), key.bytes(), state.partitions());
    }

    /** Asks the key's owner for exactly that epoch. */
    Reply read(Ledger.Key key, long epoch) {
        return answer(owner(partition(key)), new Request.Read(0, 0, key.table(), key.bytes(), epoch, true, 1000));
    }

    /** The same events, as a reader of Kafka sends them. */
    static Request.Produce ofKafka(Request.Produce batch, long format) {
        var entries = new ByteArrayOutputStream();
        byte[] events = batch.events();
        for (var in = new PackedReader(events, 0, events.length); in.hasMore(); )
            entries.writeBytes(
                    Packed.sized(KafkaEntry.EVENT.of(Arrays.copyOfRange(events, in.skip(in.length()), in.position()))));
        return new Request.Produce(
                        0,
                        0,
                        batch.source(),
                        batch.stream(),
                        batch.from(),
                        batch.to(),
                        batch.count(),
                        entries.toByteArray())
                .with(BatchOptions.PLAIN.withKind(BatchKind.KAFKA_RECORDS).withKafkaFormat(format));
    }

    /** One event from account "a" to target "t". */
    Request.Produce move(long offset) {
        byte[] event = Ledger.event("e" + offset, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2);
        return new Request.Produce(0, 0, state.job().catalog().sourceIndex("moves"), "s", offset, offset + 1, 1, event);
    }

    void serve() {
        start();
        within(10, () -> world.servers.stream().allMatch(Server::ready));
    }

    Status status() {
        return ((Reply.StatusReport) answer(leader(), new Request.GetStatus(0))).status();
    }

    void restartAll() {
        world.servers.forEach(Server::cutPower);
        serve();
    }

    void work() {
        start();
        trial.clients.start(false);
        world.timeline.runFor(2 * SECOND);
    }

    void quieten() {
        trial.clients.stop();
        assertThat(world.timeline.runUntil(() -> trial.clients.unfinished() == 0, 5 * SECOND))
                .isTrue();
        world.timeline.runFor(SECOND);
    }

    Server follower() {
        return world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow();
    }

    Server leader() {
        return world.control.leader().orElseThrow();
    }

    /** Runs on to the next message of that kind, and acts at the instant of its sending. */
    void untilSent(Class<? extends Message> kind, Runnable action) {
        boolean[] seen = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (seen[0] || !kind.isInstance(message)) return;
                seen[0] = true;
                action.run();
            }
        });
        assertThat(world.timeline.runUntil(() -> seen[0], 30 * SECOND))
                .as("%s is sent", kind)
                .isTrue();
    }

    static Setup setup(int nodes, int partitions, int readableEpochs, boolean balance) {
        return setup(nodes, partitions, readableEpochs, balance, 1 << 20);
    }

    static Setup setup(int nodes, int partitions, int readableEpochs, boolean balance, long bulkBytesPerSecond) {
        return setup(nodes, partitions, readableEpochs, balance, bulkBytesPerSecond, true, 3, EXACT, Patience.USUAL);
    }

    static Setup withoutStandbys(int nodes, int partitions, int readableEpochs) {
        return setup(nodes, partitions, readableEpochs, false, 1 << 20, false, 3, EXACT, Patience.USUAL);
    }

    static Setup balancingWithoutStandbys(int nodes, int partitions) {
        return setup(nodes, partitions, 2, true, 1 << 20, false, 3, EXACT, Patience.USUAL);
    }

    static Setup withRareCheckpoints(int nodes, int partitions) {
        return setup(nodes, partitions, 2, true, 1 << 20, true, 30, EXACT, Patience.USUAL);
    }

    /** Lineage piles up for 500 s before each checkpoint. */
    static Setup withLateCheckpoints(long bulkBytesPerSecond) {
        return setup(5, 3, 2, false, new Pace(bulkBytesPerSecond, 500, 1 << 20), true, EXACT, Patience.USUAL);
    }

    static Setup withoutCheckpoints(int nodes, int partitions) {
        return setup(nodes, partitions, 2, true, 1 << 20, true, 3600, EXACT, Patience.USUAL);
    }

    /** Checkpoints wait for ten minutes, and a file takes many pieces. */
    static Setup withLargeFiles(int nodes, int partitions) {
        Setup small = setup(nodes, partitions, 2, false, 1 << 26, false, 600, EXACT, Patience.USUAL);
        var sizes = new Sizes(1 << 20, 1 << 22, 1 << 16);
        return new Setup(nodes, nodes, partitions, 500, small.tuning(), sizes, 64, small.delays(), false);
    }

    /** One partition for each node, whose checkpoints only the size of its lineage brings about. */
    static Setup withLittleLineage(int nodes, long lineageBytes, long bulkBytesPerSecond) {
        return setup(
                nodes, nodes, 2, false, new Pace(bulkBytesPerSecond, 3600, lineageBytes), false, EXACT, Patience.USUAL);
    }

    static Setup withExactBatches(boolean exactBatches) {
        return setup(5, 5, 2, false, 1 << 20, true, 3, exactBatches, Patience.USUAL);
    }

    static Setup patient(Duration suspectAfter, Duration stallAfter) {
        return setup(5, 10, 2, true, 1 << 20, true, 3, EXACT, new Patience(suspectAfter, stallAfter));
    }

    private static final boolean EXACT = false;

    private record Patience(Duration suspectAfter, Duration stallAfter) {
        static final Patience USUAL = new Patience(Tuning.DEFAULTS.suspectAfter(), Duration.ofSeconds(2));
    }

    private static Setup setup(
            int nodes,
            int partitions,
            int readableEpochs,
            boolean balance,
            long bulkBytesPerSecond,
            boolean standbys,
            int checkpointSeconds,
            boolean exactBatches,
            Patience patience) {
        var pace = new Pace(bulkBytesPerSecond, checkpointSeconds, 1 << 20);
        return setup(nodes, partitions, readableEpochs, balance, pace, standbys, exactBatches, patience);
    }

    private record Pace(long bulkBytesPerSecond, int checkpointSeconds, long lineageBytes) {}

    private static Setup setup(
            int nodes,
            int partitions,
            int readableEpochs,
            boolean balance,
            Pace pace,
            boolean standbys,
            boolean exactBatches,
            Patience patience) {
        Tuning tuning = new Tuning(
                patience.suspectAfter(),
                patience.stallAfter(),
                Duration.ofMillis(2),
                exactBatches,
                1 << 10,
                1 << 20,
                1 << 20,
                1 << 20,
                Tuning.DEFAULTS.keyLifetime(),
                readableEpochs,
                Duration.ofSeconds(4),
                Duration.ofSeconds(pace.checkpointSeconds()),
                pace.lineageBytes(),
                1 << 12,
                pace.bulkBytesPerSecond(),
                4,
                Integer.getInteger("scriptDeputiesAbove", Tuning.DEFAULTS.deputiesAbove()),
                standbys,
                balance);
        var delays = new Setup.Delays(200 * MICRO, 500 * MICRO, 500 * MICRO, 20 * MILLI);
        return new Setup(nodes, nodes, partitions, 500, tuning, new Sizes(1 << 12, 1 << 14, 1 << 10), 64, delays, true);
    }
}
