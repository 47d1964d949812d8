package io.tidetable.engine.store.timer;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.spill.SpilledRecords;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.RowHeap;

/** One table in one partition, as the queues that hold hints for its rows need it. Only its writer calls this. */
public interface HintedTable {
    /** Gets a whole version by its address, and the index entry of its stub. */
    interface Fetched {
        void accept(long entry, long version);
    }

    KeyIndex index();

    RowHeap heap();

    SpilledRecords records();

    long rows();

    /** Fetches the rows of some index entries together, so that their cache misses overlap. */
    void warmRows(Longs entries);

    /** Reads the versions of the stubs that some index entries refer to. */
    void fetchCold(Longs entries, Fetched then);
}
