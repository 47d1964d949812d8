package io.tidetable.wire.derived;

import io.tidetable.wire.Reply;

/**
 * Each partition goes through its rows in the order of their ranks, and has a row that says how many ranks are done. That row has the
 * partition's number as its key, and lies in the partition whatever its hash. One more row has the sum over all partitions.
 */
public final class FillRows {
    public static final String DONE = "done", OF = "of";
    public static final String SUM_KEY = "all";
    public static final long RANKS = Reply.Part.END;

    private FillRows() {}
}
