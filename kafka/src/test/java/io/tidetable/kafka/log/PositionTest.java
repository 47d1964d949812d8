package io.tidetable.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class PositionTest {
    @Test
    void anOffsetThatAnEarlierReleaseStoredHasNoLeaderEpoch() {
        assertThat(Position.of(120).forSeek().offset()).isEqualTo(120);
        assertThat(Position.of(120).forSeek().leaderEpoch()).isEmpty();
    }

    @Test
    void theStreamMovesForwardWhereKafkasOffsetGoesBack() {
        var read = new Position(4, 20);
        Position back = read.divergeAt(10);
        assertThat(back.streamOffset()).isGreaterThan(read.streamOffset());
        assertThat(back.advance(11, Optional.of(5)).streamOffset()).isGreaterThan(back.streamOffset());
        assertThat(read.advance(21, Optional.of(2))).isEqualTo(new Position(4, 21));
    }

    @Test
    void theLargestPositionFitsAndALargerOneIsRefused() {
        var largest = new Position(899_999, 9_999_999_999_999L);
        assertThat(Position.of(largest.streamOffset())).isEqualTo(largest);
        assertThatIllegalArgumentException().isThrownBy(() -> largest.divergeAt(0));
        assertThatIllegalArgumentException().isThrownBy(() -> new Position(0, largest.offset() + 1));
    }
}
