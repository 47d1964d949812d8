package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.simulator.job.Announcements;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing expires while saved updates are applied in pieces, however long that takes. */
class TimeInPiecesTest extends SmallEpochs {
    private static final int UPDATES = 600;

    TimeInPiecesTest() {
        super(Extra.OUTPUTS);
    }

    @BeforeEach
    void writeARowThatExpiresAndSendABurst() {
        serve();
        world.timeline.runFor(2 * SECOND);
        answer(leader(), move(0));
        IntStream.range(0, UPDATES).forEach(this::addOne);
    }

    @Test
    void aRowOutlivesTheWaitOfAnUpdateThatWasSavedInTime() {
        var expiring = new Ledger.Key(state.job().catalog().tableIndex("recently"), ACCOUNT.name());
        List<Reply> saved = addOne(expiring, UPDATES);
        holdUpThePieces();

        assertThat(saved).singleElement().isInstanceOf(Reply.Saved.class);
        assertThat(count((Reply.Row) read(expiring, state.committed()))).isEqualTo(2);
    }

    @Test
    void whatThePiecesWriteHasItsWholeLifetimeOnceItCanBeRead() {
        within(5, () -> state.arrears().any());
        CommittedEpoch first = state.recent(1).getFirst();
        holdUpThePieces();
        long last = state.committed();
        within(5, () -> state.committed() > last);

        assertThat(state.recent(1).getFirst().timeMillis() - first.timeMillis())
                .isLessThan(Announcements.LIFETIME.toMillis());
    }

    /** Returns just after the last piece. */
    private void holdUpThePieces() {
        within(5, () -> state.arrears().any());
        delayShuffles(SECOND / 5);
        within(200, () -> !state.arrears().any());
        delayShuffles(0);
    }
}
