package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Packed;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2: an update whose sum does not fit in 64 bits changes nothing, so it is not answered as saved. */
class OverflowTest extends AccountScript {
    private long ids;

    @BeforeEach
    void startServing() {
        serve();
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE})
    void anAddToACommittedLimitIsRefusedAndSoIsItsRetry(long limit) {
        answerAs("", set(limit));
        world.timeline.runFor(2 * SECOND);

        Request.Update past = add(Long.signum(limit));
        assertNotApplied(answerAs("", past));
        assertNotApplied(answerAs("", past));
        assertThat(answerAs("", add(-Long.signum(limit)))).isInstanceOf(Reply.Saved.class);
        assertThat(count()).isEqualTo(limit - Long.signum(limit));
    }

    @Test
    void uncommittedAddsAreAnsweredAsTheyAreApplied() {
        long fifth = Long.MAX_VALUE / 5;
        List<List<Reply>> replies = List.of(1, 2, 3, 4, 5, 6).stream()
                .map(_ -> askAs("", add(fifth)))
                .toList();
        within(5, () -> replies.stream().noneMatch(List::isEmpty));

        assertThat(replies.subList(0, 5)).allMatch(reply -> reply.getFirst() instanceof Reply.Saved);
        assertNotApplied(replies.getLast().getFirst());
        assertThat(count()).isEqualTo(5 * fifth);
    }

    @Test
    void aNewOwnerKnowsWhatTheOldOneHadLogged() {
        long stamp = ((Reply.Saved) answerAs("", set(Long.MAX_VALUE))).stamp();
        var old = owner(partition(ACCOUNT));
        old.kill();
        within(10, () -> !owner(partition(ACCOUNT)).equals(old));
        assertThat(state.committed()).isLessThan(stamp);

        Request.Update past = add(1);
        Reply reply = answerAs("", past);
        while (reply instanceof Reply.Refused) reply = answerAs("", past);
        assertNotApplied(reply);
    }

    @Test
    void ordinaryAddsDoNotWaitForTheirEpoch() {
        answerAs("", set(1L << 61));
        var saved = (Reply.Saved) answerAs("", add(1L << 40));
        assertThat(state.committed()).isLessThan(saved.stamp());
    }

    private static void assertNotApplied(Reply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Judged.class,
                        judged -> assertThat(judged.applied()).isFalse());
    }

    private long count() {
        byte[] row = ((Reply.Row) read(ACCOUNT, state.committed())).row();
        return Ledger.row(row, 0, row.length)[Ledger.COUNT];
    }

    private Request.Update set(long value) {
        return update(false, value);
    }

    private Request.Update add(long amount) {
        return update(true, amount);
    }

    private Request.Update update(boolean add, long value) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, add, Ledger.varint(Packed.zigzag(value)));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        return new Request.Update(0, 0, 1, ++ids, Request.Update.CALLER_KEY, body);
    }
}
