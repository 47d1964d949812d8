package io.tidetable.core.wal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitGroupPaceTest {
    private static final long LINGER = 6_000_000;

    private final CommitGroupPace pace = new CommitGroupPace(LINGER, 0);
    private long now;

    @Test
    void aLoneCallerNeverWaitsHoweverFastItIs() {
        for (int i = 0; i < 1_000; i++)
            assertThat(take(1, false, 90, LINGER / 50)).isZero();
    }

    @Test
    void aFewCallersOfASmallClusterGetHalfCommitGroups() {
        for (int i = 0; i < 1_000; i++)
            assertThat(take(4, false, 5, LINGER / 2)).isEqualTo(LINGER / 2);
    }

    @Test
    void aBusyStreamGetsWholeCommitGroupsUntilSoonAfterItEnds() {
        for (int i = 0; i < 5; i++) take(60, false, 5, LINGER);
        assertThat(take(0, false, 5, LINGER)).isEqualTo(LINGER);
        for (int i = 0; i < 10; i++) take(0, false, 5, LINGER);
        assertThat(take(1, false, 5, LINGER)).isZero();
    }

    @Test
    void anOwnerInAFleetWaitsOnlyIfItsUpdatesWouldHaveCompany() {
        for (int i = 0; i < 1_000; i++) assertThat(take(1, true, 90, LINGER)).isZero();
        for (int i = 0; i < 100; i++) take(1, true, 90, LINGER / 3);
        assertThat(take(1, true, 90, LINGER / 3)).isEqualTo(LINGER);
    }

    private long take(int count, boolean overlap, int nodes, long afterNanos) {
        now += afterNanos;
        return pace.next(count, overlap, nodes, now);
    }
}
