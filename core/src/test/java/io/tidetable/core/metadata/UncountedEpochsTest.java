package io.tidetable.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Limits;
import org.junit.jupiter.api.Test;

class UncountedEpochsTest {
    @Test
    void onlyTheNumbersBetweenTheTwoEpochsAreLeftOut() {
        UncountedEpochs uncounted =
                UncountedEpochs.NONE.with(10, 15).with(15, 20).with(30, 32);

        assertThat(uncounted.gaps()).hasSize(2);
        assertThat(uncounted.left(5, 25, 10)).isEqualTo(15);
        assertThat(uncounted.left(5, 25, 17)).isEqualTo(15);
        assertThat(uncounted.left(5, 25, 21)).isEqualTo(14);
        assertThat(uncounted.left(17, 37, 33)).isEqualTo(9);
        assertThat(uncounted.lapsed(5, 25, 37)).isFalse();
        assertThat(uncounted.lapsed(5, 25, 38)).isTrue();
    }

    @Test
    void anIdLapsesOnTimeAndForGoodThoughOldGapsAreForgotten() {
        UncountedEpochs uncounted = UncountedEpochs.NONE;
        for (long counted = 1; counted < 3000; counted++) {
            long epoch = 10 * counted;
            uncounted = uncounted.with(epoch - 10, epoch - 1);
            assertThat(uncounted.lapsed(0, Limits.DATED_KEY_EPOCHS, epoch))
                    .isEqualTo(counted > Limits.DATED_KEY_EPOCHS);
        }
        assertThat(uncounted.gaps()).hasSizeLessThan(2500);
    }
}
