package io.tidetable.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What was read has epoch 2 up to offset 50, and epoch 3 from there to 150.  */
class EpochHistoryTest {
    private EpochHistory history = new EpochHistory(3, Position.of(0));

    @BeforeEach
    void read() {
        for (int offset = 0; offset < 150; offset++) history = history.with(offset < 50 ? 2 : 3, offset);
    }

    @Test
    void aLostTailIsLocatedInEitherEpoch() {
        assertThat(history.partingAt(new Position(3, 100))).isPresent();
        assertThat(history.partingAt(new Position(2, 50))).isPresent();
        assertThat(history.partingAt(new Position(2, 20))).isPresent();
    }

    @Test
    void theEndOfAnEarlierLeaderThatComesBackIsNotWhereTheLogsPart() {
        assertThat(history.partingAt(new Position(2, 100))).isEmpty();
        assertThat(history.partingAt(new Position(1, 30))).isEmpty();
    }
}
