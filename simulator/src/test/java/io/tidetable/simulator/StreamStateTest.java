package io.tidetable.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream's state commits together with its offset. */
class StreamStateTest extends Script {
    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void aStateStaysUntilABatchSetsAnotherAndOutlivesARestart() {
        send(batch(0, 1, "one"));
        for (int offset = 1; offset < 40; offset++) send(batch(offset, offset + 1, ""));
        restartAll();

        assertThat(send(batch(0, 0, "")).state()).isEqualTo(stateOf("one"));
        assertThat(send(batch(40, 41, "two")).state()).isEqualTo(stateOf("two"));
    }

    @Test
    void ofTwoRivalBatchesOnlyTheOneThatTakesTheOffsetsSetsTheState() {
        List<Reply> first = ask(leader(), batch(0, 1, "first"));
        List<Reply> second = ask(follower(), batch(0, 1, "second"));
        within(10, () -> !first.isEmpty() && !second.isEmpty());
        StreamState won = send(batch(0, 0, "")).state();

        answer(leader(), batch(0, 1, "late"));
        assertThat(won).isIn(stateOf("first"), stateOf("second"));
        assertThat(send(batch(0, 0, "")).state()).isEqualTo(won);
    }

    @Test
    void aBackupGetsTheStateOfItsEpochAndARestoreBringsItBack() {
        long epoch = send(batch(0, 5, "old")).epoch();
        send(batch(5, 9, "new"));
        Reply.StreamOffset backup = state.stream(new StreamId(source(), "s")).offsetAt(epoch);
        assertThat(backup).isEqualTo(new Reply.StreamOffset(source(), "s", 5, stateOf("old")));

        var copy = new Reply.StreamOffset(source(), "t", 5, backup.state());
        assertThat(send(new Request.RestoreStream(0, 0, new Reply.StreamChecksums(copy, List.of())))
                        .state())
                .isEqualTo(stateOf("old"));
    }

    @Test
    void aStateThatIsTooLargeOrMovesNoOffsetIsRefused() {
        for (Request batch : List.of(batch(0, 1, "x".repeat(StreamState.MAX_BYTES + 1)), batch(0, 0, "x")))
            assertThat(((Reply.Refused) answer(leader(), batch)).reason()).isEqualTo(Refusal.INVALID);
    }

    private Reply.Committed send(Request batch) {
        return (Reply.Committed) answer(follower(), batch);
    }

    private Request.Produce batch(long from, long to, String text) {
        return new Request.Produce(0, 0, source(), "s", from, to, 0, new byte[0], 0, stateOf(text));
    }

    private int source() {
        return state.job().catalog().sourceIndex("moves");
    }

    private static StreamState stateOf(String text) {
        return new StreamState(text.getBytes(UTF_8));
    }
}
