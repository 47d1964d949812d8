package io.tidetable.engine.watermark;

import io.tidetable.engine.watermark.WatermarkStreams.Entry;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The Kafka partitions that are new or were forgotten, and whose only times are {@linkplain PartitionJumps jumps in doubt}. Each holds
 * the watermark where the other streams would have taken it, had the partition stayed silent for one more tick. If it held the watermark
 * still instead, sparse partitions that take turns would never let it move.
 *
 * <p>Only {@link TimeReport#GROUP_SIZE} makes its entries, so older lineage replays as it ran.
 */
final class JoiningPartitions {
    /** What its entries have in place of a silence. */
    private static final long HOLD = Long.MIN_VALUE + (1L << 31);

    /** The hold of a partition until its first tick without a backlog. */
    private static final long NOT_YET = Long.MAX_VALUE;

    private final Map<Long, Long> holds = new LinkedHashMap<>();

    static boolean owns(long silentMillis) {
        return silentMillis == HOLD;
    }

    void read(Entry entry) {
        holds.put(entry.id(), entry.newest());
    }

    /** The next tick finds out whether that partition is joining. */
    void onRun(long stream) {
        holds.putIfAbsent(stream, NOT_YET);
    }

    /**
     * At each tick: the time of the slowest stream.
     *
     * @param backlogs the watermark has not gone on without these, so they keep it where it is
     * @param newest of all times that count so far
     */
    long slowest(Collection<Entry> heard, PartitionJumps jumps, Set<Long> backlogs, long newest) {
        holds.keySet()
                .retainAll(heard.stream()
                        .filter(stream ->
                                stream.newest() == 0 && jumps.streamsInDoubt().contains(stream.id()))
                        .map(Entry::id)
                        .collect(Collectors.toSet()));
        Set<Long> joined = new HashSet<>();
        holds.forEach((stream, hold) -> {
            if (hold != NOT_YET || !backlogs.contains(stream)) joined.add(stream);
        });
        long others = heard.stream()
                .filter(stream -> !joined.contains(stream.id()))
                .mapToLong(Entry::newest)
                .min()
                .orElse(newest);
        for (long stream : joined) {
            long jumpTime = jumps.firstOf(stream).orElseThrow().time();
            holds.computeIfPresent(stream, (_, hold) -> Math.min(hold == NOT_YET ? others : hold, jumpTime));
        }
        return holds.values().stream().reduce(others, Math::min);
    }

    List<Entry> entries() {
        return holds.entrySet().stream()
                .map(hold -> new Entry(hold.getKey(), hold.getValue(), HOLD))
                .toList();
    }
}
