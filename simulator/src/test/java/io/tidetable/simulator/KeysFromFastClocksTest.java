package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.idempotency.RowTag;
import io.tidetable.core.wal.RequestId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.frame.FingerprintPage;
import java.time.Duration;
import java.util.List;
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
    void oneThatIsFurtherAheadIsTakenAndNeverAppliedAgainEvenAroundItsDate() {
        serve();
        long events = 0;
        answer(leader(), move(events++));
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        long madeMillis = state.committedMillis() + 5 * LIFETIME.toMillis();
        assertThat(add(madeMillis)).isInstanceOf(Reply.Saved.class);

        while (state.committedMillis() < madeMillis + 2 * LIFETIME.toMillis()) {
            answer(leader(), move(events++));
            // The key is first only in lineage, then in a checkpoint with its answer, and then without it.
            if (events == 2 || events == 12 || events == 50) restartAll();
            add(madeMillis);
        }
        LateRetriesTest.assertExpired(add(madeMillis));
        assertThat(countNow()).isEqualTo(1 + events);
    }

    @Test
    void anErasureOfItsRowDoesNotMakeItNew() {
        serve();
        long events = 0;
        answer(leader(), move(events++));
        long madeMillis = state.committedMillis() + Duration.ofDays(7000).toMillis();
        assertThat(add(madeMillis)).isInstanceOf(Reply.Saved.class);
        erase();
        while (events < 120) answer(leader(), move(events++));
        restartAll();
        while (events < 320) answer(leader(), move(events++));

        LateRetriesTest.assertExpired(add(madeMillis));
        assertThat(add(1, state.committedMillis())).isInstanceOf(Reply.Saved.class);
        assertThat(add(2, madeMillis)).isInstanceOf(Reply.Saved.class);
    }

    @Test
    void norDoesItIfRelease070TookTheKey() {
        serve();
        answer(leader(), move(0));
        long leadMillis = Duration.ofHours(1).toMillis();
        long madeMillis = state.committedMillis() + leadMillis;
        eraseAfterUseUnder070(madeMillis);
        LateRetriesTest.assertExpired(add(madeMillis));
        restartAll();

        LateRetriesTest.assertExpired(add(madeMillis));
        assertThat(add(1, state.committedMillis())).isInstanceOf(Reply.Saved.class);
        world.servers.forEach(server -> server.handicaps.wallStepMillis = leadMillis / 2);
        assertThat(add(2, state.committedMillis() + leadMillis / 2))
                .as("a key from a right clock, while batch time lags")
                .isInstanceOf(Reply.Saved.class);
    }

    @Test
    void withoutRoomForMoreOfThemTheyAreRefusedUntilTheirDatesHavePassed() {
        serve();
        answer(leader(), move(0));
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        long leadMillis = 5 * LIFETIME.toMillis();
        long madeMillis = state.committedMillis() + leadMillis;
        assertThat(add(madeMillis)).isInstanceOf(Reply.Saved.class);
        world.timeline.runFor(LIFETIME.toNanos());

        assertThat(add(1, madeMillis))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.message()).contains("ahead of the cluster's time"));
        assertThat(add(2, state.committedMillis() + LIFETIME.toMillis()))
                .as("a key from a right clock, which is ahead of an idle cluster's batch time")
                .isInstanceOf(Reply.Saved.class);

        for (int event = 1; event < 42; event++) {
            world.timeline.runFor(2 * LIFETIME.toNanos());
            answer(leader(), move(event));
        }
        LateRetriesTest.assertExpired(add(madeMillis));
        assertThat(countNow())
                .as("42 events and the two updates that were taken")
                .isEqualTo(44);
        assertThat(add(3, state.committedMillis() + leadMillis)).isInstanceOf(Reply.Saved.class);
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

    @Test
    void itIsRefusedAlsoWhileBatchTimeLags() {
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

        LateRetriesTest.assertExpired(add(usedMillis + stepMillis));
    }

    @Test
    void aKeyThat070TookEarlyIsRefusedAtItsDateToo() {
        serve();
        answer(leader(), move(0));
        Duration lead = Duration.ofMinutes(6);
        long madeMillis = state.committedMillis() + lead.toMillis();
        eraseAfterUseUnder070(madeMillis);
        world.timeline.runFor(lead.toNanos());
        LateRetriesTest.assertExpired(add(madeMillis));
        assertThat(add(1, madeMillis)).isInstanceOf(Reply.Saved.class);
    }

    /** Many random keys read as such ULIDs. By the definition of a key's life, they carry no time. */
    @Test
    void aUlidThatIsDatedAfter2100IsRefusedOnceAnyKeyHasBeenForgotten() {
        serve();
        long madeMillis = Request.Update.LATEST_KEY_MILLIS + 1;
        add(madeMillis);
        erase();
        long events = 0;
        while (events < 320) answer(leader(), move(events++));
        LateRetriesTest.assertExpired(add(madeMillis));

        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        while (events < 340) answer(leader(), move(events++));
        LateRetriesTest.assertExpired(add(madeMillis));
    }

    /** That release gave a fingerprint the date of the key's use, and a tag without the table. */
    private void eraseAfterUseUnder070(long madeMillis) {
        byte[] page = FingerprintPage.blank(0, 1);
        Request.Update update = LateRetriesTest.update(0, madeMillis);
        FingerprintPage.put(
                FingerprintPage.keysOf(page),
                RequestId.of(update, "").fingerprint(),
                FingerprintPage.seconds(state.committedMillis()),
                RowTag.inAnyTable(RowUpdate.keyHash(update.body())));
        answer(
                owner(partition(ACCOUNT)),
                new Request.RestoreKeys(0, new UsedKeys(partition(ACCOUNT), List.of(), page)));
        erase();
        for (int event = 1; event < 60; event++) answer(leader(), move(event));
    }

    private void erase() {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 8, 8, state.committed(), body).erasing());
    }

    private Reply add(long madeMillis) {
        return add(0, madeMillis);
    }

    private Reply add(int key, long madeMillis) {
        return answer(owner(partition(ACCOUNT)), LateRetriesTest.update(key, madeMillis));
    }
}
