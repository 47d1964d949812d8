package io.tidetable.engine.tuple;

import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Tuple;

/** A merge whose records grow. Two that would be too large together stay apart, so its stage may get several records for a key. */
public interface BoundedMerge extends KeyedFlow.Merge {
    boolean fits(Tuple into, Tuple from);
}
