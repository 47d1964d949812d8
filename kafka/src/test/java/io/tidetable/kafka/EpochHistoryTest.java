package io.tidetable.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What was read has epoch 2 up to offset 50, and epoch 3 from there to 150. Another reader then takes over. */
class EpochHistoryTest {
    private final EpochHistory history = new EpochHistory();

    @BeforeEach
    void read() {
        var first = new EpochHistory();
        first.startFrom(new Position(3, 0), 0);
        for (int offset = 0; offset < 150; offset++) first.onRecord(offset < 50 ? 2 : 3, offset);
        history.startFrom(new Position(3, 150), first.streamOffset());
    }

    @Test
    void aLostTailIsLocatedInEitherEpoch() {
        assertThat(history.partsAt(new Position(3, 100))).isTrue();
        assertThat(history.partsAt(new Position(2, 50))).isTrue();
        assertThat(history.partsAt(new Position(2, 20))).isTrue();
    }

    @Test
    void theEndOfAnEarlierLeaderThatComesBackIsNotWhereTheLogsPart() {
        assertThat(history.partsAt(new Position(2, 100))).isFalse();
        assertThat(history.partsAt(new Position(1, 30))).isFalse();
    }
}
