package io.tidetable.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;

class PollBudgetTest {
    private final PollBudget budget = new PollBudget();

    @Test
    void aPollEndsOnceItHasInflatedEnoughButAlwaysTakesItsFirstRecord() {
        var large = ByteBuffer.allocate(2 * PollBudget.BYTES);
        for (int poll = 0; poll < 2; poll++) {
            budget.renew();
            assertThat(inflate(large)).as("key").isSameAs(large);
            assertThat(inflate(large)).as("value").isSameAs(large);
            assertThatThrownBy(() -> inflate(ByteBuffer.allocate(1))).isInstanceOf(SerializationException.class);
        }
    }

    private ByteBuffer inflate(ByteBuffer data) {
        return budget.deserialize("clicks", new RecordHeaders(), data);
    }
}
