package io.tidetable.engine.window;

import com.dynatrace.hash4j.hashing.Hashing;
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
    private static final int MEANING_BITS = Integer.SIZE - Cells.TAG_BITS;

    /** Its tag, above a hash of what its cells mean. Rows store it. */
    int mark(Steps steps) {
        long meaning = Hashing.komihash5_0()
                .hashLongLongLongToLong(steps.millis(), 2 * steps.count() + steps.lag(), measure.ordinal());
        return tag << MEANING_BITS | (int) (meaning >>> (Long.SIZE - MEANING_BITS));
    }

    static int tagOf(int mark) {
        return mark >>> MEANING_BITS;
    }

    boolean covers(Tuple record) {
        return keep == null || keep.test(record);
    }
}
