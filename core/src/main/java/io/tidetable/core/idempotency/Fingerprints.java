package io.tidetable.core.idempotency;

import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.wire.frame.FingerprintPage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * R7: 64 bits of each idempotency key that callers have used in one partition, with the date of its use. They lie off the heap, and
 * stay until memory is needed for newer ones. A look-up is one probe, however many there are.
 *
 * <p>An early key, which was used long before the time that it carries, has that time as its date. It would pass for a new key until
 * then, so it stays until that date is well past.
 *
 * <p>The table is split into {@link Shard}s by extendible hashing, so no step rebuilds more than one small shard. The ledger's writer is
 * its only user. The lock is for a checkpoint that outlasts its replica's time as the owner, and is otherwise never contended.
 */
public final class Fingerprints {
    /** By how much the clock that dates a key may be ahead of batch time. */
    public static final long CLOCK_LEAD_SECONDS = 300;

    /** For how long after its date, at most, a key without a fingerprint passes for new whatever has been forgotten. */
    static final long NEW_KEY_SECONDS = 700;

    private static final int MAX_SHARD_ENTRIES = 1 << 14;
    private static final int MIN_SLOTS = 16;

    // How full a shard is when it has grown, when it has been thinned out, and when it must grow.
    private static final double GROWN_LOAD = 0.68;
    private static final double THINNED_LOAD = 0.8;
    private static final double FULL_LOAD = 0.85;

    /** A shard loses this part of its span of time at once. */
    private static final int DROP_DIVISOR = 8;

    private interface Filter {
        boolean keeps(long fingerprint, long seconds, long tag);
    }

    private final OffHeap memory;

    /** By a fingerprint's first bits. Its length is a power of two, or 0 until the first key comes. */
    private Shard[] directory = {};

    private long salt;
    private long bytes;
    private boolean closed;
    private long strays = RowTag.NONE;

    /** Keys with this date or an earlier one may have been dropped. */
    private volatile long forgottenSeconds;

    private volatile boolean hasErasureMarks;

    public Fingerprints(OffHeap memory) {
        this.memory = memory;
    }

    /** The fingerprint of a request id. It is part of the stored format, and never 0. */
    public static long of(long high, long low) {
        long mixed = mix(mix(high) + low);
        return mixed == 0 ? 1 : mixed;
    }

