package io.tidetable.client;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Limits;
import io.tidetable.wire.PackedReader;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * One page of a table's rows. All pages of a listing show one epoch, and each row is on exactly one of them.
 *
 * @param rows in no useful order, unless the query names one. A page that is not the last may be short, or empty.
 * @param cursor where the next page starts, from any client; {@link #NO_CURSOR} after the last
 * @param stale as in a read. Later pages keep the first one's epoch, so they turn stale as that ages.
 */
public record Listing(long epoch, List<Entry> rows, long cursor, boolean stale) {
    public Listing(long epoch, List<Entry> rows, long cursor) {
        this(epoch, rows, cursor, false);
    }

    /** Starts a listing, and ends one. Any other cursor is above it. */
    public static final long NO_CURSOR = 0;

    public static final int MOST_ROWS = Limits.PAGE_ROWS;

    /** A page ends before the row whose {@link Row#sizeBytes size} would take it past this, so that one HTTP reply can hold it. */
    public static final int PAGE_BYTES = Limits.PAGE_BYTES;

    public record Entry(byte[] key, Row row) {}

    /**
     * Keeps the rows whose field has a value, which is given as for {@link Values#parse}. This filter runs in the client, so
     * {@link Query#where} is much faster.
     *
     * @throws RefusedException if the field is unknown or the value does not fit it
     */
    public static Predicate<Entry> where(Schema table, String field, String text) {
        int number = table.field(field);
        Catalog.Field declared = table.fields().get(number);
        byte[] bytes = new Where(field, Condition.Comparison.EQUAL, text)
                .resolve(table)
                .value();
        // Packing it and reading it back gives it the type that rows have.
        Object wanted = Values.readExact(declared, bytes, new PackedReader(bytes, 0, bytes.length));
        return entry -> isSame(entry.row.exactValues().get(number), wanted);
    }

    /** Zero has two forms, which are one number. */
    private static boolean isSame(Object value, Object wanted) {
        return Objects.deepEquals(value, wanted)
                || (value instanceof Double real && wanted instanceof Double other && real == other.doubleValue());
    }
}
