package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.check.P6Fresh;
import io.tidetable.simulator.check.Violation;
import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From when {@link P6Fresh} counts an event. The answers come so late that it never counts from those. */
class BatchBehindAGapTest extends Script {
    private record Sent(Request.Produce batch, Write.Event event, List<Reply> replies) {}

    private final History history = new History();
    private final P6Fresh check = new P6Fresh(world, trial.epochs, false);
    private Server taker;

    @BeforeEach
    void chooseANode() {
        serve();
        taker = follower();
        world.timeline.runFor(SECOND);
    }

    @Test
    void aReadJustAfterTheGapHasClosedMayLackTheBatchUnmarked() {
        Sent last = sendBehindAGapThatClosesSlowly();
        var row = (Reply.Row) answer(
                owner(partition(ACCOUNT)), new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0));
        assertThat(row.stale()).isFalse();
        history.reads.add(new History.Read(ACCOUNT, row.epoch(), null, false, world.now()));
        acknowledge(last);

        assertThat(row.epoch()).isLessThan(last.event.epoch);
        assertThatCode(() -> check.judge(history)).doesNotThrowAnyException();
    }

    @Test
    void theBatchCountsFromTheTickAfterTheGapHasClosed() {
        assertMustBeShownAfter(3, sendBehindAGapThatClosesSlowly());
    }

    @Test
    void aBatchBehindOneThatTheNodeHoldsCountsFromItsArrival() {
        send(0);
        world.timeline.runFor(MILLI / 10);
        assertMustBeShownAfter(2, send(1));
    }

    @Test
    void soDoesOneBehindCommittedOffsets() {
        answer(leader(), move(0));
        assertMustBeShownAfter(2, send(1));
    }

    /** A node keeps such a batch for as long as earlier ones are under way, which is three intervals here. */
    private Sent sendBehindAGapThatClosesSlowly() {
        long gap = 3 * state.intervalNanos() / MILLI;
        send(0);
        Sent last = send(gap);
        for (long offset = 1; offset < gap; offset++) {
            world.timeline.runFor(MILLI);
            send(offset);
        }
        return last;
    }

    private void assertMustBeShownAfter(int intervals, Sent sent) {
        long due = world.now() + intervals * state.intervalNanos();
        acknowledge(sent);
        history.reads.add(new History.Read(ACCOUNT, sent.event.epoch - 1, null, false, due));

        assertThatThrownBy(() -> check.judge(history)).isInstanceOf(Violation.class);
    }

    private Sent send(long offset) {
        Request.Produce batch = move(offset);
        var place = new Write.Event.Place(batch.stream(), offset);
        var event = new Write.Event(history, ACCOUNT, world.now(), place, ACCOUNT, 2);
        check.arrived(taker, batch);
        return new Sent(batch, event, ask(taker, batch));
    }

    private void acknowledge(Sent sent) {
        world.timeline.runFor(10 * SECOND);
        var done = (Reply.Committed) sent.replies.getFirst();
        check.answered(taker, sent.batch, done);
        sent.event.epoch = done.marks().getLast().epoch();
        sent.event.acknowledge(sent.event.sentAt, world.now());
    }
}
