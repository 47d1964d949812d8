package io.tidetable.core.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.keys.CheckedBlocks;
import io.tidetable.core.keys.Fingerprints;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.state.UncountedEpochs;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestLedgerTest {
    private static final Duration BEAT = Duration.ofMillis(500);

    private static RequestLedger ledger() {
        return new RequestLedger(BEAT.toNanos(), new CheckedBlocks());
    }

    private static LogEntry madeUp(long position, long stamp, long high, long low, long expires, byte[] body) {
        return new LogEntry(0, position, stamp, high, low, expires, "", body, LogEntry.IdKind.MADE_UP);
    }

    private static LogEntry keyed(long id, long stamp, LogEntry.IdKind kind) {
        return new LogEntry(0, id, stamp, 7, id, stamp + 1400, "", body("alice", id), kind);
    }

    private static RequestLedger.Applied applied(List<LogEntry> entries) {
        return RequestLedger.Applied.of(entries, 0);
    }

    /** When batch time has long passed, so that the epoch decides. */
    private static void expire(RequestLedger ledger, long epoch) {
        ledger.expire(epoch, Long.MAX_VALUE, UncountedEpochs.NONE);
    }

    private static LogEntry entry(long id, long stamp) {
        return madeUp(id * 7, stamp, id % 3, id, stamp + Limits.REQUEST_ID_EPOCHS, body("k", id));
    }

    private static byte[] body(String key, long value) {
        var edit = new RowUpdate.Edit(0, false, new byte[] {(byte) value});
        return RowUpdate.CODEC.encode(new RowUpdate(1, key.getBytes(UTF_8), false, List.of(edit)));
    }

    private static RequestLedger.Answer answerOf(LogEntry entry) {
        return new RequestLedger.Answer(
                RequestLedger.bodyHash(entry.body()), entry.stamp(), entry.position(), entry.expires());
    }

    @Test
    void whatACheckpointKeepsOfAnUpdateDoesNotDependOnItsRowsKey() {
        assertThat(stored(body("alice", 1))).isEqualTo(stored(body("bob", 1))).isNotEqualTo(stored(body("alice", 2)));
    }

    private static byte[] stored(byte[] body) {
        RequestLedger ledger = ledger();
        ledger.add(applied(List.of(madeUp(0, 1, 7, 7, 100, body))));
        return ledger.slices().getFirst().encode(0);
    }

    @Test
    void aRetryIsKnownByTheHashesOfEarlierReleasesToo() {
        byte[] edit = body("alice", 1);
        byte[] delete = RowUpdate.CODEC.encode(new RowUpdate(1, "alice".getBytes(UTF_8), true, List.of()));
        assertThat(remembered(edit, edit.length).isFor(edit, 2)).isTrue();
        assertThat(remembered(edit, edit.length).isFor(body("alice", 2), 2)).isFalse();
        assertThat(remembered(delete, delete.length).isFor(delete, 2)).isTrue();
        assertThat(remembered(delete, Integer.BYTES).isFor(delete, 2)).isTrue();
        assertThat(remembered(delete, Integer.BYTES).isFor(edit, 2)).isFalse();
    }

    private static RequestLedger.Answer remembered(byte[] body, int hashedBytes) {
        return new RequestLedger.Answer(Partitioning.hash(body, 0, hashedBytes), 1, 0, 100);
    }

    @Test
    void remembersEveryIdUntilItExpiresAndThenForgets() {
        RequestLedger ledger = ledger();
        List<LogEntry> entries = LongStream.range(0, 200_000)
                .mapToObj(id -> entry(id, 1 + id / 500))
                .toList();
        ledger.add(applied(entries));
        expire(ledger, 401);

        for (LogEntry entry : entries) {
            RequestLedger.Answer found = ledger.find(entry.requestHigh(), entry.requestLow(), entry.expires());
            if (entry.expires() >= 401) assertThat(found).isEqualTo(answerOf(entry));
            if (entry.expires() < 401 - Limits.REQUEST_ID_EPOCHS)
                assertThat(found).isNull();
        }
        assertThat(ledger.find(9, 9, 0)).isNull();
    }

    @Test
    void idsWithLongAndShortLivesAreAllFoundAsEpochsPass() {
        RequestLedger ledger = ledger();
        List<LogEntry> alive = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        for (long epoch = 1; epoch < 8_000; epoch += 1 + random.nextInt(epoch % 500 < 20 ? 300 : 3)) {
            long now = epoch;
            long life = random.nextInt(200) == 0 ? Limits.DATED_KEY_EPOCHS : Limits.REQUEST_ID_EPOCHS;
            alive.add(madeUp(epoch, epoch, 7, epoch, epoch + life, body("k", 1)));
            ledger.add(applied(List.of(alive.getLast())));
            expire(ledger, now);
            alive.removeIf(entry -> entry.expires() < now);
            for (LogEntry entry : alive)
                assertThat(ledger.find(7, entry.requestLow(), entry.expires())).isEqualTo(answerOf(entry));
        }
        expire(ledger, 10_000);
        assertThat(ledger.slices()).isEmpty();
    }

    @Test
    void aDeltaHoldsJustTheIdsAppliedSinceAndASliceIgnoresLaterOnes() {
        RequestLedger ledger = ledger();
        ledger.add(applied(List.of(entry(1, 5))));
        ledger.add(applied(List.of(entry(2, 6))));
        List<RequestLedger.Slice> slices = ledger.slices();
        ledger.add(applied(List.of(entry(3, 7))));

        RequestLedger restored = ledger();
        slices.forEach(slice -> restored.restore(slice.encode(5)));

        assertThat(restored.find(1, 1, 0)).isNull();
        assertThat(restored.find(2, 2, 0)).isEqualTo(answerOf(entry(2, 6)));
        assertThat(restored.find(0, 3, 0)).isNull();
    }

    @Test
    void oneLongLivedKeyKeepsNoOtherIdAlive() {
        RequestLedger ledger = ledger();
        ledger.add(applied(List.of(madeUp(0, 1, 7, 7, 100_000, body("k", 1)))));
        ledger.add(
                applied(LongStream.range(0, 10_000).mapToObj(id -> entry(id, 1)).toList()));
        assertThat(ledger.slices()).extracting(RequestLedger.Slice::count).containsExactly(1, 10_000);

        expire(ledger, 1000);
        assertThat(ledger.find(7, 7, 0)).isNotNull();
        assertThat(ledger.slices()).extracting(RequestLedger.Slice::count).containsExactly(1);
        expire(ledger, 100_001);
        assertThat(ledger.slices()).isEmpty();
    }

    @Test
    void epochNumbersThatRunFastCutNoLifeShortAlsoAfterACheckpoint() {
        long began = 1_800_000_000_000L;
        long lifeMillis = Limits.REQUEST_ID_EPOCHS * BEAT.toMillis();
        RequestLedger owner = ledger();
        owner.add(RequestLedger.Applied.of(List.of(entry(1, 5)), began));
        RequestLedger heir = ledger();
        owner.slices().forEach(slice -> heir.restore(slice.encode(0)));

        for (RequestLedger ledger : List.of(owner, heir)) {
            ledger.expire(10_000, began + lifeMillis, UncountedEpochs.NONE);
            assertThat(ledger.find(1, 1, 0)).isEqualTo(answerOf(entry(1, 5)));
            assertThat(ledger.slices()).extracting(RequestLedger.Slice::count).containsExactly(1);
            ledger.expire(10_001, began + 2 * lifeMillis, UncountedEpochs.NONE);
            assertThat(ledger.slices()).isEmpty();
        }
    }

    @Test
    void aCallersKeyOutlastsItsAnswerAndThenNeedsABase() {
        RequestLedger ledger = ledger();
        ledger.add(applied(List.of(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY), keyed(2, 5, LogEntry.IdKind.MADE_UP))));
        assertThat(ledger.needsBase(4)).isFalse();

        expire(ledger, 2000);

        assertThat(ledger.find(7, 1, 0)).isNull();
        assertThat(ledger.fingerprints().contains(Fingerprints.of(7, 1))).isTrue();
        assertThat(ledger.fingerprints().contains(Fingerprints.of(7, 2))).isFalse();
        assertThat(ledger.needsBase(4)).isTrue();
        assertThat(ledger.needsBase(5)).isFalse();
    }

    @Test
    void anErasureLeavesItsRowsAnswersForTheirLifeAndNoFingerprintEvenAfterALoad() {
        RequestLedger erased = ledger();
        var ofBob = new LogEntry(0, 2, 5, 7, 2, 1405, "", body("bob", 2), LogEntry.IdKind.CALLERS_KEY);
        erased.add(applied(List.of(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY), ofBob)));
        assertThat(erased.erasedUntilMillis()).isZero();
        erased.add(applied(List.of(keyed(3, 6, LogEntry.IdKind.ERASURE))));
        RequestLedger loaded = ledger();
        erased.slices().forEach(slice -> loaded.restore(slice.encode(0)));

        for (RequestLedger ledger : List.of(erased, loaded)) {
            assertThat(ledger.find(7, 1, 0)).isEqualTo(answerOf(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY)));
            assertThat(ledger.oldestErasedStamp()).isEqualTo(5);
            assertThat(ledger.erasedUntilMillis()).isPositive();
            expire(ledger, 2000);
            assertThat(ledger.oldestErasedStamp()).isEqualTo(Long.MAX_VALUE);
            assertThat(ledger.fingerprints().contains(Fingerprints.of(7, 1))).isFalse();
            assertThat(ledger.fingerprints().contains(Fingerprints.of(7, 2))).isTrue();
        }
    }

    @Test
    void theKeysOfAReleasedCheckpointAndOfReleasedLineageGetFingerprints() {
        long nowMillis = 1_800_000_000_000L;
        RequestLedger released = ledger();
        released.add(applied(List.of(keyed(1, 5, LogEntry.IdKind.MADE_UP), entry(3, 5))));
        RequestLedger upgraded = ledger();

        released.slices().forEach(slice -> upgraded.restoreReleased(slice.encode(0), nowMillis));
        upgraded.add(applied(List.of(keyed(2, 6, LogEntry.IdKind.UNRECORDED))));

        assertThat(upgraded.find(7, 1, 0)).isEqualTo(answerOf(keyed(1, 5, LogEntry.IdKind.MADE_UP)));
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(7, 1))).isTrue();
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(7, 2))).isTrue();
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(0, 3))).isFalse();
        assertThat(upgraded.fingerprints().knownSinceMillis()).isGreaterThanOrEqualTo(nowMillis);
    }
}
