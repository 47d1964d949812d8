package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.frame.FingerprintPage;
import java.time.Duration;
import java.util.List;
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

    @Test
    void norOneThatIsYoungerThanTheDefaultLifetime() {
        LateRetriesTest.assertExpired(retryUnderLongerLifetime(Duration.ZERO));
        assertThat(send(LateRetriesTest.update(1, state.committedMillis() - LIFETIME.toMillis() / 2)))
                .as("a new key that has waited for the restart")
                .isInstanceOf(Reply.Saved.class);
    }

    @Test
    void norOneOfAnErasedRowWhoseAnswerExpiresAfterTheChange() {
        Request.Update update = LateRetriesTest.update(0, state.committedMillis() + LIFETIME.toMillis() / 2);
        long position = ((Reply.Saved) send(update)).position();
        byte[] delete = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        send(new Request.Update(0, 0, 8, 8, state.committed(), delete).erasing());
        world.tuning = withKeyLifetime(world.setup, Duration.ofDays(1)).tuning();
        restartAll();

        for (int key = 1; key <= 20; key++) {
            runFor(LIFETIME.dividedBy(10));
            if (send(update) instanceof Reply.Saved saved)
                assertThat(saved.position()).isEqualTo(position);
            if (key > 15)
                assertThat(send(LateRetriesTest.update(key, state.committedMillis())))
                        .isInstanceOf(Reply.Saved.class);
        }
        LateRetriesTest.assertExpired(send(update));
    }

    @Test
    void norOneThatTheClusterOfABackupHadForgottenUnderAShorterLifetime() {
        long usedMillis = state.committedMillis() - LIFETIME.toMillis() / 4;
        var keys = new UsedKeys(partition(ACCOUNT), List.of(), FingerprintPage.forgottenUpTo(usedMillis));
        answer(owner(partition(ACCOUNT)), new Request.RestoreKeys(0, keys));
        runFor(Duration.ofSeconds(1));

        LateRetriesTest.assertExpired(send(LateRetriesTest.update(0, usedMillis)));
        assertThat(send(LateRetriesTest.update(1, state.committedMillis()))).isInstanceOf(Reply.Saved.class);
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
        world.tuning =
                withKeyLifetime(withExactBatches(false), LIFETIME.dividedBy(2)).tuning();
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
