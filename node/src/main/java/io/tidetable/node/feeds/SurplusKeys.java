package io.tidetable.node.feeds;

import io.tidetable.wire.Partitioning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Finds the keys that a copy has and its table lacks. It merges scans of the two, so neither has to fit in memory. */
final class SurplusKeys {
    /** @param keys gives those of one partition, in the order of {@link Partitioning#rank} */
    record Table(int partitions, IntFunction<Iterator<byte[]>> keys) {}

    /** One partition of the original. It must be asked in the order of the keys' ranks. */
    private static final class Scan {
        private final Iterator<byte[]> keys;
        /** The keys of the rank that was last asked for, and the first key after those. */
        private final List<byte[]> near = new ArrayList<>();

        Scan(Iterator<byte[]> keys) {
            this.keys = keys;
        }

        boolean has(byte[] key) {
            long rank = Partitioning.rank(key);
            near.removeIf(passed -> Partitioning.rank(passed) < rank);
            while ((near.isEmpty() || Partitioning.rank(near.getLast()) == rank) && keys.hasNext()) {
                byte[] next = keys.next();
                if (Partitioning.rank(next) >= rank) near.add(next);
            }
            return near.stream().anyMatch(each -> Arrays.equals(each, key));
        }
    }

    private SurplusKeys() {}

    static void forEach(Table copy, Table original, Consumer<byte[]> surplus) {
        for (int partition = 0; partition < copy.partitions; partition++) {
            Map<Integer, Scan> scans = new HashMap<>();
            copy.keys.apply(partition).forEachRemaining(key -> {
                int home = Partitioning.ofHash(Partitioning.hash(key, 0, key.length), original.partitions);
                if (!scans.computeIfAbsent(home, _ -> new Scan(original.keys.apply(home)))
                        .has(key)) surplus.accept(key);
            });
        }
    }
}
