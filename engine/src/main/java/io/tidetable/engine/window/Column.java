package io.tidetable.engine.window;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Tuple;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One field of a window.
 *
 * @param tag marks its cells. It is a hash of the name, and so means the same in every version of the job and in every cluster.
 * @param keep null if it covers all records
 * @param share that of a quantile
 * @param shown its field in the table
 * @param carried its field in the record that takes the values there
 */
record Column(
        int tag,
        Measure measure,
        @Nullable Predicate<Tuple> keep,
        ToLongFunction<Tuple> value,
        double share,
        IntegerField shown,
        IntegerField carried) {
    boolean covers(Tuple record) {
        return keep == null || keep.test(record);
    }
}
