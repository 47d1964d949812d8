package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** P2: a restart with other settings takes nothing off the time in which a retry is safe. */
class KeysAcrossSettingsTest extends SmallEpochs {
    private static final Duration LIFETIME = Duration.ofSeconds(40);

    private long events;

    KeysAcrossSettingsTest() {
        super(Extra.NONE, LIFETIME);
    }

    @BeforeEach
    void startServing() {
        serve();
        runFor(Duration.ofSeconds(1));
    }

    @Test
    void aCallersKeyThatNoCheckpointHoldsKeepsItsLifetimeWhenEpochsComeTwiceAsOften() {
        assertRecognisedAfter(LateRetriesTest.update(0, 0), LIFETIME.minusSeconds(2));
    }

    @Test
    void soDoesAnIdThatAClientMadeUp() {
        var update = new Request.Update(
                0, 0, 8, 8, state.committed(), LateRetriesTest.update(0, 0).body());
        assertRecognisedAfter(update, Duration.ofSeconds(55));
    }

    @Test
    void aLongerLifetimeDoesNotMakeAForgottenTimedKeyNew() {
        LateRetriesTest.assertExpired(retryUnderLongerLifetime(Tuning.DEFAULTS.keyLifetime()));
    }

    /** Shows an open bug: an owner relies on the answers of the last 700 s, which a shorter lifetime has not kept. */
    @Test
    void expectedToFailNorOneThatIsYoungerThanTheDefaultLifetime() {
        Reply retry = retryUnderLongerLifetime(Duration.ZERO);

        assertThatThrownBy(() -> LateRetriesTest.assertExpired(retry)).isInstanceOf(AssertionError.class);
    }

    private Reply retryUnderLongerLifetime(Duration pause) {
        Request.Update update = LateRetriesTest.update(0, state.committedMillis());
        assertThat(send(update)).isInstanceOf(Reply.Saved.class);
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        runFor(LIFETIME.multipliedBy(2));
        world.timeline.runFor(pause.toNanos());
        runFor(Duration.ofSeconds(10));

        world.tuning = withKeyLifetime(world.setup, Duration.ofDays(1)).tuning();
        restartAll();
        return send(update);
    }

    private void assertRecognisedAfter(Request.Update update, Duration age) {
        long sentNanos = world.now();
        long position = ((Reply.Saved) send(update)).position();
        answer(leader(), move(events++));
        world.tuning = withKeyLifetime(committing(2), LIFETIME.dividedBy(2)).tuning();
        restartAll();
        runFor(age.minusNanos(world.now() - sentNanos));

        assertThat(send(update))
                .isInstanceOfSatisfying(
                        Reply.Saved.class, saved -> assertThat(saved.position()).isEqualTo(position));
    }

    private Reply send(Request.Update update) {
        return answer(owner(partition(ACCOUNT)), update);
    }

    /** An idle cluster runs no epochs. */
    private void runFor(Duration time) {
        for (long end = world.now() + time.toNanos(); world.now() < end; )
            assertThat(answer(leader(), move(events++))).isInstanceOf(Reply.Committed.class);
    }
}
