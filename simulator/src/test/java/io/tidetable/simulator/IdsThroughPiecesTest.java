package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Extra;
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

/** R7: pieces use up epoch numbers while batch time stands still, and that takes nothing off a request id's life. */
class IdsThroughPiecesTest extends SmallEpochs {
    private static final Duration KEY_LIFETIME = Duration.ofSeconds(15);
    private static final int KEY_EPOCHS = 30;

    private long lastWhole;

    IdsThroughPiecesTest() {
        super(Extra.OUTPUTS, KEY_LIFETIME);
    }

    /** Returns during the pieces, once they have lasted for longer than a key. */
    @BeforeEach
    void holdUpALargeBatch() {
        serve();
        answer(leader(), move(0));
        ask(leader(), batch("large", 4000));
        within(5, () -> state.arrears().any());
        lastWhole = state.wholeEpoch();
        delayShuffles(SECOND / 5);
        world.timeline.runFor(2 * KEY_LIFETIME.toNanos());
        delayShuffles(0);
        assertThat(state.arrears().any()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyHasItsWholeLifetimeThoughThePauseIsMadeUpAtOnce(boolean restarts) {
        Reply.Saved first = (Reply.Saved) send(Request.Update.CALLER_KEY);
        finishThePieces();
        long endOfLife = world.now() + KEY_LIFETIME.toNanos();
        assertThat(state.committed()).isGreaterThan(first.stamp() + KEY_EPOCHS);
        world.timeline.runFor(SECOND);
        answer(leader(), new Request.AcceptClock(0));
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
    void anIdThatNamesTheEpochBeforeThePiecesIsNewAfterThemAndIsAppliedOnce() {
        finishThePieces();
        world.timeline.runFor(SECOND);
        assertThat(state.wholeEpoch()).isGreaterThan(lastWhole + Limits.REQUEST_ID_EPOCHS);

        Reply first = send(lastWhole);
        assertThat(first).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(50 * SECOND);
        assertThat(send(lastWhole)).isEqualTo(first);

        world.timeline.runFor(30 * SECOND);
        assertThat(send(lastWhole)).as("after its life").isInstanceOf(Reply.Unknown.class);
    }

    private Reply send(long born) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        return answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 7, 1, born, body));
    }

    private void finishThePieces() {
        within(60, () -> !state.arrears().any());
    }
}
