package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** P2: a key that carries its time is never applied twice, although the clock that dated it was ahead. */
class KeysFromFastClocksTest extends SmallEpochs {
    private static final Duration LIFETIME = Duration.ofSeconds(10);

    KeysFromFastClocksTest() {
        super(Extra.NONE, LIFETIME);
    }

    @Test
    void withoutItsFingerprintItGetsTheFirstAnswerAndThenARefusal() {
        serve();
        long events = 0;
        answer(leader(), move(events++));
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        long madeMillis = state.committedMillis() + LIFETIME.toMillis() / 2;
        Request.Update add = LateRetriesTest.update(0, madeMillis);
        long position = ((Reply.Saved) answer(owner(partition(ACCOUNT)), add)).position();

        Reply retry;
        do {
            answer(leader(), move(events++));
            retry = answer(owner(partition(ACCOUNT)), add);
            if (retry instanceof Reply.Saved saved) assertThat(saved.position()).isEqualTo(position);
        } while (state.committedMillis() < madeMillis + 2 * LIFETIME.toMillis());

        LateRetriesTest.assertExpired(retry);
        assertThat(countNow()).isEqualTo(1 + events);
    }

    @Test
    void oneThatIsTooFarAheadToBeRecognisedLaterIsRefusedAtItsFirstUse() {
        serve();
        answer(leader(), move(0));

        assertThat(add(state.committedMillis() + LIFETIME.toMillis()))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).contains("ahead of the cluster's time"));
        answer(leader(), move(1));
        assertThat(countNow()).isEqualTo(2);
    }

    @Test
    void aRightClockIsNotAheadOfAnIdleCluster() {
        serve();
        answer(leader(), move(0));
        long idleSinceMillis = state.committedMillis();
        world.timeline.runFor(3 * LIFETIME.toNanos());

        assertThat(add(idleSinceMillis + 3 * LIFETIME.toMillis())).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void aKeyThatOnlyLooksTimedIsTaken() {
        serve();

        assertThat(add(Request.Update.LATEST_KEY_MILLIS + 1)).isInstanceOf(Reply.Saved.class);
    }

    /** Shows an open bug: while batch time lags far behind all clocks, a key from a right clock is protected only by its fingerprint. */
    @Test
    void expectedToFailItIsRefusedAlsoWhileBatchTimeLags() {
        serve();
        long events = 0;
        answer(leader(), move(events++));
        long stepMillis = Duration.ofHours(1).toMillis();
        for (var server : world.servers) {
            server.handicaps.mostKeyBytes = 0;
            server.handicaps.wallStepMillis = stepMillis;
        }
        long usedMillis = state.committedMillis();
        assertThat(add(usedMillis + stepMillis)).isInstanceOf(Reply.Saved.class);
        while (state.committedMillis() < usedMillis + 3 * LIFETIME.toMillis()) answer(leader(), move(events++));

        Reply retry = add(usedMillis + stepMillis);

        assertThatThrownBy(() -> LateRetriesTest.assertExpired(retry)).isInstanceOf(AssertionError.class);
    }

    private Reply add(long madeMillis) {
        return answer(owner(partition(ACCOUNT)), LateRetriesTest.update(0, madeMillis));
    }
}
