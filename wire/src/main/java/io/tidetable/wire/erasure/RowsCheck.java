package io.tidetable.wire.erasure;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells whether a caller who gives an erasure its rows again has given the same ones. The control log keeps it for good, so it must not
 * name anybody: the keys have only a check digit, as an account number has, which one in 251 of all sets of keys shares.
 *
 * @param checkDigit 1 to 251. Any one mistyped character changes it, and so do two neighbours that have changed places.
 */
public record RowsCheck(List<String> tables, int checkDigit) {
    private static final int MODULUS = 251;
    private static final int BASE = 6;

    public static RowsCheck of(List<ErasureState.Row> rows) {
        int sum = rows.stream()
                .map(row -> ByteBuffer.wrap(row.key()))
                .distinct()
                .mapToInt(RowsCheck::digitOf)
                .reduce(0, (some, more) -> (some + more) % MODULUS);
        return new RowsCheck(
                rows.stream().map(ErasureState.Row::table).distinct().sorted().toList(), 1 + sum);
    }

    private static int digitOf(ByteBuffer key) {
        int digit = 1;
        for (int i = 0; i < key.limit(); i++) digit = (BASE * digit + Byte.toUnsignedInt(key.get(i))) % MODULUS;
        return digit;
    }

    /** @param exists a table that has gone meanwhile need not be given */
    public boolean accepts(List<ErasureState.Row> given, Predicate<String> exists) {
        RowsCheck other = of(given);
        return checkDigit == other.checkDigit && tables.stream().filter(exists).allMatch(other.tables::contains);
    }
}
