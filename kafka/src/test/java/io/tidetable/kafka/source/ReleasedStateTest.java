package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.batch.StreamState;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ReleasedStateTest {
    /** What release 0.7.0 stored for a partition at offset 5000. */
    private static final String STORED = "ff06026964ffffffff000000000000138800007fffffffffffffff000000000000000000"
            + "ffffffffffffffff000000000000000000000000000000000000000000000000";

    /** {@link FieldWatchTest} shows how such a partition is read on. */
    @Test
    void aStateThatAnEarlierReleaseStoredKeepsItsPositionAndHasNoHistoryOfFields() {
        PartitionState state = PartitionState.of(new StreamState(HexFormat.of().parseHex(STORED)));

        assertThat(state.next()).isEqualTo(Position.of(5000));
        assertThat(state.fields()).isEqualTo(FieldHistory.NONE);
    }
}
