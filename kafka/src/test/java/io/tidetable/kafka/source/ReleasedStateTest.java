package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.upgrade.FieldHistory;
import io.tidetable.wire.batch.StreamState;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedStateTest {
    /** What release 0.7.0 stored for a partition at offset 5000. */
    private static final String STORED = "ff06026964ffffffff000000000000138800007fffffffffffffff000000000000000000"
            + "ffffffffffffffff000000000000000000000000000000000000000000000000";

    /** What release 0.8.0 stored after records with the names id, price, trace; id, trace, reason; id, price; and id, amount. */
    private static final String WITH_HISTORY = "ff07026964ffffffff000000000000000400007fffffffffffffff00000000000000"
            + "0000ffffffffffffffff0000000000000000000000000000000000000000000000000000000203000cbea6000bed840005eb"
            + "3200000001010000000100000000000000030000000000000004000000000000000100000000000000010000000000000003";

    @Test
    void aHistoryExcusesOnlyTheNamesThatAFieldHadOutlasted() {
        FieldHistory history = PartitionState.of(new StreamState(HexFormat.of().parseHex(WITH_HISTORY)))
                .fields();

        assertThat(List.of("trace", "reason")).allMatch(name -> history.excuses(1, name) && !history.excuses(0, name));
        assertThat(List.of("amount", "other")).noneMatch(name -> history.excuses(1, name));
    }

    @Test
    void aStateThatAnEarlierReleaseStoredKeepsItsPositionAndHasNoHistoryOfFields() {
        PartitionState state = PartitionState.of(new StreamState(HexFormat.of().parseHex(STORED)));

        assertThat(state.next()).isEqualTo(Position.of(5000));
        assertThat(state.fields()).isEqualTo(FieldHistory.NONE);
    }
}
