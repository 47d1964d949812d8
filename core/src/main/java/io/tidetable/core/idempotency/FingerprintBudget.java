package io.tidetable.core.idempotency;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Keeps a node's fingerprints within their memory. The oldest go first, whichever partition has them, so a busy one gets more room. */
public final class FingerprintBudget {
    /** The rest is for the keys that come between two calls. */
    private static final double FILLED_SHARE = 0.94;

    /** A few milliseconds' work, which makes room for tens of thousands of keys. */
    private static final long MAX_BYTES_READ = 8 << 20;

    private record Candidate(Fingerprints partition, long oldestSeconds) {}

    private FingerprintBudget() {}

    public static boolean isExceeded(long usedBytes, long mostBytes) {
        return usedBytes > FILLED_SHARE * mostBytes;
    }

    /** Early keys cannot be dropped, so they get half of the memory at most. */
    public static boolean takesEarlyKeys(Stream<Fingerprints> all, long usedBytes, long mostBytes, long nowMillis) {
        return usedBytes <= mostBytes / 2
                || all.mapToLong(each -> each.earlyBytes(nowMillis)).sum() <= mostBytes / 2;
    }

    /**
     * @param idle the partitions that no worker is writing to
     * @param usedBytes what they and the others take
     */
    public static void enforce(List<Fingerprints> idle, long usedBytes, long mostBytes, long nowMillis) {
        var byAge = new PriorityQueue<>(Comparator.comparingLong(Candidate::oldestSeconds));
        idle.forEach(partition -> byAge.add(new Candidate(partition, partition.oldestSeconds(nowMillis))));
        long used = usedBytes;
        for (long read = 0; isExceeded(used, mostBytes) && read < MAX_BYTES_READ && !byAge.isEmpty(); ) {
            Fingerprints oldest = byAge.remove().partition;
            if (oldest.oldestSeconds(nowMillis) == Long.MAX_VALUE) return;
            used -= oldest.bytes();
            read += oldest.dropOldest(nowMillis);
            used += oldest.bytes();
            byAge.add(new Candidate(oldest, oldest.oldestSeconds(nowMillis)));
        }
    }
}
