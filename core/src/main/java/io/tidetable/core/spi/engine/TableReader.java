package io.tidetable.core.spi.engine;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Selection;
import io.tidetable.wire.TopRows;

/**
 * Reads a {@link Selection} from one partition at one epoch, which must stay retained. Each call does about a millisecond of work at
 * most, and may throw {@link Rows.GoneException}. One thread at a time, beside the writer too.
 *
 * <p>A partition can keep <em>hints</em> of which rows come first in an order. Hints are never stored, and a reader knows when they
 * do not suffice.
 */
public interface TableReader {
    /** About that many bytes of rows, from a key's rank on; maybe none. */
    Reply.Part read(long rank, int bytes);

    /** Offers some rows from that rank on, and returns the rank to go on from. */
    long offer(TopRows.Order order, long rank, TopRows top);

    /** Has it use and build hints for each value of that field, which the selection tests for one value. Call it before any search. */
    default void rankWithin(int field) {}

    /** No row has a higher score. It is the largest long if the partition has no hints. */
    long highestScore(TopRows.Order order);

    /** Offers the hinted rows, if there are hints. */
    void offerHinted(TopRows.Order order, TopRows top);

    /** Whether the last {@link #offerHinted} has left out only rows that cannot get in. */
    boolean hintsSuffice(TopRows top);

    /**
     * Does some of the work of building hints of about so many rows, unless the partition has them. The hints serve the newest
     * epochs and all later ones, so the reader's own epoch may have gone. Returns whether work is left.
     */
    boolean buildHints(TopRows.Order order, int rows);

    /** How many keys it has looked at so far, as a measure of its work. */
    long keysRead();
}
