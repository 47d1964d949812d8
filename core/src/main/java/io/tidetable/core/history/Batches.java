package io.tidetable.core.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Cuts a list into runs of bounded size. */
public final class Batches {
    private Batches() {}

    /** An item above the limit gets a run of its own. */
    public static <T> List<List<T>> of(List<T> items, ToLongFunction<T> size, long limit) {
        List<List<T>> batches = new ArrayList<>();
        long filled = 0;
        for (T item : items) {
            long itemSize = size.applyAsLong(item);
            if (batches.isEmpty() || filled + itemSize > limit) {
                batches.add(new ArrayList<>());
                filled = 0;
            }
            batches.getLast().add(item);
            filled += itemSize;
        }
        return batches;
    }
}
