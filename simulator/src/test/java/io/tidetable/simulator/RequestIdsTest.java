package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.idempotency.RestoredKeys;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.UsedKeys;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestIdsTest extends AccountScript {
    private static final Request.Update KEYED = addOne(Request.Update.CALLER_KEY);

    private long events;

    @BeforeEach
    void startServing() {
        serve();
    }

    @Test
    void aKeyBelongsToItsAccountBeforeAndAfterARestart() {
        Reply first = answerAs("billing", KEYED);
        Reply second = answerAs("moderation", KEYED);
        assertThat(second).isInstanceOf(Reply.Saved.class).isNotEqualTo(first);

        restartAll();
        world.timeline.runFor(2 * SECOND);
        assertThat(answerAs("billing", KEYED)).isEqualTo(first);
        assertThat(answerAs("moderation", KEYED)).isEqualTo(second);
    }

    @Test
    void aKeyThatAnEarlierReleaseLoggedWithoutItsAccountIsStillRecognised() {
        // A made-up key lives as long as a caller's, and is logged just as it was sent, as every key once was.
        Reply first = answerAs("billing", addOne(Request.Update.datedKey(state.committed())));

        assertThat(answerAs("billing", KEYED)).isEqualTo(first);
        world.timeline.runFor(2 * SECOND);
        assertThat(answerAs("billing", KEYED)).isEqualTo(first);
    }

    @Test
    void aMadeUpKeyIsRecognisedForItsWholeLifeAndRefusedEverAfter() {
        long birth = state.committed();
        long bornNanos = world.now();
        Request.Update dated = addOne(Request.Update.datedKey(birth));
        Reply first = answerAs("billing", dated);
        Reply keyed = answerAs("billing", new Request.Update(0, 0, 18, 18, Request.Update.CALLER_KEY, dated.body()));

        commitUntil(bornNanos + (Limits.DATED_KEY_EPOCHS - 1) * state.intervalNanos());
        assertThat(answerAs("billing", dated)).isInstanceOf(Reply.Saved.class).isEqualTo(first);
        assertThat(answerAs("billing", new Request.Update(0, 0, 18, 18, Request.Update.CALLER_KEY, dated.body())))
                .isEqualTo(keyed);

        while (!state.uncounted().lapsed(birth, birth + Limits.DATED_KEY_EPOCHS + 5, state.committed()))
            commitUpTo(state.committed() + 1);
        assertThat(world.now() - bornNanos).isLessThan(Limits.DATED_KEY_EPOCHS * state.intervalNanos() * 11 / 10);
        assertThat(((Reply.Refused) answerAs("billing", dated)).reason()).isEqualTo(Refusal.KEY_EXPIRED);
    }

    @Test
    void aBackupsKeysAreRecognisedThroughFailoversAndRestarts() {
        int partition = partition(ACCOUNT);
        answerAs("billing", KEYED);
        answerAs("billing", new Request.Update(0, 0, 18, 18, state.committed(), KEYED.body()));
        commitUpTo(state.committed() + 2);
        var listed = (Reply.Keys) answerAs("admin", new Request.ScanKeys(0, partition, 0, state.committed()));
        assertThat(listed.used().keys())
                .as("the caller's key, and not the client's id")
                .hasSize(1);

        // The same update under other keys, as another cluster would have saved it.
        UsedKeys.Key used = listed.used().keys().getFirst();
        var restored = new UsedKeys(
                partition, List.of(new UsedKeys.Key(20, used.low(), used.bodyHash(), true, used.millisLeft())));
        assertThat(answerAs("admin", new Request.RestoreKeys(0, restored))).isInstanceOf(Reply.Judged.class);
        long restoredBy = state.committed();
        Request.Update retry = new Request.Update(0, 0, 20, 17, Request.Update.CALLER_KEY, KEYED.body());
        Reply first = answerAs("billing", retry);
        assertThat(((Reply.Saved) first).stamp()).isLessThanOrEqualTo(restoredBy);

        owner(partition).kill();
        world.timeline.runFor(5 * SECOND);
        assertThat(answerAs("billing", retry)).isEqualTo(first);
        restartAll();
        world.timeline.runFor(2 * SECOND);
        assertThat(answerAs("billing", retry)).isEqualTo(first);
        assertThat(((Reply.Saved) answerAs("moderation", retry)).stamp()).isGreaterThan(restoredBy);
        assertThat(answerAs("billing", new Request.Update(0, 0, RestoredKeys.CARRIER, 1, restoredBy, KEYED.body())))
                .isInstanceOf(Reply.Refused.class);
    }

    /** An idle cluster runs no epochs. */
    private void commitUntil(long nanos) {
        while (world.now() < nanos) commitUpTo(state.committed() + 1);
    }

    private void commitUpTo(long epoch) {
        while (state.committed() < epoch)
            assertThat(answer(leader(), move(events++))).isInstanceOf(Reply.Committed.class);
    }
}
