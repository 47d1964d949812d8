package io.tidetable.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.RowKey;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HotRowsTest {
    private static final RowKey HOT = RowKey.of("t", "hot");
    private static final long GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private final HotRows rows = new HotRows();
    private long now;

    @Test
    void aRowWithAThirtiethOfTheReadsIsHotAmongNinetyNodesUntilItCools() {
        assertThat(hotShare(90, 30)).isGreaterThan(0.9);

        now += TimeUnit.SECONDS.toNanos(2);
        assertThat(rows.count(HOT.hashCode(), 90, now)).isFalse();
    }

    @Test
    void theSameRowIsNotHotAmongFiveNodes() {
        assertThat(hotShare(5, 30)).isZero();
    }

    @Test
    void aRowThatIsReadSeldomIsNotHotThoughNoOtherIsRead() {
        for (int i = 0; i < 100; i++)
            assertThat(rows.count(HOT.hashCode(), 90, TimeUnit.MILLISECONDS.toNanos(100L * i)))
                    .isFalse();
    }

    /** The share of its reads in which the row was called hot. No other row may be. */
    private double hotShare(int nodes, int oneIn) {
        int rounds = 1000;
        int called = 0;
        for (int i = 0; i < rounds * oneIn; i++) {
            now += GAP_NANOS;
            if (i % oneIn != 0)
                assertThat(rows.count(RowKey.of("t", "k" + i).hashCode(), nodes, now))
                        .isFalse();
            else if (rows.count(HOT.hashCode(), nodes, now)) called++;
        }
        return (double) called / rounds;
    }
}
