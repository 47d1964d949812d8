package io.tidetable.core.idempotency;

import com.dynatrace.hash4j.hashing.Hasher32;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.catalog.DroppedTables;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The hash of a row's key and table, by which an erasure finds the row's request ids and fingerprints, and no other row's. A tag would confirm
 * a guess of the key, so the erasure leaves only the tag's {@link #blurred} form.
 *
 * <p>Its high half is that of the key's hash, which chooses the partition. Its low half also depends on the table's name, and not on the
 * table's number, which a restore changes. Tags from 0.7.0 are {@linkplain #inAnyTable the key's hash alone}.
 *
 * <p>A tag whose high 32 bits are zero is no hash. It is one of the constants, or it marks a <em>stray</em> key: a key of an unknown
 * row, which a restore has copied into each partition that may have the row. A stray key's tag has the range of the row's hash.
 *
 * <pre>
 * 0: 32 bits | 1 | whether the row may have been erased: 1 bit | the first 15 bits of the least hash | those of the greatest
 * </pre>
 */
public final class RowTag {
    /** The id stands for no key of a caller. */
    public static final long NONE = 0;

    /** The id was saved by 0.6.0 or an earlier release, and may belong to any row of its partition. */
    public static final long UNKNOWN = 1;

    /** The id's row has been erased, so it gets no fingerprint, and the erasure waits for it to expire. */
    private static final long ERASED = 2;

    private static final int BOUND_BITS = 15;
    private static final long BOUND_MASK = (1L << BOUND_BITS) - 1;
    private static final long STRAY_ERASED = 1L << (2 * BOUND_BITS);
    private static final long STRAY = STRAY_ERASED << 1;
    private static final long LEAST_HASH = STRAY << 1;

    private static final long EARLY = -1L >>> BOUND_BITS;
    private static final Hasher32 NAME_HASHER = Hashing.murmur3_32();

    private RowTag() {}

    /** None of the constants. */
    public static long of(String table, long keyHash) {
        return inAnyTable(keyHash ^ Integer.toUnsignedLong(NAME_HASHER.hashCharsToInt(table)));
    }

    /**
     * The tag of an early key's fingerprint, which no erasure may drop. It keeps only the first bits of the row's tag, which are too
     * few to confirm a guess. Nor can the fingerprint confirm one, without the random bits of the key.
     */
    static long early(long tag) {
        return tag | EARLY;
    }

    static boolean isEarly(long tag) {
        return (tag & EARLY) == EARLY;
    }

    /** The tag that 0.7.0 gave to the rows of that key in all tables. */
    public static long inAnyTable(long keyHash) {
        return isHash(keyHash) ? keyHash : keyHash | LEAST_HASH;
    }

    /** The row's tag for a key that is replayed from the lineage of 0.7.0. Its {@link #blurred} form is the same. */
    static long undated(long tag) {
        return tag ^ (1L << Character.SIZE);
    }

    /** The tag of the row that an update names. */
    static long of(RowUpdateReader update, Catalog catalog) {
        return of(DroppedTables.declaredName(catalog, update.table()), update.keyHash());
    }

    /** The tags of keys from 0.7.0 that an erasure of that row removes. */
    static LongStream undatedErasedWith(RowUpdateReader update, Catalog catalog) {
        return LongStream.concat(
                LongStream.of(inAnyTable(update.keyHash())),
                erasedWith(update, catalog).map(RowTag::undated));
    }

    /** The tags of other keys that it removes. They include the key's tags in dropped tables, which no erasure can name. */
    static LongStream erasedWith(RowUpdateReader update, Catalog catalog) {
        long keyHash = update.keyHash();
        return LongStream.concat(
                LongStream.of(of(update, catalog)),
                IntStream.range(0, catalog.tables().size())
                        .filter(table ->
                                Catalog.isReplaced(catalog.tables().get(table).name())
                                        && !DroppedTables.hasSuccessor(catalog, table))
                        .mapToLong(table -> of(DroppedTables.declaredName(catalog, table), keyHash)));
    }

    /** The tag under which a key of that partition goes into a cluster with another number of partitions. */
    public static long leaving(long tag, int partition, int partitions) {
        if (isHash(tag) || isStray(tag)) return tag;
        long least = ((long) partition << BOUND_BITS) / partitions;
        long greatest = Math.ceilDiv((partition + 1L) << BOUND_BITS, partitions) - 1;
        return stray(least, greatest) | (tag == ERASED ? STRAY_ERASED : 0);
    }

    /** The first partition in which the row of a hash or of a stray key may lie. */
    public static int firstPartition(long tag, int partitions) {
        if (isEarly(tag)) return Partitioning.ofHash(tag & ~EARLY, partitions);
        return Partitioning.ofHash(isHash(tag) ? tag : least(tag) << (Long.SIZE - BOUND_BITS), partitions);
    }

    /** The last such partition. */
    public static int lastPartition(long tag, int partitions) {
        return Partitioning.ofHash(
                isHash(tag) ? tag : ((greatest(tag) + 1) << (Long.SIZE - BOUND_BITS)) - 1, partitions);
    }

    /** Whether the tag shows that its row lies in another partition. */
    public static boolean liesOutside(long tag, int partition, int partitions) {
        return (isHash(tag) || isStray(tag))
                && (partition < firstPartition(tag, partitions) || partition > lastPartition(tag, partitions));
    }

    static boolean isStray(long tag) {
        return tag >= STRAY && tag < LEAST_HASH;
    }

    /** Whether an erasure of any row must take the key for one of that row's. */
    static boolean isUnknown(long tag) {
        return tag == UNKNOWN || isStray(tag);
    }

    static boolean isErased(long tag) {
        return tag == ERASED || (isStray(tag) && (tag & STRAY_ERASED) != 0);
    }

    /** A stray key keeps its range, since the erasures of other rows in that range must wait for the key too. */
    static long erased(long tag) {
        return isStray(tag) ? tag | STRAY_ERASED : ERASED;
    }

    /**
     * Widens a range so that it covers the tag, if that is a stray key's.
     *
     * @param range a stray key's tag, or {@link #NONE} for the empty range
     */
    static long widen(long range, long tag) {
        if (!isStray(tag)) return range;
        if (range == NONE) return tag;
        return stray(Math.min(least(range), least(tag)), Math.max(greatest(range), greatest(tag)));
    }

    /** Sixteen bits, which are too few to confirm a guess. They are the low ones, since the high ones choose the partition. */
    static int blurred(long tag) {
        return (char) tag;
    }

    private static long stray(long least, long greatest) {
        return STRAY | (least << BOUND_BITS) | greatest;
    }

    private static long least(long stray) {
        return (stray >>> BOUND_BITS) & BOUND_MASK;
    }

    private static long greatest(long stray) {
        return stray & BOUND_MASK;
    }

    private static boolean isHash(long tag) {
        return tag < 0 || tag >= LEAST_HASH;
    }
}
