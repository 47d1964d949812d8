package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Turn;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner logs a chain's updates only in their order. */
class TurnsTest extends AccountScript {
    @BeforeEach
    void startServing() {
        serve();
    }

    @Test
    void anUpdateNeedNotWaitForTheAnswerToTheOneBefore() {
        List<Reply> first = askAs("", turn(1, false));
        var second = (Reply.Saved) answerAs("", turn(2, true));

        assertThat(second.position()).isEqualTo(((Reply.Saved) first.getFirst()).position() + 1);
        assertThat(answerAs("", turn(2, true))).isEqualTo(second);
    }

    @Test
    void noUpdateOvertakesOneThatWasRefusedAsBusy() {
        Server owner = owner(partition(ACCOUNT));
        answerAs("", turn(1, false));
        owner.handicaps.heapExhausted = true;
        assertThat(answerAs("", turn(2, true))).isInstanceOf(Reply.Refused.class);
        owner.handicaps.heapExhausted = false;

        assertThat(answerAs("", turn(3, true))).isInstanceOf(Reply.OutOfTurn.class);
        assertThat(answerAs("", turn(2, true))).isInstanceOf(Reply.Saved.class);
        assertThat(answerAs("", turn(4, true))).isInstanceOf(Reply.OutOfTurn.class);
        assertThat(answerAs("", turn(4, false)))
                .as("once the third has been given up")
                .isInstanceOf(Reply.Saved.class);
    }

    @Test
    void aNewOwnerDoesNotTrustThatItHasTheOneBefore() {
        Server old = owner(partition(ACCOUNT));
        answerAs("", turn(1, false));
        old.kill();
        within(
                10,
                () -> !owner(partition(ACCOUNT)).equals(old) && state.layout().settled());

        assertThat(answerAs("", turn(2, true))).isInstanceOf(Reply.OutOfTurn.class);
    }

    private static Request turn(long number, boolean follows) {
        return new Request.Update(
                        0, 0, 1, number, Request.Update.CALLER_KEY, addOne(0).body())
                .in(new Turn(77, number, follows));
    }
}
