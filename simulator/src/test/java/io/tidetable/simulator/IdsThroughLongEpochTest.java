package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R7: neither an epoch that takes long nor a run of aborted ones takes anything off a request id's life. */
class IdsThroughLongEpochTest extends SmallEpochs {
    private static final Duration KEY_LIFETIME = Duration.ofSeconds(15);
    private static final int KEY_EPOCHS = 30;

    private long before;
    private List<Reply> answers = List.of();

    IdsThroughLongEpochTest() {
        super(Extra.OUTPUTS, KEY_LIFETIME);
    }

    /** Returns during the epoch, once it has lasted for longer than a key. */
    @BeforeEach
    void holdUpALargeBatch() {
        serve();
        answer(leader(), move(0));
        answers = ask(leader(), batch("large", 2000));
        untilAPartIsApplied();
        before = state.committed();
        delayShuffles(SECOND / 5);
        world.timeline.runFor(2 * KEY_LIFETIME.toNanos());
        delayShuffles(0);
        assertThat(state.committed()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyHasItsWholeLifetimeThoughThePauseIsMadeUpAtOnce(boolean restarts) {
        Reply.Saved first = (Reply.Saved) send(Request.Update.CALLER_KEY);
        long endOfLife = finishTheBatch() + KEY_LIFETIME.toNanos();
        assertThat(state.committed()).isGreaterThan(first.stamp() + KEY_EPOCHS);
        world.timeline.runFor(SECOND);
        answer(leader(), new AdminRequest.AcceptClock(0));
        world.timeline.runFor(2 * SECOND);
        if (restarts) restartAll();
        world.timeline.runFor(2 * SECOND);

        assertThat(send(Request.Update.CALLER_KEY)).isEqualTo(first);
        var scan = new Request.ScanKeys(0, partition(ACCOUNT), 0, state.committed());
        assertThat(((Reply.Keys) answer(owner(partition(ACCOUNT)), scan)).used().keys())
                .singleElement()
                .matches(key -> key.millisLeft() * MILLI >= endOfLife - world.now(), "has its time left in a backup");

        world.timeline.runFor(KEY_LIFETIME.toNanos());
        assertThat(send(Request.Update.CALLER_KEY)).as("after its life").isNotEqualTo(first);
    }

    @Test
    void anIdThatNamesTheEpochBeforeIsNewAfterwardsAndIsAppliedOnce() {
        finishTheBatch();
        world.timeline.runFor(SECOND);
        assertThat(state.committed()).isGreaterThan(before + Limits.REQUEST_ID_EPOCHS);

        Reply first = send(before);
        assertThat(first).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(50 * SECOND);
        assertThat(send(before)).isEqualTo(first);

        world.timeline.runFor(30 * SECOND);
        assertThat(send(before)).as("after its life").isInstanceOf(Reply.Unknown.class);
    }

    private Reply send(long born) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        return answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, 1, born, body));
    }

    /** Aborts the epoch more often than an id has epochs, as the trials of a search may. Returns when its last try opened. */
    private long finishTheBatch() {
        while (state.nextEpoch() < before + Limits.REQUEST_ID_EPOCHS + KEY_EPOCHS) {
            tellController(follower(), new ToController.GaveWay(state.nextEpoch()));
            untilSent(ToExecutor.Opening.class, () -> {});
        }
        assertThat(state.committed()).isEqualTo(before);
        long opened = world.now();
        within(60, () -> !answers.isEmpty());
        return opened;
    }
}
