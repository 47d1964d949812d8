package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Wire;
import io.tidetable.storage.io.Sizes;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a node that is short of processor time answers its updates, in simulated time. */
class CommitGroupsTest extends AccountScript {
    private static final long LINGER_NANOS = Tuning.DEFAULTS.updateLinger().toNanos();
    private static final long GAP_NANOS = 100 * MICRO;
    private static final int PER_COMMIT_GROUP = (int) (LINGER_NANOS / GAP_NANOS);

    private final List<List<Reply>> answers = new ArrayList<>();
    private TrafficMeter meter;

    CommitGroupsTest() {
        super(new Setup(
                5,
                5,
                60,
                500,
                Tuning.DEFAULTS,
                new Sizes(1 << 20, 1 << 20, 1 << 12),
                8,
                new Setup.Delays(200 * MICRO, 200 * MICRO, 200 * MICRO, 2 * MILLI),
                false));
    }

    @BeforeEach
    void startServing() {
        serve();
        meter = new TrafficMeter(world, world.network.chargeForPackets(new Wire.Costs(MICRO, 0)), new Phases(world));
        world.watch(meter);
    }

    @Test
    void aLoneCallerNeverWaitsForACommitGroup() {
        long start = world.now();
        for (int i = 0; i < 100; i++) {
            send(ACCOUNT);
            within(1, () -> !answers.getLast().isEmpty());
        }
        assertThat(saved()).isEqualTo(100);
        assertThat(world.now() - start).isLessThan(100 * LINGER_NANOS / 2);
    }

    @Test
    void aStreamIsAnsweredOnceForEachCommitGroup() {
        List<Ledger.Key> keys = ownedKeys();
        int bursts = 0;
        for (int i = 0; i < 20 * PER_COMMIT_GROUP; i++) {
            long before = saved();
            send(keys.get(i % keys.size()));
            world.timeline.runFor(GAP_NANOS);
            if (saved() > before) bursts++;
        }
        assertThat(bursts).isBetween(19, 25);
    }

    @Test
    void aPausedFollowerHoldsUpOnlyItsOwnPartitions() {
        List<Ledger.Key> keys = ownedKeys();
        Peer paused = peers(ACCOUNT).getLast();
        world.serverAt(paused.address()).setPaused(true);
        for (int i = 0; i < 5 * PER_COMMIT_GROUP; i++) {
            send(keys.get(i % keys.size()));
            if (i > PER_COMMIT_GROUP) world.timeline.runFor(GAP_NANOS);
        }
        world.timeline.runFor(2 * LINGER_NANOS);

        assertThat(saved()).isPositive();
        for (int i = 0; i < answers.size(); i++)
            assertThat(answers.get(i).isEmpty())
                    .isEqualTo(peers(keys.get(i % keys.size())).contains(paused));
    }

    @Test
    void thinCommitGroupsAreStretchedWhileAppendsAreSlow() {
        assertThat(millisBetweenAppends(MILLI)).isBetween(6.0, 8.0);

        world.servers.forEach(server -> server.handicaps.sendDelayNanos = 11 * MILLI);
        assertThat(millisBetweenAppends(MILLI)).isBetween(20.0, 25.0);
        assertThat(millisBetweenAppends(GAP_NANOS)).as("large groups").isBetween(5.5, 6.5);

        world.servers.forEach(server -> server.handicaps.sendDelayNanos = 0);
        assertThat(millisBetweenAppends(MILLI)).isBetween(6.0, 8.0);
        within(1, () -> saved() == answers.size());
    }

    @Test
    void oneSlowFollowerStretchesNoCommitGroup() {
        world.serverAt(peers(ACCOUNT).getLast().address()).handicaps.sendDelayNanos = 22 * MILLI;
        assertThat(millisBetweenAppends(MILLI)).isBetween(6.0, 8.0);
    }

    /** From the owner to one peer, in the third second of a stream of updates. */
    private double millisBetweenAppends(long gapNanos) {
        List<Ledger.Key> keys = ownedKeys();
        double perNode = 0;
        for (int second = 0; second < 3; second++) {
            for (int i = 0; i < 1000 * MILLI / gapNanos; i++) {
                send(keys.get(i % keys.size()));
                world.timeline.runFor(gapNanos);
            }
            perNode = meter.take(1).byKind().get("Append").messages();
        }
        int nodes = world.servers.size();
        return 1000 * (nodes - 1) / (perNode * nodes);
    }

    private List<Peer> peers(Ledger.Key key) {
        return state.placement(partition(key)).assigned().peers();
    }

    private List<Ledger.Key> ownedKeys() {
        Server owner = owner(partition(ACCOUNT));
        return IntStream.range(0, 500)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(key -> owner(partition(key)).equals(owner))
                .toList();
    }

    private long saved() {
        return answers.stream()
                .filter(one -> !one.isEmpty() && one.getFirst() instanceof Reply.Saved)
                .count();
    }

    private void send(Ledger.Key key) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
        answers.add(askAs("", new Request.Update(0, 0, 1, answers.size(), state.committed(), body)));
    }
}
