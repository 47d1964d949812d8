package io.tidetable.tools.export;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** An imported row expires when its line says, and at the latest after its table's TTL. A row that has expired is left out. */
public final class ImportedDeadlines implements Spool.Dating {
    private final ExpiredRows expired;
    private final long nowMillis;
    private final long ttlMillis;
    private final boolean makesChanges;

    /** @param firstMillis the earliest time at which a line says that its row expires, or {@link Long#MAX_VALUE} */
    public record Survey(long leftOut, long firstMillis) {}

    public ImportedDeadlines(Catalog catalog, String table, long nowMillis, boolean makesChanges) {
        expired = ExpiredRows.at(catalog, table, nowMillis);
        this.nowMillis = nowMillis;
        ttlMillis = ttlMillis(catalog, table);
        this.makesChanges = makesChanges;
    }

    /** 0 if the table's rows do not expire. */
    public static long ttlMillis(Catalog catalog, String table) {
        return catalog.tables().get(catalog.tableIndex(table)).expiryMillis();
    }

    @Override
    public OptionalLong of(long deadline, byte[] bytes, int from, int to) {
        if (deadline < 0 || expired.hasPassed(deadline, bytes, from, to)) return OptionalLong.empty();
        long kept = deadline == Deadlines.NEVER || deadline - nowMillis > ttlMillis ? Deadlines.RENEWED : deadline;
        return OptionalLong.of(makesChanges ? Deadlines.asChange(kept) : kept);
    }

    public Survey survey(Spool rows) throws IOException {
        var leftOut = new LongAdder();
        var first = new LongAccumulator(Math::min, Long.MAX_VALUE);
        rows.tryDating((deadline, bytes, from, to) -> {
            OptionalLong value = of(deadline, bytes, from, to);
            if (value.isEmpty()) leftOut.increment();
            if (deadline != Deadlines.NEVER) first.accumulate(deadline);
            return value;
        });
        return new Survey(leftOut.sum(), first.get());
    }
}
