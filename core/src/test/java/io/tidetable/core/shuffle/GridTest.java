package io.tidetable.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 7, 8, 9, 10, 11, 13, 90, 91, 300})
    void everySenderReachesEveryOwnerOnceThroughARelayInItsColumn(int size) {
        Grid grid = new Grid(IntStream.range(0, size)
                .mapToObj(i -> new Peer("n" + i, 100 + i, "n" + i))
                .toList());
        for (int sender = 0; sender < size; sender++) {
            List<Integer> reached = new ArrayList<>();
            for (int column : grid.columnsAfter(sender)) {
                assertThat(grid.column(column, sender)).contains(grid.relay(sender, column));
                IntStream.of(grid.column(column, sender)).forEach(reached::add);
            }
            assertThat(reached.stream().sorted().toList())
                    .isEqualTo(IntStream.range(0, size).boxed().toList());
            assertThat(grid.relay(sender, grid.columnOf(sender))).isEqualTo(sender);
        }
    }
}
