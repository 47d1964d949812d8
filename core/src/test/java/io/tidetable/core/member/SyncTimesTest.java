package io.tidetable.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncTimesTest {
    private static final long MILLI = 1_000_000;

    private final SyncTimes times = new SyncTimes(0);
    private long now;

    /** Of that many syncs, one in {@code every} takes 8 ms, and the others 1 ms. */
    private void sync(int count, int every) {
        for (int i = 1; i <= count; i++) {
            now += 8 * MILLI;
            times.synced(now - (i % every == 0 ? 8 : 1) * MILLI, now);
        }
    }

    @Test
    void aRareSlowSyncSaysNothing() {
        sync(1000, 50);
        assertThat(times.areSlow(now)).isFalse();
    }

    @Test
    void theDiskIsSlowWhileManySyncsAreAndASecondLonger() {
        sync(40, 5);
        assertThat(times.areSlow(now + 900 * MILLI)).isTrue();
        assertThat(times.areSlow(now + 1100 * MILLI)).isFalse();
    }

    @Test
    void aDiskThatIsAlwaysSlowBecomesTheUsual() {
        sync(100, 1);
        assertThat(times.areSlow(now)).isTrue();
        sync(2000, 1);
        assertThat(times.areSlow(now)).isFalse();
    }
}
