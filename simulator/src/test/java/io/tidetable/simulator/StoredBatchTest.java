package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch that makes more than an epoch can hold is applied whole, and is never seen or answered in part. */
class StoredBatchTest extends SmallEpochs {
    private static final int EVENTS = 300;

    private long largestShuffle;

    StoredBatchTest() {
        super(Extra.OUTPUTS);
    }

    @BeforeEach
    void watchTheShuffles() {
        serve();
        answer(leader(), move(0));
        world.timeline.runFor(SECOND);
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToExecutor.Shuffle shuffle)
                    largestShuffle = Math.max(largestShuffle, shuffle.records().length);
                if (message instanceof ToExecutor.Shuffles shuffles)
                    largestShuffle = Math.max(largestShuffle, shuffles.parcel().bytes());
            }
        });
    }

    enum Fault {
        NONE,
        ITS_NODE_DIES,
        THE_OWNER_OF_ITS_ROWS_DIES,
        THE_CONTROLLER_DIES,
        ALL_RESTART
    }

    /** Nobody sends the batch again. */
    @ParameterizedTest
    @EnumSource
    void itIsAppliedOnceAndNoReadShowsAPart(Fault fault) {
        Server node = follower();
        List<Reply> answers = ask(node, batch("large", EVENTS));
        untilAPartIsApplied();
        assertThat(answers).isEmpty();

        switch (fault) {
            case NONE -> {}
            case ITS_NODE_DIES -> node.kill();
            case THE_OWNER_OF_ITS_ROWS_DIES -> owner(StoredBatch.PARTITION).kill();
            case THE_CONTROLLER_DIES -> leader().kill();
            case ALL_RESTART -> restartAll();
        }
        List<List<Reply>> reads = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            Server owner = owner(partition(ACCOUNT));
            if (owner.ready())
                reads.add(ask(owner, new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0)));
            world.timeline.runFor(SECOND / 100);
        }

        assertThat(reads.stream().flatMap(List::stream).filter(Reply.Row.class::isInstance))
                .allSatisfy(row -> assertThat(count((Reply.Row) row)).isIn(1L, 1L + EVENTS));
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(largestShuffle).isLessThanOrEqualTo(world.setup.tuning().shuffleBytes());
        if (fault == Fault.NONE) assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(answer(leader(), batch("large", EVENTS))).isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
        byte[] key = new Ledger.Key(0, "0-stored-batch-0").bytes();
        var stored = new Request.Read(0, 0, 0, key, state.committed(), false, 5000);
        assertThat(((Reply.Row) answer(owner(StoredBatch.PARTITION), stored)).found())
                .isFalse();
    }

    @Test
    void aRivalCannotTakeTheRestOfItsOffsets() {
        List<Reply> first = ask(follower(), batch("shared", EVENTS));
        untilAPartIsApplied();
        List<List<Reply>> rivals = IntStream.range(1, EVENTS)
                .mapToObj(offset -> ask(leader(), events("shared", offset, offset + 1, 1)))
                .toList();
        within(60, () -> !first.isEmpty() && rivals.stream().noneMatch(List::isEmpty));

        assertThat(first).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
    }

    @Test
    void oneThatSkipsOffsetsIsAppliedInPiecesToo() {
        assertThat(answer(leader(), events("sparse", 0, 2 * EVENTS, EVENTS))).isInstanceOf(Reply.Committed.class);

        assertThat(countNow()).isEqualTo(1 + EVENTS);
        assertThat(largestShuffle).isLessThanOrEqualTo(world.setup.tuning().shuffleBytes());
    }

    @Test
    void anUpdateThatComesMeanwhileIsTakenAndFollowsTheWholeBatch() {
        List<Reply> answers = ask(leader(), batch("large", EVENTS));
        untilAPartIsApplied();
        var edit = new RowUpdate.Edit(Ledger.COUNT, false, Ledger.varint(0));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        var reset = new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body);

        assertThat(answer(owner(partition(ACCOUNT)), reset)).isInstanceOf(Reply.Saved.class);
        within(60, () -> !answers.isEmpty());
        assertThat(countNow()).isZero();
    }

    /** A client knows only readable epochs, however many pieces have come since. */
    @Test
    void aRequestIdDoesNotAgeWithThePieces() {
        ask(leader(), batch("large", 20 * EVENTS));
        within(60, () -> state.committed() > state.wholeEpoch() + Limits.REQUEST_ID_EPOCHS + 10);
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));

        assertThat(answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, 1, state.wholeEpoch(), body)))
                .isInstanceOf(Reply.Saved.class);
    }

    /** No log holds such an update, so a read that asks for its account's updates would not wait for it. */
    @Test
    void aRetryOfAnUpdateThatOnlyAPartialEpochHoldsWaitsForTheLastPiece() {
        Ledger.Key key = IntStream.range(0, 100)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(one ->
                        !state.placement(partition(one)).assigned().names().contains(leader().name))
                .findFirst()
                .orElseThrow();
        Server owner = owner(partition(key));
        ask(leader(), batch("large", 20 * EVENTS));
        world.servers.stream()
                .filter(server -> !server.equals(owner) && !server.equals(leader()))
                .forEach(follower -> world.network.delay(owner, follower, TrafficClass.PROMPT, 5 * SECOND));
        addOne(key, 1);
        within(2, () -> state.arrears().any());
        owner.kill();
        within(5, () -> !owner(partition(key)).equals(owner) && state.layout().settled());

        List<Reply> retry = addOne(key, 1);
        within(60, () -> !retry.isEmpty());
        assertThat(state.arrears().any()).isFalse();
        assertThat(retry).singleElement().isInstanceOf(Reply.Saved.class);
    }

    /** A purge of such an epoch could end before a delete with its stamp had been applied. */
    @Test
    void noPurgeCoversAnEpochWhoseUpdatesWaitForIt() {
        ask(leader(), batch("large", EVENTS));
        untilAPartIsApplied();
        long whole = state.wholeEpoch();

        assertThat(answer(leader(), new Request.Purge(0, state.committed()))).isInstanceOf(Reply.Refused.class);
        assertThat(answer(leader(), new Request.Purge(0, whole))).isInstanceOf(Reply.Done.class);
        assertThat(state.purges().wanted()).isEqualTo(whole);
    }

    @Test
    void anotherStreamWaitsForOneSuchBatchAtMost() {
        List<List<Reply>> large = LongStream.range(0, 6)
                .mapToObj(i -> ask(leader(), events("large", i * EVENTS, (i + 1) * EVENTS, EVENTS)))
                .toList();
        untilAPartIsApplied();

        assertThat(answer(leader(), move(1))).isInstanceOf(Reply.Committed.class);
        assertThat(large.get(1)).isEmpty();
        within(60, () -> !large.getLast().isEmpty());
        assertThat(countNow()).isEqualTo(2 + 6 * EVENTS);
    }

    private void untilAPartIsApplied() {
        long head = state.head(partition(ACCOUNT));
        within(10, () -> state.head(partition(ACCOUNT)) > head + 3);
    }

    private Request.Produce events(String stream, long from, long to, int count) {
        var packed = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++)
            packed.writeBytes(Ledger.event("other-" + (from + i), ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2));
        return new Request.Produce(0, 0, move(0).source(), stream, from, to, count, packed.toByteArray());
    }
}
