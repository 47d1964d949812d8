package io.tidetable.core.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.frame.FingerprintPage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int KEYS = 200_000;

    private final CheckedBlocks memory = new CheckedBlocks();
    private final Fingerprints known = new Fingerprints(memory);

    /** Key number N is used N seconds after the start, on one of 100 rows. */
    private static void use(Fingerprints fingerprints, long key) {
        fingerprints.add(Fingerprints.of(7, key), millisOf(key), tagOf(key % 100));
    }

    private static long tagOf(long row) {
        return 100 + row;
    }

    private static long millisOf(long key) {
        return START_MILLIS + key * 1000;
    }

    private static boolean has(Fingerprints fingerprints, long key) {
        return fingerprints.contains(Fingerprints.of(7, key));
    }

    @Test
    void knowsEveryUsedKeyAndNoOtherInAboutThirtyBytesEach() {
        LongStream.range(0, KEYS).forEach(key -> use(known, key));

        assertThat(LongStream.range(0, 2 * KEYS).filter(key -> has(known, key) != key < KEYS))
                .isEmpty();
        assertThat(known.knownSinceMillis()).isZero();
        assertThat(memory.usedBytes()).isEqualTo(known.bytes()).isLessThan(30L * KEYS);
        known.close();
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void pagesHoldEveryEarlierKeyThoughShardsSplitBetweenThem() {
        LongStream.range(0, KEYS / 4).forEach(key -> use(known, key));
        var loaded = new Fingerprints(memory);

        long next = KEYS / 4;
        for (long position = 0; position < FingerprintPage.END; ) {
            FingerprintPage page = known.page(position);
            loaded.restore(page.bytes());
            position = page.next();
            for (int i = 0; i < 20_000 && next < KEYS; i++) use(known, next++);
        }

        assertThat(LongStream.range(0, KEYS / 4).filter(key -> !has(loaded, key)))
                .isEmpty();
    }

    @Test
    void theOldestGoFirstFromWhicheverPartitionHasThemAndNoneGoesUnannounced() {
        long mostBytes = 860_000;
        var quiet = new Fingerprints(memory);
        for (long key = 0; key < KEYS; key++) {
            use(key % 10 == 0 ? quiet : known, key);
            if (key % 500 < 499) continue;
            FingerprintBudget.enforce(List.of(known, quiet), memory.usedBytes(), mostBytes, 0);
            assertThat(memory.usedBytes()).isLessThanOrEqualTo(mostBytes);
        }

        for (long key = 0; key < KEYS; key++) {
            Fingerprints own = key % 10 == 0 ? quiet : known;
            assertThat(has(own, key) || millisOf(key) <= own.knownSinceMillis()).isTrue();
        }
        for (Fingerprints each : List.of(known, quiet))
            assertThat(each.knownSinceMillis()).isBetween(millisOf(KEYS - 40_000), millisOf(KEYS - 20_000));
        var loaded = new Fingerprints(memory);
        loaded.restore(known.page(0).bytes());
        assertThat(loaded.knownSinceMillis()).isEqualTo(known.knownSinceMillis());
    }

    @Test
    void anErasureTakesItsRowsKeysAndLeavesTheirLastDate() {
        LongStream.range(0, 1000).forEach(key -> use(known, key));

        known.forget(tag -> tag == tagOf(5), _ -> false);
        var loaded = new Fingerprints(memory);
        loaded.restore(known.page(0).bytes());

        assertThat(LongStream.range(0, 1000).filter(key -> has(loaded, key) == (key % 100 == 5)))
                .isEmpty();
        assertThat(loaded.knownSinceMillis(tagOf(5))).isBetween(millisOf(905), millisOf(1300));
        assertThat(loaded.knownSinceMillis(tagOf(6))).isZero();
    }

    @Test
    void theMarkOfAnErasedRowOutlastsAllKeysAlsoAfterALoad() {
        LongStream.range(0, 1000).forEach(key -> use(known, key));
        known.forget(tag -> tag == tagOf(5), _ -> false);
        var loaded = new Fingerprints(memory);
        loaded.restore(known.page(0).bytes());

        FingerprintBudget.enforce(List.of(known, loaded), memory.usedBytes(), 0, 0);

        for (Fingerprints each : List.of(known, loaded)) {
            assertThat(LongStream.range(0, 1000).filter(key -> has(each, key))).isEmpty();
            assertThat(LongStream.range(0, 100).filter(row -> each.isMarked(tagOf(row))))
                    .containsExactly(5L);
        }
    }

    @Test
    void aBaseHasEachKeyOrItsMarkThoughARowIsErasedBetweenItsPages() {
        LongStream.range(0, KEYS).forEach(key -> use(known, key));
        var cursor = new FingerprintCursor(known);
        var loaded = new Fingerprints(memory);

        loaded.restore(cursor.next());
        known.forget(tag -> tag == tagOf(5), _ -> false);
        while (!cursor.done()) loaded.restore(cursor.next());
        loaded.forget(tag -> tag == tagOf(5), _ -> false);

        assertThat(LongStream.range(0, KEYS)
                        .filter(key ->
                                !has(loaded, key) && !loaded.mayHaveErased(Fingerprints.of(7, key), tagOf(key % 100))))
                .isEmpty();
    }

    @Test
    void theStoredFormOfAFingerprintDoesNotChange() {
        assertThat(Fingerprints.of(1, 2)).isEqualTo(0xef30b01c2974aeebL);
    }
}
