package io.tidetable.core.spi.storage;

import java.util.BitSet;
import java.util.function.Consumer;

/** Verifies this node's stored files while it runs. It reports what it finds to the {@link DamageLog}. */
public interface Scrubber {
    /** @param journalDamaged whether the journal needs a snapshot, to be whole again */
    record Step(long bytes, boolean endsPass, boolean journalDamaged) {}

    /** Reads a little further. The store forgets a damaged chunk, and writes a damaged cluster id file anew. One step at a time. */
    void step(Consumer<Step> then);

    /**
     * Whether every chunk that the store holds has been read or written since it was opened. Opening reads only the lists of large
     * files, and the first steps verify those files.
     */
    boolean hasVerifiedAll();

    /** The partitions of which a step or a read has found a chunk damaged, since the last call. */
    BitSet takeHarmed();

    /** Whether the folder held no mark when it was opened, so that it lacks everything. */
    boolean openedEmpty();

    /** How many files are kept under other names, since nothing in them could be read as this folder's. */
    int filesSetAside();

    void deleteSetAside();
}
