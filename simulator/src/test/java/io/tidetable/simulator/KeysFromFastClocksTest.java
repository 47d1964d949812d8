package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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
}
