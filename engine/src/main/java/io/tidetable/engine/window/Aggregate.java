package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;

/** Merges cells. Neither their order nor their grouping affects the result, and all machines compute the same bits, as a replay requires. */
interface Aggregate extends CellSink {
    void clear();

    /**
     * Adds the cells of the reader's pane. It writes those that could affect the result of any set of cells that has the earlier ones too.
     * Each kind has its own loop, so that the compiler need not ask for each cell which kind it is.
     */
    void absorb(PaneReader in, PaneWriter out);

    /** Gives the fewest cells that stand for all which were added, by ascending slot. */
    void drain(CellSink sink);

    /** Writes the body of a {@link Summary} of all cells that were added. */
    void summarize(Buffer out);

    /** Adds a cell to such a summary, and not to this aggregate. Returns false if that has no room, and must be written anew. */
    boolean update(Summary summary, int slot, long value);

    /** @param share that of a quantile */
    long result(Summary summary, double share);
}
