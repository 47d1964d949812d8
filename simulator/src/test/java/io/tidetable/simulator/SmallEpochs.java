package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.Message;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Setup;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A cluster whose rounds may hold so little that ordinary events and updates pass the limit. */
abstract class SmallEpochs extends Script {
    private static final int EPOCH_BYTES = 1536;

    SmallEpochs(Extra extra) {
        this(extra, setup(5, 5, 2, false));
    }

    SmallEpochs(Extra extra, Setup setup) {
        this(extra, setup, EPOCH_BYTES);
    }

    SmallEpochs(Extra extra, Setup setup, int epochBytes) {
        super(
                Mode.FAULTS,
                extra,
                withSmallEpochs(setup, epochBytes, setup.tuning().keyLifetime()));
    }

    SmallEpochs(Job more, Setup setup, int epochBytes) {
        super(
                Mode.FAULTS,
                Extra.NONE,
                more,
                withSmallEpochs(setup, epochBytes, setup.tuning().keyLifetime()));
    }

    SmallEpochs(Extra extra, Duration keyLifetime) {
        super(Mode.FAULTS, extra, withSmallEpochs(setup(5, 5, 2, false), EPOCH_BYTES, keyLifetime));
    }

    List<Reply> addOne(int id) {
        return addOne(ACCOUNT, id);
    }

    List<Reply> addOne(Ledger.Key key, int id) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(key.table(), key.bytes(), false, List.of(edit)));
        return ask(owner(partition(key)), new Request.Update(0, 0, 7, id, Request.Update.CALLER_KEY, body));
    }

    Request.Produce batch(String stream, int events) {
        var packed = new ByteArrayOutputStream();
        for (int i = 0; i < events; i++)
            packed.writeBytes(Ledger.event(stream + "-" + i, ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2));
        return new Request.Produce(0, 0, move(0).source(), stream, 0, events, events, packed.toByteArray());
    }

    void untilALargeBatchOpens() {
        boolean[] opened = {false};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                opened[0] |= message instanceof ToExecutor.Opening opening
                        && opening.shuffleBudget().work().readsBatch();
            }
        });
        within(10, () -> opened[0]);
    }

    /** Runs on until an epoch has folded a round, and has made more for the next than it may send at once. */
    void untilAPartIsApplied() {
        boolean[] seen = {false};
        int[] firstRound = {0};
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToExecutor.Opening opening)
                    firstRound[0] = opening.shuffleBudget().work().readsBatch() ? 1 : 0;
                seen[0] |= message instanceof ToExecutor.FetchBlock fetch && fetch.round() > firstRound[0];
            }
        });
        within(30, () -> seen[0]);
    }

    /** From now on, no message may bring more records than a round's memory holds. */
    void boundTheShuffles() {
        long limit = world.setup.tuning().shuffleBytes();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                long bytes = switch (message) {
                    case ToExecutor.Shuffle shuffle -> shuffle.records().length;
                    case ToExecutor.Shuffles shuffles -> shuffles.parcel().bytes();
                    case ToExecutor.FetchedBlock block -> block.records().length;
                    default -> 0;
                };
                assertThat(bytes).isLessThanOrEqualTo(limit);
            }
        });
    }

    /** The simulator's jobs cannot make 256 MiB, so this reports an overflow in their place, for as long as the condition holds. A dead letter of the key does not count. */
    void overflowEachEpochThatShuffles(String key, BooleanSupplier condition) {
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                Stream<byte[]> blocks = switch (message) {
                    case ToExecutor.Shuffles shuffles ->
                        shuffles.parcel().blocks().stream().map(Parcel.Block::records);
                    case ToExecutor.Shuffle shuffle -> Stream.of(shuffle.records());
                    case ToExecutor.FetchedBlock block -> Stream.of(block.records());
                    default -> Stream.empty();
                };
                boolean hasKey = blocks.map(block -> new String(block, StandardCharsets.ISO_8859_1))
                        .filter(records -> !records.contains("256 MiB") && !records.contains("than an epoch can hold"))
                        .anyMatch(records -> records.contains(key));
                var overflowed = new ToController.Overflowed(state.nextEpoch(), "");
                if (hasKey && condition.getAsBoolean()) world.timeline.after(0, () -> tellController(from, overflowed));
            }
        });
    }

    /** As if that node had sent the message. */
    void tellController(Server sender, Message message) {
        Peer from = Objects.requireNonNull(state.member(sender.name)).peer();
        Objects.requireNonNull(leader().incarnation())
                .node()
                .receive(from, new Envelope(state.routingVersion(), message));
    }

    void readForTenSecondsAndSeeOnly(long before, long after) {
        List<List<Reply>> reads = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            Server owner = owner(partition(ACCOUNT));
            if (owner.ready())
                reads.add(ask(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0)));
            world.timeline.runFor(SECOND / 100);
        }

        assertThat(reads.stream().flatMap(List::stream).filter(Reply.Row.class::isInstance))
                .allSatisfy(row -> assertThat(count((Reply.Row) row)).isIn(before, after));
    }

    void delayShuffles(long nanos) {
        world.servers.forEach(server -> server.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = nanos);
    }

    long countNow() {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), state.committed(), false, 5000);
        return count((Reply.Row) answer(owner(partition(ACCOUNT)), read));
    }

    static long count(Reply.Row row) {
        return Ledger.row(row.row(), 0, row.row().length)[Ledger.COUNT];
    }

    private static Setup withSmallEpochs(Setup usual, int epochBytes, Duration keyLifetime) {
        return withLimits(usual, epochBytes, usual.tuning().backlogBytes(), keyLifetime);
    }

    static Setup withKeyLifetime(Setup usual, Duration keyLifetime) {
        return withSmallEpochs(usual, EPOCH_BYTES, keyLifetime);
    }

    static Setup withSmallBacklogs(Setup usual, long backlogBytes) {
        Tuning was = usual.tuning();
        return withLimits(usual, was.epochBytes(), backlogBytes, was.keyLifetime());
    }

    private static Setup withLimits(Setup usual, long epochBytes, long backlogBytes, Duration keyLifetime) {
        Tuning was = usual.tuning();
        var tuning = new Tuning(
                was.suspectAfter(),
                was.stallAfter(),
                was.updateLinger(),
                was.exactBatches(),
                was.rangeBytes(),
                epochBytes,
                backlogBytes,
                was.pendingUpdateBytes(),
                keyLifetime,
                was.readableEpochs(),
                was.replayDebt(),
                was.checkpointAge(),
                was.lineageBytes(),
                was.chunkBytes(),
                was.bulkBytesPerSecond(),
                was.followerSpread(),
                was.deputiesAbove(),
                was.standbys(),
                was.balance());
        return new Setup(
                usual.nodes(),
                usual.seeds(),
                usual.partitions(),
                usual.intervalMillis(),
                tuning,
                usual.sizes(),
                usual.blockBytes(),
                usual.delays(),
                usual.encoded());
    }
}
