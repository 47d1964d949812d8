package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch that makes more than memory holds is applied whole, and is never seen or answered in part. */
class LargeBatchTest extends SmallEpochs {
    private static final int EVENTS = 300;

    LargeBatchTest() {
        super(Extra.OUTPUTS);
    }

    @BeforeEach
    void watchTheShuffles() {
        serve();
        answer(leader(), move(0));
        world.timeline.runFor(SECOND);
        boundTheShuffles();
    }

    enum Fault {
        NONE,
        ITS_NODE_DIES,
        ITS_READER_DIES,
        THE_CONTROLLER_DIES,
        ALL_RESTART
    }

    /** A batch whose node is lost before the commit has no effect until its sender sends it again. */
    @ParameterizedTest
    @EnumSource
    void itIsAppliedOnceAndNoReadShowsAPart(Fault fault) {
        Server node = world.servers.stream()
                .filter(server -> !server.equals(leader()) && !server.equals(owner(0)))
                .findFirst()
                .orElseThrow();
        List<Reply> answers = ask(node, batch("large", EVENTS));
        untilAPartIsApplied();
        assertThat(answers).isEmpty();

        switch (fault) {
            case NONE -> {}
            case ITS_NODE_DIES -> node.kill();
            case ITS_READER_DIES -> owner(0).kill();
            case THE_CONTROLLER_DIES -> leader().kill();
            case ALL_RESTART -> restartAll();
        }
        readForTenSecondsAndSeeOnly(1, 1 + EVENTS);
        boolean lost = fault == Fault.ITS_NODE_DIES || fault == Fault.ALL_RESTART;
        assertThat(countNow()).isEqualTo(lost ? 1 : 1 + EVENTS);
        if (lost) assertThat(answers).isEmpty();
        else assertThat(answers).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(answer(leader(), batch("large", EVENTS))).isInstanceOf(Reply.Committed.class);
        assertThat(countNow()).isEqualTo(1 + EVENTS);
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
    void oneThatSkipsOffsetsIsAppliedWholeToo() {
        assertThat(answer(leader(), events("sparse", 0, 2 * EVENTS, EVENTS))).isInstanceOf(Reply.Committed.class);

        assertThat(countNow()).isEqualTo(1 + EVENTS);
    }

    @Test
    void anUpdateThatComesMeanwhileIsTakenAndFollowsTheWholeBatch() {
        List<Reply> answers = ask(leader(), batch("large", EVENTS));
        untilAPartIsApplied();
        var edit = new RowUpdate.Edit(Ledger.COUNT, false, Ledger.varint(0));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        var reset = new Request.Update(0, 0, 7, 1, Request.Update.CALLER_KEY, body);

        var saved = (Reply.Saved) answer(owner(partition(ACCOUNT)), reset);
        within(60, () -> !answers.isEmpty() && state.committed() >= saved.stamp());
        assertThat(countNow()).isZero();
    }

    @Test
    void aRequestIdDoesNotAgeMeanwhile() {
        ask(leader(), batch("large", 20 * EVENTS));
        long known = state.committed();
        untilAPartIsApplied();
        delayShuffles(SECOND / 5);
        world.timeline.runFor((Limits.REQUEST_ID_EPOCHS + 10) * state.intervalNanos());

        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));

        assertThat(answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, 1, known, body)))
                .isInstanceOf(Reply.Saved.class);
    }

    @Test
    void anUpdateWhoseOwnerDiesMeanwhileIsAppliedOnceByItsRetry() {
        Ledger.Key key = IntStream.range(0, 100)
                .mapToObj(i -> new Ledger.Key(Ledger.ACCOUNTS, "k" + i))
                .filter(one ->
                        !state.placement(partition(one)).assigned().names().contains(leader().name))
                .findFirst()
                .orElseThrow();
        Server owner = owner(partition(key));
        List<Reply> answers = ask(leader(), batch("large", 20 * EVENTS));
        world.servers.stream()
                .filter(server -> !server.equals(owner) && !server.equals(leader()))
                .forEach(follower -> world.network.delay(owner, follower, TrafficClass.PROMPT, 5 * SECOND));
        addOne(key, 1);
        untilSent(ToExecutor.FetchBlock.class, () -> {});
        owner.kill();
        within(5, () -> !owner(partition(key)).equals(owner) && state.layout().settled());

        List<Reply> retry = addOne(key, 1);
        within(60, () -> !retry.isEmpty() && !answers.isEmpty());
        world.timeline.runFor(2 * SECOND);
        assertThat(count((Reply.Row) read(key, state.committed()))).isOne();
        assertThat(retry).singleElement().isInstanceOf(Reply.Saved.class);
    }

    /** A purge of such an epoch could end before a delete with its stamp had been applied. */
    @Test
    void noPurgeCoversItsEpochBeforeTheCommit() {
        ask(leader(), batch("large", EVENTS));
        untilAPartIsApplied();
        long whole = state.committed();

        assertThat(answer(leader(), new AdminRequest.Purge(0, state.nextEpoch())))
                .isInstanceOf(Reply.Refused.class);
        assertThat(answer(leader(), new AdminRequest.Purge(0, whole))).isInstanceOf(Reply.Done.class);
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

    private Request.Produce events(String stream, long from, long to, int count) {
        var packed = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++)
            packed.writeBytes(Ledger.event("other-" + (from + i), ACCOUNT, new Ledger.Key(Ledger.TARGETS, "t"), 2));
        return new Request.Produce(0, 0, move(0).source(), stream, from, to, count, packed.toByteArray());
    }
}
