package io.tidetable.wire;

import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.List;

/** A point update: a delete, or edits that take effect together. Either may have conditions, which stand among the edits. */
public record RowUpdate(int table, byte[] key, boolean delete, List<Edit> edits) {
    public static final Codec<RowUpdate> CODEC = Codec.of(RowUpdate.class);

    /** Sets a field to a {@link Packed} value, or adds that value to an integer or double. */
    public record Edit(int field, boolean add, byte[] value) {
        /** A condition's {@code field} is the complement of: | the comparison's ordinal | the field's number: 16 bits | */
        private static final int FIELD_BITS = 16;

        private static final List<Condition.Comparison> COMPARISONS = List.of(Condition.Comparison.values());

        public static Edit of(Condition condition) {
            return new Edit(
                    ~((COMPARISONS.indexOf(condition.comparison()) << FIELD_BITS) | condition.field()),
                    false,
                    condition.value());
        }

        /** The update applies only if the field has that value. It is told from a change by its negative number. */
        public static Edit condition(int field, byte[] value) {
            return new Edit(~field, false, value);
        }

        public boolean isCondition() {
            return field < 0;
        }

        /** The number of the field that it changes or tests. */
        public int subject() {
            return subjectOf(field);
        }

        /** That of a condition. */
        public Condition.Comparison comparison() {
            return comparisonOf(field);
        }

        static int subjectOf(int field) {
            return field < 0 ? (char) ~field : field;
        }

        static Condition.Comparison comparisonOf(int field) {
            int ordinal = ~field >>> FIELD_BITS;
            if (ordinal >= COMPARISONS.size()) throw new MalformedException("unknown field number " + field);
            return COMPARISONS.get(ordinal);
        }
    }

    public boolean isConditional() {
        for (Edit edit : edits) if (edit.isCondition()) return true;
        return false;
    }

    /**
     * After this passes, applying the update fails only if a sum does not fit in 64 bits.
     *
     * @throws MalformedException naming what is wrong
     */
    public void check(Catalog catalog) {
        new RowUpdateReader().open(CODEC.encode(this)).check(catalog);
    }

    /** @throws MalformedException if the table is unknown or the key is empty or too long */
    public static void checkKey(Catalog catalog, int table, byte[] key) {
        checkKey(catalog, table, key.length);
    }

    static void checkKey(Catalog catalog, int table, int keyBytes) {
        if (table < 0 || table >= catalog.tables().size())
            throw new MalformedException("unknown table number " + table);
        checkKeyLength(keyBytes);
    }

    /** @throws MalformedException if a key of that length is empty or too long */
    public static void checkKeyLength(int length) {
        if (length == 0 || length > Limits.KEY_BYTES)
            throw new MalformedException("a key takes 1 to " + Limits.KEY_BYTES + " bytes, not " + length);
    }

    /** A hash of the row that an encoded update names, which equals {@link #rowHash(int, byte[])} of its table and key. */
    public static long rowHash(byte[] encoded) {
        return keyHash(encoded) + ByteBuffer.wrap(encoded).getInt();
    }

    /** The {@link Partitioning#hash} of an encoded update's key. */
    public static long keyHash(byte[] encoded) {
        PackedReader in = new PackedReader(encoded, Integer.BYTES, encoded.length);
        int length = in.length();
        return Partitioning.hash(encoded, in.position(), length);
    }

    /** Whether an encoded update deletes its row on no condition, so that only a flag and an empty list follow its key. */
    public static boolean isPlainDelete(byte[] encoded) {
        return keyEnd(encoded) + 2 == encoded.length && encoded[encoded.length - 2] == 1;
    }

    /** The position in an encoded update after its table and key. */
    public static int keyEnd(byte[] encoded) {
        PackedReader in = new PackedReader(encoded, Integer.BYTES, encoded.length);
        int keyBytes = in.length();
        return in.position() + keyBytes;
    }

    public static long rowHash(int table, byte[] key) {
        return rowHash(table, Partitioning.hash(key, 0, key.length));
    }

    public static long rowHash(int table, long keyHash) {
        return keyHash + table;
    }
}
