package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.idempotency.RowTag;
import io.tidetable.core.wal.RequestId;
import io.tidetable.simulator.job.Extra;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import io.tidetable.wire.frame.FingerprintPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P2: a retry that comes after its key's lifetime is refused, and is not applied again. */
class LateRetriesTest extends SmallEpochs {
    private static final Duration LIFETIME = Duration.ofSeconds(2);
    private static final long UNTIMED = 0;

    private long events;

    LateRetriesTest() {
        super(Extra.NONE, LIFETIME);
    }

    @BeforeEach
    void startServing() {
        serve();
        runEpochs(1);
    }

    @Test
    void itIsRefusedAlsoAfterFailoversCheckpointsAndARestart() {
        // Some keys reach a base, some only a delta, and the last only lineage.
        for (int key = 0; key < 12; key++) {
            assertThat(add(key, UNTIMED)).isInstanceOf(Reply.Saved.class);
            runEpochs(key % 3 == 0 ? 12 : 3);
        }
        runEpochs(10);
        assertAllExpired(12);

        owner(partition(ACCOUNT)).kill();
        world.timeline.runFor(5 * SECOND);
        assertAllExpired(12);
        runEpochs(20);
        restartAll();
        assertAllExpired(12);

        assertThat(add(12, UNTIMED)).isInstanceOf(Reply.Saved.class);
        runEpochs(2);
        assertThat(countNow()).isEqualTo(13 + events);
        assertThat(status().keysKnownSinceMillis()).isZero();
    }

