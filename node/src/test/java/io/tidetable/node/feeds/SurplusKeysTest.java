package io.tidetable.node.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurplusKeysTest {
    /** Enough for some keys to share a rank. */
    private static final int KEYS = 200_000;

    @Test
    void itFindsJustTheKeysThatTheOriginalLacksWhateverThePartitions() {
        IntPredicate inCopy = key -> key % 7 != 0;
        IntPredicate inOriginal = key -> key % 3 != 0;
        for (int partitions : List.of(1, 5)) {
            List<Integer> surplus = new ArrayList<>();
            SurplusKeys.forEach(
                    table(partitions, inCopy),
                    table(2, inOriginal),
                    key -> surplus.add(Integer.parseInt(new String(key, StandardCharsets.UTF_8))));
            assertThat(surplus.stream().sorted().toList())
                    .isEqualTo(IntStream.range(0, KEYS)
                            .filter(inCopy.and(inOriginal.negate()))
                            .boxed()
                            .toList());
        }
    }

    private static SurplusKeys.Table table(int partitions, IntPredicate has) {
        return new SurplusKeys.Table(
                partitions,
                partition -> IntStream.range(0, KEYS)
                        .filter(has)
                        .mapToObj(key -> Integer.toString(key).getBytes(StandardCharsets.UTF_8))
                        .filter(key -> Partitioning.of(1, key, partitions) == partition)
                        .sorted(Comparator.comparingLong(Partitioning::rank))
                        .iterator());
    }
}
