package io.tidetable.tools.input;

/**
 * Follows one reading of a file. It hears of each record in the file's order, by the number of the record's first line
 * and its {@link LineHashes hash}. A header, a title and a blank line are no records.
 */
public interface LineListener {
    LineListener NONE = new LineListener() {};

    /** @param skippedBefore how many bad lines this reading has left out above this one */
    default void event(long line, long hash, long skippedBefore) {}

    /** The record is bad, or an earlier run has dealt with it. */
    default void passedOver(long line, long hash) {}

    /** The events since the last call are as many as one batch should have. */
    default void batchEnded() {}

    /** Whether the reading may stop before the file ends. */
    default boolean hasEnough() {
        return false;
    }
}