    @Test
    void withoutMemoryTheOldestKeysGoButOneThatCarriesItsTimeIsStillRefused() {
        long madeMillis = state.committedMillis();
        add(0, madeMillis);
        assertThat(add(1, madeMillis - Duration.ofDays(30).toMillis()))
                .as("an old key, while none has been forgotten")
                .isInstanceOf(Reply.Saved.class);
        runEpochs(10);
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        runEpochs(10);

        assertThat(backedUp(state.committed())).hasSize(Long.BYTES);
        assertExpired(add(0, madeMillis));
        assertThat(status().keysKnownSinceMillis()).isBetween(madeMillis, state.committedMillis());
        Reply.Saved fresh = (Reply.Saved) add(2, state.committedMillis());
        assertThat(fresh.keysKnownSinceMillis()).isBetween(madeMillis, state.committedMillis());

        runEpochs(20);
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = Long.MAX_VALUE);
        restartAll();
        assertExpired(add(0, madeMillis));
        assertThat(countNow()).isEqualTo(3 + events);
    }

    /** The definition of a key's life: memory never shortens it, and the answers say from when later retries are still known. */
    @Test
    void oneWithoutATimeHasItsWholeLifetimeWithoutMemoryAndIsANewKeyOnceItIsForgotten() {
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        long usedMillis = state.committedMillis();
        long position = ((Reply.Saved) add(0, UNTIMED)).position();
        while (state.committedMillis() < usedMillis + LIFETIME.toMillis()) {
            assertThat(((Reply.Saved) add(0, UNTIMED)).position()).isEqualTo(position);
            runEpochs(1);
        }
        runEpochs(20);
        assertThat(countNow()).isEqualTo(1 + events);

        Reply.Saved again = (Reply.Saved) add(0, UNTIMED);
        assertThat(again.position()).isNotEqualTo(position);
        assertThat(again.keysKnownSinceMillis()).isGreaterThan(usedMillis);
    }

    @Test
    void itDoesNotBringAnErasedRowBackAlsoAfterARestart() {
        add(0, UNTIMED);
        runEpochs(10);
        // The erasure comes after the answer of one key has expired, and before that of the other.
        add(1, UNTIMED);
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 8, 8, state.committed(), body).erasing());
        runEpochs(2);
        restartAll();
        runEpochs(320);
        assertAllExpired(2);
        restartAll();
        assertAllExpired(2);

        FingerprintPage.forEach(backedUp(state.committed()), (fingerprint, _, tag) -> {
            assertThat(tag).isEqualTo(RowTag.NONE);
            assertThat(fingerprint)
                    .isNotEqualTo(RequestId.of(update(0, UNTIMED), "").fingerprint());
        });
        for (int key = 2; key < 12; key++) assertThat(add(key, UNTIMED)).isInstanceOf(Reply.Saved.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itDoesNotBringAnErasedRowBackOnceItsKeyIsForgotten(boolean beforeTheErasure) {
        add(0, UNTIMED);
        runEpochsElsewhere(20);
        if (beforeTheErasure) forgetAllKeys();
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), true, List.of()));
        answer(owner(partition(ACCOUNT)), new Request.Update(0, 0, 8, 8, state.committed(), body).erasing());
        runEpochsElsewhere(3);
        forgetAllKeys();

        assertExpired(add(0, UNTIMED));
        owner(partition(ACCOUNT)).kill();
        world.timeline.runFor(5 * SECOND);
        assertExpired(add(0, UNTIMED));
        restartAll();
        assertExpired(add(0, UNTIMED));

        assertThat(add(1, state.committedMillis())).as("a new key with a time").isInstanceOf(Reply.Saved.class);
        runEpochsElsewhere(2);
        assertThat(add(2, UNTIMED))
                .as("any new key, once the row has been made anew")
                .isInstanceOf(Reply.Saved.class);
    }

    private void forgetAllKeys() {
        world.servers.forEach(server -> server.handicaps.mostKeyBytes = 0);
        runEpochsElsewhere(20);
    }

    /** These leave the row alone, and have no keys. */
    private void runEpochsElsewhere(int count) {
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(Ledger.TARGETS, ACCOUNT.bytes(), true, List.of()));
        for (int i = 0; i < count; i++) {
            var delete = new Request.Update(0, 0, 9, state.committed(), state.committed(), body);
            assertThat(answer(owner(partition(ACCOUNT)), delete)).isInstanceOf(Reply.Saved.class);
            world.timeline.runFor(SECOND);
        }
    }

    @Test
    void aBackupHasTheFingerprintsOfItsOwnEpochAndARestoreKeepsThem() {
        add(0, UNTIMED);
        runEpochs(10);
        long epoch = state.committed();
        add(1, UNTIMED);
        runEpochs(2);
        byte[] page = FingerprintPage.blank(0, 1);
        ByteBuffer copy = FingerprintPage.keysOf(page);
        // As if another cluster had saved key 5 in place of key 0.
        FingerprintPage.forEach(backedUp(epoch), (fingerprint, seconds, tag) -> {
            assertThat(fingerprint)
                    .isEqualTo(RequestId.of(update(0, UNTIMED), "").fingerprint());
            FingerprintPage.put(copy, RequestId.of(update(5, UNTIMED), "").fingerprint(), seconds, tag);
        });
        assertThat(copy.hasRemaining()).isFalse();

        var restore = new Request.RestoreKeys(0, new UsedKeys(partition(ACCOUNT), List.of(), page));
        assertThat(answer(owner(partition(ACCOUNT)), restore)).isInstanceOf(Reply.Judged.class);

        assertExpired(add(5, UNTIMED));
        runEpochs(20);
        restartAll();
        assertExpired(add(5, UNTIMED));
    }

    @Test
    void anErasureOfTheSameKeyInAnotherTableLeavesItRefused() {
        add(0, UNTIMED);
        runEpochs(10);
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(Ledger.TARGETS, ACCOUNT.bytes(), true, List.of()));
        var erasure = new Request.Update(0, 0, 8, 8, state.committed(), body).erasing();
        assertThat(answer(owner(partition(ACCOUNT)), erasure)).isInstanceOf(Reply.Saved.class);
        runEpochs(3);

        assertExpired(add(0, UNTIMED));
        restartAll();
        assertExpired(add(0, UNTIMED));
    }

    private byte[] backedUp(long epoch) {
        var scan = new Request.ScanKeys(0, partition(ACCOUNT), 0, epoch);
        return ((Reply.Keys) answer(owner(partition(ACCOUNT)), scan)).used().fingerprints();
    }

    private void assertAllExpired(int keys) {
        for (int key = 0; key < keys; key++) assertExpired(add(key, UNTIMED));
    }

    static void assertExpired(Reply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.KEY_EXPIRED));
    }

    private Reply add(int key, long madeMillis) {
        return answer(owner(partition(ACCOUNT)), update(key, madeMillis));
    }

    static Request.Update update(int key, long madeMillis) {
        var edit = new RowUpdate.Edit(Ledger.COUNT, true, Ledger.varint(2));
        byte[] body = RowUpdate.CODEC.encode(new RowUpdate(ACCOUNT.table(), ACCOUNT.bytes(), false, List.of(edit)));
        return new Request.Update(0, 0, 7, key, Request.Update.CALLER_KEY, body).withKeyMadeAt(madeMillis);
    }

    /** An idle cluster runs no epochs. Each of these events counts in the row too. */
    private void runEpochs(int count) {
        for (int i = 0; i < count; i++)
            assertThat(answer(leader(), move(events++))).isInstanceOf(Reply.Committed.class);
    }
}