    /** The finaliser of SplitMix64. */
    private static long mix(long bits) {
        long z = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    /** A key that is already there keeps its date. */
    public synchronized void add(long fingerprint, long timeMillis, long tag) {
        put(fingerprint, FingerprintPage.seconds(timeMillis), tag);
    }

    public synchronized boolean contains(long fingerprint) {
        return dateOf(fingerprint) > 0;
    }

    /** Brings what {@link #contains} looks at first into the cache. The caller must make some use of the result. Only for the writer. */
    public long load(long fingerprint) {
        return directory.length == 0 ? 0 : shardOf(fingerprint).load(fingerprint);
    }

    /** A key that was made after this time is here if it was used, unless its row was erased. It is 0 if none is missing. Any thread. */
    public long knownSinceMillis() {
        return madeSince(forgottenSeconds);
    }

    /** The same for a key of a row with that tag, erased or not. */
    public synchronized long knownSinceMillis(long tag) {
        return madeSince(Math.max(forgottenSeconds, dateOf(erasureMark(tag))));
    }

    /** Whether any row here may have been erased. Any thread. */
    public boolean hasErasureMarks() {
        return hasErasureMarks;
    }

    private static long madeSince(long usedSeconds) {
        return usedSeconds == 0 ? 0 : (usedSeconds + CLOCK_LEAD_SECONDS) * 1000;
    }

    /** Whether an erasure has dropped a key with that tag which may have been an early key, although it was not stored as one. */
    boolean hasLostUndatedKey(long tag) {
        return contains(undatedMark(tag));
    }

    /** True for each fingerprint with that tag that an erasure has dropped, and for one in 65,536 others for each of those. */
    boolean mayHaveErased(long fingerprint, long tag) {
        return contains(keyMark(fingerprint, tag));
    }

    /**
     * Drops the fingerprints with those tags, and those of unknown rows. One mark stays for each tag, with the date of its newest,
     * and one for each key of a known row, by which {@link #mayHaveErased} knows its retry.
     *
     * @param undated the tags of 0.7.0, which stored an early key like any other. Each of those leaves a second mark.
     */
    public synchronized void forget(LongPredicate tags, LongPredicate undated) {
        Map<Long, Long> marks = new TreeMap<>();
        Filter kept = (_, _, tag) -> !tags.test(tag) && !RowTag.isUnknown(tag);
        for (Shard shard : shards()) {
            boolean[] dropsAny = {false};
            shard.forEach((fingerprint, seconds, tag) -> {
                if (kept.keeps(fingerprint, seconds, tag)) return;
                dropsAny[0] = true;
                if (RowTag.isUnknown(tag)) forgottenSeconds = Math.max(forgottenSeconds, seconds);
                else {
                    marks.merge(erasureMark(tag), seconds, Math::max);
                    marks.merge(keyMark(fingerprint, tag), seconds, Math::max);
                }
                if (undated.test(tag)) marks.merge(undatedMark(tag), seconds, Math::max);
            });
            if (dropsAny[0]) rebuild(shard, kept, THINNED_LOAD);
        }
        strays = RowTag.NONE;
        marks.forEach((mark, seconds) -> put(mark, seconds, RowTag.NONE));
    }

    /** Rows share a mark, so it says too little to confirm a guess. Another row's mark only shortens how far back a row's keys count as known. */
    private static long erasureMark(long tag) {
        return of(-1, -RowTag.blurred(tag));
    }

    /** It adds sixteen bits of the fingerprint to the row's mark. Whoever tries many keys finds a match for any row with that mark. */
    private static long keyMark(long fingerprint, long tag) {
        return of(-3, (long) RowTag.blurred(tag) << Character.SIZE | (char) fingerprint);
    }

    private static long undatedMark(long tag) {
        return of(-2, -RowTag.blurred(tag));
    }

    /** As {@link IdempotencyTable#strays}, of the fingerprints that have come since the last erasure. */
    synchronized long strays() {
        return strays;
    }

    public synchronized long bytes() {
        return bytes;
    }

    /** About how much memory its early keys take, in shards where none may go at that batch time. */
    synchronized long earlyBytes(long nowMillis) {
        return shards().stream()
                .filter(shard -> shard.earlyCount > 0 && shard.oldestEarlySeconds > passedSeconds(nowMillis))
                .mapToLong(shard -> (long) shard.slots * Shard.SLOT_BYTES * shard.earlyCount / shard.count)
                .sum();
    }

    private static long passedSeconds(long nowMillis) {
        return nowMillis / 1000 - NEW_KEY_SECONDS;
    }

    /** The date of the oldest key that may go at that batch time, in seconds; the largest long if there is none. */
    synchronized long oldestSeconds(long nowMillis) {
        long oldest = Long.MAX_VALUE;
        for (Shard shard : directory) oldest = Math.min(oldest, shard.oldestDroppable(passedSeconds(nowMillis)));
        return oldest;
    }

    /** Drops the oldest such keys of one shard, and returns how many bytes that had to read. */
    synchronized long dropOldest(long nowMillis) {
        long oldest = oldestSeconds(nowMillis);
        if (oldest == Long.MAX_VALUE) return 0;
        long passed = passedSeconds(nowMillis);
        Shard shard = Stream.of(directory)
                .min(Comparator.comparingLong(each -> each.oldestDroppable(passed)))
                .orElseThrow();
        long through = oldest + Math.max(0, shard.newestSeconds - oldest) / DROP_DIVISOR;
        long earlyThrough = shard.oldestEarlySeconds > passed ? 0 : oldest + (passed - oldest) / DROP_DIVISOR;
        forgottenSeconds = Math.max(forgottenSeconds, Math.max(through, earlyThrough));
        rebuild(shard, (_, seconds, tag) -> seconds > (RowTag.isEarly(tag) ? earlyThrough : through), THINNED_LOAD);
        return (long) shard.slots * Shard.SLOT_BYTES;
    }

    /** @param position 0, or the {@link FingerprintPage#next} of the page before, whatever has been added or dropped since */
    public synchronized FingerprintPage page(long position) {
        if (closed) throw new IllegalStateException("these fingerprints have been freed");
        if (directory.length == 0)
            return new FingerprintPage(FingerprintPage.blank(forgottenSeconds, 0), FingerprintPage.END);
        Shard shard = shardOf(position << Integer.SIZE);
        byte[] page = FingerprintPage.blank(forgottenSeconds, shard.count);
        ByteBuffer out = FingerprintPage.keysOf(page);
        shard.forEach((fingerprint, seconds, tag) -> FingerprintPage.put(out, fingerprint, seconds, tag));
        return new FingerprintPage(page, (shard.prefix >>> Integer.SIZE) + (FingerprintPage.END >>> shard.depth));
    }

    /** Adds the bytes of a {@link FingerprintPage}. */
    public synchronized void restore(byte[] page) {
        forgottenSeconds = Math.max(forgottenSeconds, FingerprintPage.forgottenSeconds(page));
        FingerprintPage.forEach(page, this::put);
    }

    public synchronized void close() {
        shards().forEach(Shard::free);
        directory = new Shard[0];
        bytes = 0;
        closed = true;
    }

    private List<Shard> shards() {
        return Stream.of(directory).distinct().toList();
    }

    private int placeOf(long fingerprint) {
        return (int) Math.unsignedMultiplyHigh(fingerprint, directory.length);
    }

    private Shard shardOf(long fingerprint) {
        return directory[placeOf(fingerprint)];
    }

    /** 0 if it is not here. */
    private long dateOf(long fingerprint) {
        if (directory.length == 0) return 0;
        Shard shard = shardOf(fingerprint);
        int slot = shard.slotOf(fingerprint);
        return shard.fingerprint(slot) == 0 ? 0 : shard.seconds(slot);
    }

    private void put(long fingerprint, long seconds, long tag) {
        if (closed) return;
        if (directory.length == 0) directory = new Shard[] {newShard(0, 0, MIN_SLOTS)};
        Shard shard = shardOf(fingerprint);
        int slot = shard.slotOf(fingerprint);
        boolean isMark = tag == RowTag.NONE;
        if (isMark) hasErasureMarks = true;
        strays = RowTag.widen(strays, tag);
        if (shard.fingerprint(slot) == 0) {
            shard.put(slot, fingerprint, seconds, tag);
            if (shard.count >= FULL_LOAD * shard.slots) grow(shard);
        } else if (isMark || RowTag.isEarly(tag))
            shard.put(slot, fingerprint, Math.max(seconds, shard.seconds(slot)), tag);
        else if (!RowTag.isUnknown(tag)) shard.put(slot, fingerprint, shard.seconds(slot), tag);
    }

    private void grow(Shard full) {
        if (full.count < MAX_SHARD_ENTRIES || full.depth == Short.SIZE) {
            rebuild(full, (_, _, _) -> true, GROWN_LOAD);
            return;
        }
        if (1 << full.depth == directory.length) {
            Shard[] halves = directory;
            directory = new Shard[2 * halves.length];
            Arrays.setAll(directory, place -> halves[place / 2]);
        }
        long bit = Long.MIN_VALUE >>> full.depth;
        copy(full, full.depth + 1, full.prefix, (fingerprint, _, _) -> (fingerprint & bit) == 0, GROWN_LOAD);
        copy(full, full.depth + 1, full.prefix | bit, (fingerprint, _, _) -> (fingerprint & bit) != 0, GROWN_LOAD);
        free(full);
    }

    private void rebuild(Shard old, Filter filter, double load) {
        copy(old, old.depth, old.prefix, filter, load);
        free(old);
    }

    /** Makes the shard of a prefix from those entries of another that pass the filter. */
    private void copy(Shard from, int depth, long prefix, Filter filter, double load) {
        int[] kept = {0};
        from.forEach((fingerprint, seconds, tag) -> kept[0] += filter.keeps(fingerprint, seconds, tag) ? 1 : 0);
        Shard shard = newShard(depth, prefix, Math.max(MIN_SLOTS, (int) Math.ceil(kept[0] / load)));
        from.forEach((fingerprint, seconds, tag) -> {
            if (filter.keeps(fingerprint, seconds, tag))
                shard.put(shard.slotOf(fingerprint), fingerprint, seconds, tag);
        });
        int first = placeOf(prefix);
        Arrays.fill(directory, first, first + (directory.length >>> depth), shard);
    }

    private Shard newShard(int depth, long prefix, int slots) {
        bytes += (long) slots * Shard.SLOT_BYTES;
        salt = mix(salt + memory.usedBytes() + 1);
        return new Shard(memory, depth, prefix, slots, salt | 1);
    }

    private void free(Shard shard) {
        bytes -= (long) shard.slots * Shard.SLOT_BYTES;
        shard.free();
    }
}
