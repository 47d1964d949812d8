package io.tidetable.core.controller.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.BatchKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortionsTest {
    private static final long MIB = 1 << 20;

    @Test
    void onlyAnEventThatNoEpochCanHoldIsGivenUp() {
        long[] made = new long[1000];
        Arrays.fill(made, MIB / 10);
        made[17] = 200 * MIB;
        made[500] = 4000 * MIB;
        made[501] = 300 * MIB;
        made[999] = 4000 * MIB;
        var batch = new StoredBatch(new StreamId(0, "s"), 0, made.length, BatchKind.EVENTS);
        var portions = new Portions(batch, 4 * MIB);
        List<Integer> givenUp = new ArrayList<>();

        for (int epochs = 0; batch.left() > 0; epochs++) {
            assertThat(epochs).isLessThan(made.length);
            ToExecutor.Portion portion = portions.next(batch);
            long bytes = portion.givenUp()
                    ? 0
                    : Arrays.stream(made, batch.applied(), batch.applied() + portion.events())
                            .sum();
            assertThat(portions.limitBytes()).isLessThanOrEqualTo(portion.events() == 1 ? 256 * MIB : 4 * MIB);
            if (bytes > portions.limitBytes()) {
                portions.overflowed();
                continue;
            }
            if (portion.givenUp()) givenUp.add(batch.applied());
            portions.committed(bytes);
            batch = batch.after(portion.events());
        }

        assertThat(givenUp).containsExactly(500, 501, 999);
    }
}
