package io.tidetable.core.controller.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.metadata.decision.StreamTime;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.StreamState;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputBudgetTest {
    private static final long USUAL = 1 << 20;

    private final InputBudget input = new InputBudget(new ClusterState(), USUAL);
    private final List<ToController.Range> admitted = List.of(range("a"), range("b"));

    @Test
    void overflowsThatUpdatesCauseLeaveTheQuotaAsItWas() {
        for (int burst = 0; burst < 10; burst++) {
            input.overflowed(admitted);
            input.wasNotAtFault();
            assertThat(input.budget().bytes()).isEqualTo(USUAL);
            input.committed(0.6);
        }
    }

    /** Otherwise input that is too large as well would never get in. */
    @Test
    void aSecondOverflowInARowShrinksItAllTheSame() {
        for (int overflow = 0; overflow < 2; overflow++) {
            input.overflowed(admitted);
            input.wasNotAtFault();
        }

        assertThat(input.budget().bytes()).isLessThan(USUAL);
    }

    private static ToController.Range range(String stream) {
        return new ToController.Range(
                new StreamId(0, stream),
                new Span(0, 1, 0),
                List.of(),
                List.of(),
                0,
                1,
                1,
                0,
                1,
                false,
                BatchKind.EVENTS,
                StreamState.NONE,
                StreamTime.NONE,
                "",
                List.of());
    }
}
