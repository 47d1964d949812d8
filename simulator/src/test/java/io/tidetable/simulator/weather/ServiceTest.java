package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceTest {
    @Test
    void theSlowestRecoveryCounts() {
        long[] misses = {11 * SECOND, 20 * SECOND, 23 * SECOND};

        assertThat(Service.recoveryNanos(List.of(10 * SECOND, 20 * SECOND), 30 * SECOND, misses))
                .hasValue(3 * SECOND);
    }

    @Test
    void aLateRelapseIsNoRecovery() {
        long[] misses = {SECOND, 48 * SECOND};

        assertThat(Service.recoveryNanos(List.of(0L), 60 * SECOND, misses)).isEmpty();
    }

    @Test
    void aFewBadCallsInASecondMissNoLevel() {
        var samples = new Samples();
        for (int call = 0; call < 400; call++) samples.add(5 * MILLI * call, call < 4 || call >= 395);

        assertThat(samples.missesOfLevel(bad -> bad > 0).boxed()).hasSize(5).allMatch(at -> at >= SECOND);
        assertThat(samples.badPercent()).isEqualTo(2.25);
    }
}
