package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import org.junit.jupiter.api.Test;

/** P5: an owner logs no try that its sender has given up. */
class LateTryTest extends AccountScript {
    private static final Request.Update UPDATE = addOne(Request.Update.CALLER_KEY);

    @Test
    void aTryIsLoggedOnlyBeforeItsLimit() {
        serve();
        long clock = ((Reply.Clock) answerAs("", UPDATE.before(Long.MIN_VALUE))).nanos();
        world.timeline.runFor(2 * SECOND);

        Reply late = answerAs("", UPDATE.before(clock + SECOND));
        world.timeline.runFor(2 * SECOND);
        assertThat(late).isInstanceOf(Reply.Clock.class);
        assertThat(((Reply.Row) read(ACCOUNT, state.committed())).found()).isFalse();

        Reply saved = answerAs("", UPDATE.before(clock + 10 * SECOND));
        assertThat(saved).isInstanceOf(Reply.Saved.class);
        assertThat(answerAs("", UPDATE.before(clock))).as("a retry").isEqualTo(saved);
    }
}
