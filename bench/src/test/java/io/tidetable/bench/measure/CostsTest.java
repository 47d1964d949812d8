package io.tidetable.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostsTest {
    @Test
    void countsEachNodeAndEachMachineOnce() {
        var onA = new Costs.Span(usage("a", 1), usage("a", 3));
        var onB = new Costs.Span(usage("b", 5), usage("b", 7));

        Costs costs = Costs.of(List.of(onA, onA, onB), 2);

        assertThat(costs)
                .isEqualTo(new Costs(4.5, 4, List.of(new Costs.Threads("worker", 3, 1.5, 30)), 200, 2, 30, 60, 210));
    }

    private static Usage usage(String machine, long n) {
        var threads =
                List.of(new Usage.Threads("worker", 1000 * n, 500 * n, 10 * n), new Usage.Threads("idle", 1, 1, 1));
        return new Usage(threads, 10 * n, 20 * n, 30 * n, machine, 100 * n, n, 2000 * n);
    }
}
