package io.tidetable.api;

import java.util.function.Predicate;

/**
 * Fields of a table that sum up each key's recent records, and fall as time passes. See {@link KeyedFlow#window}. Each method but
 * {@link #where} declares an integer field of the table. Clients and other stages read, filter and rank it like any other, and only the
 * window writes it. A field that covers no record is 0. A window has up to 16 fields, and 4 of them may be quantiles.
 *
 * <p>A fold or timer in event time may read such a field only with {@link KeyedFlow#allowingLaterWrites}, since it would see another figure
 * in a replay than it did live.
 */
public interface Window {
    /** The same window, for declaring fields that cover only the records which pass the test. */
    Window where(Predicate<Tuple> keep);

    IntegerField count(String name);

    /** Exact. A sum past 64 bits reads as the largest or the smallest integer. */
    IntegerField sum(String name, IntegerField of);

    IntegerField min(String name, IntegerField of);

    IntegerField max(String name, IntegerField of);

    /**
     * The number of different values: all but exact up to 1,000, and typically 1% off beyond. The values are not kept.
     *
     * <p>Two values have the same hash, and count as one, in 1 pair of 400 million.
     */
    IntegerField distinct(String name, BinaryField of);

    IntegerField distinct(String name, IntegerField of);

    /**
     * The smallest value that at least that share of the records do not exceed. It is exact from -64 to 63, and otherwise within 1.6%.
     *
     * @param share from 0 to 1, such as 0.95 for the 95th percentile
     */
    IntegerField quantile(String name, IntegerField of, double share);
}
