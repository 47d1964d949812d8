package io.tidetable.core.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.RowBudget;
import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.DiskSpace;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StuckWorkersTest {
    private static final long SECOND = 1_000_000_000;
    private static final Peer NODE = new Peer("n1", 1, "n1");

    private final StuckWorkers stuck = new StuckWorkers(Tuning.DEFAULTS);

    @Test
    void onlyTimeInWhichTheWorkerCouldHaveRunCounts() {
        assertThat(after(2 * SECOND, SECOND)).isZero();
        assertThat(after(3 * SECOND, SECOND / 2)).isEqualTo(SECOND);
        assertThat(after(4 * SECOND, 0)).isEqualTo(2 * SECOND);
        assertThat(after(SECOND / 10, 0)).isZero();
    }

    private long after(long stuckNanos, long withheldNanos) {
        var vitals = new ToController.Vitals(
                0,
                0,
                new ToController.Cores(0, withheldNanos, 1),
                ToController.Waited.NONE,
                0,
                false,
                false,
                List.of(),
                RowBudget.NONE,
                0,
                new ToController.Strain(DiskSpace.UNKNOWN, 0, stuckNanos));
        stuck.age(SECOND, Map.of(NODE, vitals));
        return stuck.nanos(NODE);
    }
}
