package io.tidetable.client.internal.derived;

import io.tidetable.client.Row;
import io.tidetable.client.Snapshot;
import io.tidetable.wire.derived.FillRows;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** How far the indexes, and the other flows that start with a table's existing rows, have got with those. */
public final class FillProgress {
    public static final int DONE = 100;

    private FillProgress() {}

    /** @param sum the row of {@link FillRows#SUM_KEY} */
    static int percent(@Nullable Row sum) {
        return sum == null ? 0 : (int) (DONE * sum.getLong(FillRows.DONE) / sum.getLong(FillRows.OF));
    }

    /** By the name of its table, the percentage that each unfinished one has reached. */
    public static Map<String, Integer> unfinished(Snapshot snapshot) {
        Map<String, Integer> left = new ConcurrentSkipListMap<>();
        byte[] sumKey = FillRows.SUM_KEY.getBytes(StandardCharsets.US_ASCII);
        for (Derivations.Fill fill : snapshot.catalog().derivations().fills()) {
            if (!fill.walks()) continue;
            String table = new TableKind.Fill(fill.table(), fill.name()).name();
            left.put(table, 0);
            snapshot.scan(
                    table,
                    1,
                    page -> page.forEach((key, row) -> {
                        if (Arrays.equals(key, sumKey)) left.put(table, percent(row));
                    }));
        }
        left.values().removeIf(percent -> percent == DONE);
        return left;
    }
}
