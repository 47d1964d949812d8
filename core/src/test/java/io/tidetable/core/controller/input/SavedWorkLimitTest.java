package io.tidetable.core.controller.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.ShuffleBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedWorkLimitTest {
    private static final long MIB = 1 << 20;

    /** Each partition has a queue of updates, given as the bytes that they make. An epoch takes the first ones of each. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 64})
    void onlyTheUpdatesThatNoEpochCanHoldAreGivenUp(int partitions) {
        var random = new SplittableRandom(partitions);
        List<Deque<Long>> queues = IntStream.range(0, partitions)
                .<Deque<Long>>mapToObj(_ -> new ArrayDeque<>())
                .toList();
        for (long made : new long[] {1, 200, 4000, 1, 200, 300, 1, 1, 4000, 200})
            queues.get(random.nextInt(partitions)).add(made * MIB);
        var limit = new SavedWorkLimit(1000, 4 * MIB, () -> partitions);
        List<Long> givenUp = new ArrayList<>();

        for (int epochs = 0; queues.stream().anyMatch(queue -> !queue.isEmpty()); epochs++) {
            assertThat(epochs).isLessThan(200);
            assertThat(limit.limitBytes()).isLessThanOrEqualTo(ShuffleBudget.HIGHEST_BYTES);
            long amount = limit.budget().amount();
            List<Deque<Long>> taking = IntStream.range(0, partitions)
                    .filter(limit.scope()::includes)
                    .mapToObj(queues::get)
                    .toList();
            List<Long> taken = taking.stream()
                    .flatMap(queue -> queue.stream().limit(amount))
                    .toList();
            long bytes = taken.stream().mapToLong(Long::longValue).sum();
            if (limit.scope().givenUp()) givenUp.addAll(taken);
            else if (bytes > limit.limitBytes()) {
                limit.overflowed();
                continue;
            }
            for (Deque<Long> queue : taking) for (long i = 0; i < amount; i++) queue.poll();
            limit.committed((double) bytes / (4 * MIB));
        }

        assertThat(givenUp).containsExactlyInAnyOrder(300 * MIB, 4000 * MIB, 4000 * MIB);
    }
}
