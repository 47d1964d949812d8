package io.tidetable.core.idempotency;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.metadata.UncountedEpochs;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.UsedKeys;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdempotencyTableTest {
    private static final Duration BEAT = Duration.ofMillis(500);

    private static IdempotencyTable idempotency() {
        return new IdempotencyTable(BEAT.toNanos(), new CheckedBlocks(), new CheckedBlocks());
    }

    private static LogEntry madeUp(long position, long stamp, long high, long low, long expires, byte[] body) {
        return new LogEntry(0, position, stamp, high, low, expires, "", body, LogEntry.IdKind.MADE_UP);
    }

    private static LogEntry keyed(long id, long stamp, LogEntry.IdKind kind) {
        return new LogEntry(0, id, stamp, 7, id, stamp + 1400, "", body("alice", id), kind);
    }

    private static IdempotencyTable.Applied applied(List<LogEntry> entries) {
        return IdempotencyTable.Applied.of(entries, 0, catalog("viewers"));
    }

    private static Catalog catalog(String... tables) {
        return new Catalog(
                1,
                Stream.concat(Stream.of(Catalog.DEAD_LETTERS), Stream.of(tables))
                        .map(name -> new Catalog.Table(name, List.of(), 0))
                        .toList(),
                List.of());
    }

    private static long hash(String key) {
        return RowUpdate.keyHash(body(key, 0));
    }

    /** When batch time has long passed, so that the epoch decides. */
    private static void expire(IdempotencyTable idempotency, long epoch) {
        idempotency.expire(epoch, Long.MAX_VALUE, UncountedEpochs.NONE);
    }

    private static LogEntry entry(long id, long stamp) {
        return madeUp(id * 7, stamp, id % 3, id, stamp + Limits.REQUEST_ID_EPOCHS, body("k", id));
    }

    private static byte[] body(String key, long value) {
        var edit = new RowUpdate.Edit(0, false, new byte[] {(byte) value});
        return RowUpdate.CODEC.encode(new RowUpdate(1, key.getBytes(UTF_8), false, List.of(edit)));
    }

    private static IdempotencyTable.Answer answerOf(LogEntry entry) {
        return new IdempotencyTable.Answer(
                IdempotencyTable.bodyHash(entry.body()), entry.stamp(), entry.position(), entry.expires());
    }

    @Test
    void whatACheckpointKeepsOfAnUpdateDoesNotDependOnItsRowsKey() {
        assertThat(stored(body("alice", 1))).isEqualTo(stored(body("bob", 1))).isNotEqualTo(stored(body("alice", 2)));
    }

    private static byte[] stored(byte[] body) {
        IdempotencyTable idempotency = idempotency();
        idempotency.add(applied(List.of(madeUp(0, 1, 7, 7, 100, body))));
        return idempotency.slicesAfter(0).getFirst().encode(0);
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

    private static IdempotencyTable.Answer remembered(byte[] body, int hashedBytes) {
        return new IdempotencyTable.Answer(Partitioning.hash(body, 0, hashedBytes), 1, 0, 100);
    }

    @Test
    void remembersEveryIdUntilItExpiresAndThenForgets() {
        IdempotencyTable idempotency = idempotency();
        List<LogEntry> entries = LongStream.range(0, 200_000)
                .mapToObj(id -> entry(id, 1 + id / 500))
                .toList();
        idempotency.add(applied(entries));
        expire(idempotency, 401);

        for (LogEntry entry : entries) {
            IdempotencyTable.Answer found = idempotency.find(entry.requestHigh(), entry.requestLow(), entry.expires());
            if (entry.expires() >= 401) assertThat(found).isEqualTo(answerOf(entry));
            if (entry.expires() < 401 - Limits.REQUEST_ID_EPOCHS)
                assertThat(found).isNull();
        }
        assertThat(idempotency.find(9, 9, 0)).isNull();
    }

    @Test
    void idsWithLongAndShortLivesAreAllFoundAsEpochsPass() {
        IdempotencyTable idempotency = idempotency();
        List<LogEntry> alive = new ArrayList<>();
        SplittableRandom random = new SplittableRandom(1);
        for (long epoch = 1; epoch < 8_000; epoch += 1 + random.nextInt(epoch % 500 < 20 ? 300 : 3)) {
            long now = epoch;
            long life = random.nextInt(200) == 0 ? Limits.DATED_KEY_EPOCHS : Limits.REQUEST_ID_EPOCHS;
            alive.add(madeUp(epoch, epoch, 7, epoch, epoch + life, body("k", 1)));
            idempotency.add(applied(List.of(alive.getLast())));
            expire(idempotency, now);
            alive.removeIf(entry -> entry.expires() < now);
            for (LogEntry entry : alive)
                assertThat(idempotency.find(7, entry.requestLow(), entry.expires()))
                        .isEqualTo(answerOf(entry));
        }
        expire(idempotency, 10_000);
        assertThat(idempotency.slicesAfter(0)).isEmpty();
    }

    @Test
    void aSteadyStreamOfIdsTakesFewPagesAndLittleSpareRoom() {
        IdempotencyTable idempotency = idempotency();
        SplittableRandom random = new SplittableRandom(1);
        List<LogEntry> alive = new ArrayList<>();
        for (long epoch = 1, id = 0; epoch <= 1000; epoch++) {
            long now = epoch;
            List<LogEntry> entries = new ArrayList<>();
            for (int left = 1 + random.nextInt(12); left > 0; left--) entries.add(entry(id++, epoch));
            idempotency.add(applied(entries));
            expire(idempotency, epoch);
            alive.addAll(entries);
            alive.removeIf(entry -> entry.expires() < now);
            for (LogEntry entry : List.of(alive.getFirst(), alive.getLast()))
                assertThat(idempotency.find(entry.requestHigh(), entry.requestLow(), entry.expires()))
                        .isEqualTo(answerOf(entry));
        }

        assertThat(idempotency.slicesAfter(0)).hasSizeLessThan(12);
        assertThat(idempotency.slicesAfter(0).stream()
                        .mapToInt(slice -> slice.entries().length / IdEntries.WIDTH)
                        .sum())
                .isBetween(alive.size(), alive.size() * 3 / 2);
    }

    @Test
    void aDeltaHoldsJustTheIdsAppliedSinceAndASliceIgnoresLaterOnes() {
        IdempotencyTable idempotency = idempotency();
        idempotency.add(applied(List.of(entry(1, 5))));
        idempotency.add(applied(List.of(entry(2, 6))));
        List<IdSlice> slices = idempotency.slicesAfter(0);
        idempotency.add(applied(List.of(entry(3, 7))));

        IdempotencyTable restored = idempotency();
        slices.forEach(slice -> restored.restore(slice.encode(5)));

        assertThat(restored.find(1, 1, 0)).isNull();
        assertThat(restored.find(2, 2, 0)).isEqualTo(answerOf(entry(2, 6)));
        assertThat(restored.find(0, 3, 0)).isNull();
    }

    @Test
    void oneLongLivedKeyKeepsNoOtherIdAlive() {
        IdempotencyTable idempotency = idempotency();
        idempotency.add(applied(List.of(madeUp(0, 1, 7, 7, 100_000, body("k", 1)))));
        idempotency.add(
                applied(LongStream.range(0, 10_000).mapToObj(id -> entry(id, 1)).toList()));
        assertThat(idempotency.slicesAfter(0)).extracting(IdSlice::count).containsExactly(1, 10_000);

        expire(idempotency, 1000);
        assertThat(idempotency.find(7, 7, 0)).isNotNull();
        assertThat(idempotency.slicesAfter(0)).extracting(IdSlice::count).containsExactly(1);
        expire(idempotency, 100_001);
        assertThat(idempotency.slicesAfter(0)).isEmpty();
    }

    @Test
    void epochNumbersThatRunFastCutNoLifeShortAlsoAfterACheckpoint() {
        long began = 1_800_000_000_000L;
        long lifeMillis = Limits.REQUEST_ID_EPOCHS * BEAT.toMillis();
        IdempotencyTable owner = idempotency();
        owner.add(IdempotencyTable.Applied.of(List.of(entry(1, 5)), began, catalog("viewers")));
        IdempotencyTable follower = idempotency();
        owner.slicesAfter(0).forEach(slice -> follower.restore(slice.encode(0)));

        for (IdempotencyTable idempotency : List.of(owner, follower)) {
            idempotency.expire(10_000, began + lifeMillis, UncountedEpochs.NONE);
            assertThat(idempotency.find(1, 1, 0)).isEqualTo(answerOf(entry(1, 5)));
            assertThat(idempotency.slicesAfter(0)).extracting(IdSlice::count).containsExactly(1);
            idempotency.expire(10_001, began + 2 * lifeMillis, UncountedEpochs.NONE);
            assertThat(idempotency.slicesAfter(0)).isEmpty();
        }
    }

    @Test
    void aCallersKeyOutlastsItsAnswerAndThenNeedsABase() {
        IdempotencyTable idempotency = idempotency();
        idempotency.add(
                applied(List.of(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY), keyed(2, 5, LogEntry.IdKind.MADE_UP))));
        assertThat(idempotency.needsBase(4)).isFalse();

        expire(idempotency, 2000);

        assertThat(idempotency.find(7, 1, 0)).isNull();
        assertThat(idempotency.fingerprints().contains(Fingerprints.of(7, 1))).isTrue();
        assertThat(idempotency.fingerprints().contains(Fingerprints.of(7, 2))).isFalse();
        assertThat(idempotency.needsBase(4)).isTrue();
        assertThat(idempotency.needsBase(5)).isFalse();
    }

    @Test
    void anErasureLeavesItsRowsAnswersForTheirLifeAndNoFingerprintEvenAfterALoad() {
        IdempotencyTable erased = idempotency();
        var ofBob = new LogEntry(0, 2, 5, 7, 2, 1405, "", body("bob", 2), LogEntry.IdKind.CALLERS_KEY);
        erased.add(applied(List.of(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY), ofBob)));
        assertThat(erased.erasedUntilMillis()).isZero();
        erased.add(applied(List.of(keyed(3, 6, LogEntry.IdKind.ERASURE))));
        IdempotencyTable loaded = idempotency();
        erased.slicesAfter(0).forEach(slice -> loaded.restore(slice.encode(0)));

        for (IdempotencyTable idempotency : List.of(erased, loaded)) {
            assertThat(idempotency.find(7, 1, 0)).isEqualTo(answerOf(keyed(1, 5, LogEntry.IdKind.CALLERS_KEY)));
            assertThat(idempotency.oldestErasedStamp()).isEqualTo(5);
            assertThat(idempotency.erasedUntilMillis()).isPositive();
            expire(idempotency, 2000);
            assertThat(idempotency.oldestErasedStamp()).isEqualTo(Long.MAX_VALUE);
            assertThat(idempotency.fingerprints().contains(Fingerprints.of(7, 1)))
                    .isFalse();
            assertThat(idempotency.fingerprints().contains(Fingerprints.of(7, 2)))
                    .isTrue();
        }
    }

    @Test
    void anErasureTakesNoOtherRowsFingerprintAndLeavesNoTagOfItsOwnRow() {
        int others = 500_000;
        IdempotencyTable erased = idempotency();
        erased.add(applied(List.of(keyed(0, 5, LogEntry.IdKind.CALLERS_KEY))));
        erased.add(applied(LongStream.rangeClosed(1, others)
                .mapToObj(
                        id -> new LogEntry(0, id, 5, 7, id, 1405, "", body("row" + id, 1), LogEntry.IdKind.CALLERS_KEY))
                .toList()));
        erased.add(applied(List.of(keyed(-1, 6, LogEntry.IdKind.ERASURE))));
        IdempotencyTable loaded = idempotency();
        erased.slicesAfter(0).forEach(slice -> loaded.restore(slice.encode(0)));

        for (IdempotencyTable table : List.of(erased, loaded))
            assertThat(LongStream.rangeClosed(0, others)
                            .filter(id -> !table.fingerprints().contains(Fingerprints.of(7, id))))
                    .containsExactly(0L);
        long tag = RowTag.of("viewers", hash("alice"));
        for (var slice : erased.slicesAfter(0))
            assertThat(Arrays.stream(slice.entries()).anyMatch(word -> word == tag))
                    .isFalse();
    }

    private IdempotencyTable restoredWith(long... tags) {
        List<UsedKeys.Key> keys = IntStream.range(0, tags.length)
                .mapToObj(id -> new UsedKeys.Key(7, id, 0, true, 600_000, tags[id]))
                .toList();
        byte[] carrier = RestoredKeys.carrier(0, new UsedKeys(0, keys), 4, 500).body();
        IdempotencyTable restored = idempotency();
        restored.add(applied(
                List.of(new LogEntry(0, 1, 5, RestoredKeys.CARRIER, 1, 9, "", carrier, LogEntry.IdKind.MADE_UP))));
        return restored;
    }

    @Test
    void aRestoredKeyKeepsItsRowSoAnErasureOfAnotherRowLeavesItAlone() {
        IdempotencyTable restored = restoredWith(RowTag.of("viewers", hash("bob")));
        restored.add(applied(List.of(keyed(3, 6, LogEntry.IdKind.ERASURE))));

        assertThat(restored.fingerprints().contains(Fingerprints.of(7, 0))).isTrue();
        assertThat(restored.erasedUntilMillis()).isZero();
        assertThat(restored.strays()).isEqualTo(RowTag.NONE);
    }

    @Test
    void anErasureTakesItsKeyFromDroppedTablesAndFromTagsWithoutATableButNotFromOtherTables() {
        long alice = hash("alice");
        IdempotencyTable restored = restoredWith(
                RowTag.of("videos", alice),
                RowTag.of("viewers", alice),
                RowTag.of("gone", alice),
                RowTag.inAnyTable(alice),
                RowTag.inAnyTable(hash("bob")));

        restored.add(IdempotencyTable.Applied.of(
                List.of(keyed(9, 6, LogEntry.IdKind.ERASURE)),
                0,
                catalog("viewers", "replaced:2:videos", "videos", "replaced:3:gone")));

        assertThat(LongStream.range(0, 5).filter(id -> restored.fingerprints().contains(Fingerprints.of(7, id))))
                .containsExactly(0L, 4L);
        assertThat(restored.fingerprints().knownSinceMillis(RowTag.inAnyTable(alice)))
                .isPositive();
    }

    @Test
    void anErasureNotesThatItDropsAKeyFromTheLineageOf070ButSparesOneOfAnotherTable() {
        long tag = RowTag.of("viewers", hash("alice"));
        for (var kind : List.of(LogEntry.IdKind.UNDATED_KEY, LogEntry.IdKind.CALLERS_KEY)) {
            IdempotencyTable replayed = idempotency();
            replayed.add(applied(List.of(keyed(1, 5, kind))));
            IdempotencyTable loaded = idempotency();
            replayed.slicesAfter(0).forEach(slice -> loaded.restore(slice.encode(0)));
            List<LogEntry> erasure = List.of(keyed(3, 6, LogEntry.IdKind.ERASURE));

            loaded.add(IdempotencyTable.Applied.of(erasure, 0, catalog("videos")));
            assertThat(loaded.fingerprints().contains(Fingerprints.of(7, 1))).isTrue();
            loaded.add(applied(erasure));

            assertThat(loaded.fingerprints().contains(Fingerprints.of(7, 1))).isFalse();
            assertThat(loaded.fingerprints().knownSinceMillis(tag)).isPositive();
            assertThat(loaded.fingerprints().hasLostUndatedKey(tag)).isEqualTo(kind == LogEntry.IdKind.UNDATED_KEY);
        }
    }

    /** The tag of a key that was used under 0.7.0 does not say that its row is a video, and no viewer. */
    @Test
    void anErasureLeavesAMarkOfAReleasedKeyThatMayBeOfAnotherTable() {
        IdempotencyTable restored = restoredWith(RowTag.inAnyTable(hash("alice")));
        restored.add(applied(List.of(keyed(3, 6, LogEntry.IdKind.ERASURE))));

        long tag = RowTag.inAnyTable(hash("alice"));
        assertThat(LongStream.range(0, 1000)
                        .filter(id -> restored.fingerprints().mayHaveErased(Fingerprints.of(7, id), tag)))
                .containsExactly(0L);
    }

    @Test
    void aStrayKeyIsReportedToLaterErasuresUntilNoCheckpointHoldsIt() {
        IdempotencyTable restored = restoredWith(RowTag.leaving(RowTag.UNKNOWN, 2, 3));
        restored.add(applied(List.of(keyed(3, 6, LogEntry.IdKind.ERASURE))));
        IdempotencyTable loaded = idempotency();
        restored.slicesAfter(0).forEach(slice -> loaded.restore(slice.encode(0)));

        for (IdempotencyTable table : List.of(restored, loaded)) {
            assertThat(table.fingerprints().contains(Fingerprints.of(7, 0))).isFalse();
            table.baseBegins();
            expire(table, 2000);
            assertThat(RowTag.firstPartition(table.strays(), 10)).isEqualTo(6);
            assertThat(RowTag.lastPartition(table.strays(), 10)).isEqualTo(9);
            table.baseBegins();
            assertThat(table.strays()).isEqualTo(RowTag.NONE);
        }
    }

    /** An entry of 0.6.0 has six of the seven words. */
    private static byte[] withoutTags(byte[] encoded) {
        var released = new ByteArrayOutputStream();
        for (int at = 0; at < encoded.length; at += 7 * Long.BYTES) released.write(encoded, at, 6 * Long.BYTES);
        return released.toByteArray();
    }

    @Test
    void theKeysOfAReleasedCheckpointAndOfReleasedLineageGetFingerprints() {
        long nowMillis = 1_800_000_000_000L;
        IdempotencyTable released = idempotency();
        released.add(applied(List.of(keyed(1, 5, LogEntry.IdKind.MADE_UP), entry(3, 5))));
        IdempotencyTable upgraded = idempotency();

        released.slicesAfter(0).forEach(slice -> upgraded.restoreReleased(withoutTags(slice.encode(0)), nowMillis));
        upgraded.add(applied(List.of(keyed(2, 6, LogEntry.IdKind.UNRECORDED))));

        assertThat(upgraded.find(7, 1, 0)).isEqualTo(answerOf(keyed(1, 5, LogEntry.IdKind.MADE_UP)));
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(7, 1))).isTrue();
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(7, 2))).isTrue();
        assertThat(upgraded.fingerprints().contains(Fingerprints.of(0, 3))).isFalse();
        assertThat(upgraded.fingerprints().knownSinceMillis()).isGreaterThanOrEqualTo(nowMillis);
    }
}
