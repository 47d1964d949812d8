package io.tidetable.core.idempotency;

import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.wire.frame.FingerprintPage;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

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

    private final Directory<FingerprintShard> directory = new Directory<>();

    private boolean closed;
    private int erasures;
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
    long load(long fingerprint) {
        return directory.isEmpty() ? 0 : directory.shardOf(fingerprint).load(fingerprint);
    }

    /** A key that was made after this time is here if it was used, unless its row was erased. It is 0 if none is missing. Any thread. */
    public long knownSinceMillis() {
        return madeSince(forgottenSeconds);
    }

    /** The same for a key of a row with that tag, erased or not. */
    public synchronized long knownSinceMillis(long tag) {
        return madeSince(Math.max(forgottenSeconds, dateOf(ErasureMarks.ofRow(tag))));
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
        return contains(ErasureMarks.ofUndatedKeys(tag));
    }

    /** True for each fingerprint with that tag that an erasure has dropped, and for one in 65,536 others for each of those. */
    boolean mayHaveErased(long fingerprint, long tag) {
        return contains(ErasureMarks.ofKey(fingerprint, tag));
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
        for (FingerprintShard shard : directory.shards()) {
            boolean[] dropsAny = {false};
            shard.forEach((fingerprint, seconds, tag) -> {
                if (kept.keeps(fingerprint, seconds, tag)) return;
                dropsAny[0] = true;
                if (RowTag.isUnknown(tag)) forgottenSeconds = Math.max(forgottenSeconds, seconds);
                else {
                    marks.merge(ErasureMarks.ofRow(tag), seconds, Math::max);
                    marks.merge(ErasureMarks.ofKey(fingerprint, tag), seconds, Math::max);
                }
                if (undated.test(tag)) marks.merge(ErasureMarks.ofUndatedKeys(tag), seconds, Math::max);
            });
            if (dropsAny[0]) rebuild(shard, kept, THINNED_LOAD);
        }
        strays = RowTag.NONE;
        erasures++;
        marks.forEach((mark, seconds) -> put(mark, seconds, RowTag.NONE));
    }

    /** How often {@link #forget} has been called. */
    synchronized int erasures() {
        return erasures;
    }

    /** Call after {@link #forget}, which has found nothing of a row whose keys had all been forgotten. */
    synchronized void markIfAnyIsForgotten(List<Long> tags) {
        if (forgottenSeconds > 0) for (long tag : tags) put(ErasureMarks.ofRow(tag), forgottenSeconds, RowTag.NONE);
    }

    /** True for each erased row that has ever had a key, and for one in 65,536 other rows for each of those. */
    boolean isMarked(long tag) {
        return contains(ErasureMarks.ofRow(tag));
    }

    /** As {@link IdempotencyTable#strays}, of the fingerprints that have come since the last erasure. */
    synchronized long strays() {
        return strays;
    }

    public synchronized long bytes() {
        return directory.bytes();
    }

    /** About how much memory its early keys take, in shards where none may go at that batch time. */
    synchronized long earlyBytes(long nowMillis) {
        return directory.shards().stream()
                .filter(shard -> shard.earlyCount > 0 && shard.oldestEarlySeconds > passedSeconds(nowMillis))
                .mapToLong(shard -> shard.bytes.byteSize() * shard.earlyCount / shard.count)
                .sum();
    }

    private static long passedSeconds(long nowMillis) {
        return nowMillis / 1000 - NEW_KEY_SECONDS;
    }

    /** The date of the oldest key that may go at that batch time, in seconds; the largest long if there is none. */
    synchronized long oldestSeconds(long nowMillis) {
        long oldest = Long.MAX_VALUE;
        for (FingerprintShard shard : directory.shards())
            oldest = Math.min(oldest, shard.oldestDroppable(passedSeconds(nowMillis)));
        return oldest;
    }

    /** Drops the oldest such keys of one shard, and returns how many bytes that had to read. */
    synchronized long dropOldest(long nowMillis) {
        long oldest = oldestSeconds(nowMillis);
        if (oldest == Long.MAX_VALUE) return 0;
        long passed = passedSeconds(nowMillis);
        FingerprintShard shard = directory.shards().stream()
                .min(Comparator.comparingLong(each -> each.oldestDroppable(passed)))
                .orElseThrow();
        long through = oldest + Math.max(0, shard.newestSeconds - oldest) / DROP_DIVISOR;
        long earlyThrough = shard.oldestEarlySeconds > passed ? 0 : oldest + (passed - oldest) / DROP_DIVISOR;
        forgottenSeconds = Math.max(forgottenSeconds, Math.max(through, earlyThrough));
        rebuild(
                shard,
                (fingerprint, seconds, tag) -> seconds > (RowTag.isEarly(tag) ? earlyThrough : through)
                        || FingerprintShard.staysForGood(fingerprint, tag),
                THINNED_LOAD);
        return shard.bytes.byteSize();
    }

    /** @param position 0, or the {@link FingerprintPage#next} of the page before, whatever has been added or dropped since */
    public synchronized FingerprintPage page(long position) {
        if (closed) throw new IllegalStateException("these fingerprints have been freed");
        if (directory.isEmpty())
            return new FingerprintPage(FingerprintPage.blank(forgottenSeconds, 0), FingerprintPage.END);
        FingerprintShard shard = directory.shardOf(position << Integer.SIZE);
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
        directory.clear();
        closed = true;
    }

    /** 0 if it is not here. */
    private long dateOf(long fingerprint) {
        if (directory.isEmpty()) return 0;
        FingerprintShard shard = directory.shardOf(fingerprint);
        int slot = shard.slotOf(fingerprint);
        return shard.fingerprint(slot) == 0 ? 0 : shard.seconds(slot);
    }

    private void put(long fingerprint, long seconds, long tag) {
        if (closed) return;
        if (directory.isEmpty())
            directory.begin(new FingerprintShard(memory, 0, 0, Shard.MIN_SLOTS, mix(fingerprint) | 1));
        FingerprintShard shard = directory.shardOf(fingerprint);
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

    private void grow(FingerprintShard full) {
        if (!full.splitsAt(full.count)) {
            rebuild(full, (_, _, _) -> true, GROWN_LOAD);
            return;
        }
        long bit = full.nextBit();
        directory.replace(
                full,
                List.of(
                        copy(
                                full,
                                full.depth + 1,
                                full.prefix,
                                (fingerprint, _, _) -> (fingerprint & bit) == 0,
                                GROWN_LOAD),
                        copy(
                                full,
                                full.depth + 1,
                                full.prefix | bit,
                                (fingerprint, _, _) -> (fingerprint & bit) != 0,
                                GROWN_LOAD)));
    }

    private void rebuild(FingerprintShard old, Filter filter, double load) {
        directory.replace(old, List.of(copy(old, old.depth, old.prefix, filter, load)));
    }

    /** Makes the shard of a prefix from those entries of another that pass the filter. */
    private FingerprintShard copy(FingerprintShard from, int depth, long prefix, Filter filter, double load) {
        int[] kept = new int[from.count];
        int count = 0;
        for (int slot = 0; slot < from.slots; slot++) {
            long fingerprint = from.fingerprint(slot);
            if (fingerprint != 0 && filter.keeps(fingerprint, from.seconds(slot), from.tag(slot))) kept[count++] = slot;
        }
        var shard = new FingerprintShard(memory, depth, prefix, Shard.slotsFor(count, load), from.salt);
        for (int i = 0; i < count; i++) {
            long fingerprint = from.fingerprint(kept[i]);
            shard.put(shard.slotOf(fingerprint), fingerprint, from.seconds(kept[i]), from.tag(kept[i]));
        }
        return shard;
    }
}
