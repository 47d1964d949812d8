package io.tidetable.core.read;

import io.tidetable.core.member.Lease;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.frame.AskedReads;
import org.jspecify.annotations.Nullable;

/**
 * Answers a batch's usual reads together: those of this node's own or borrowed rows that its newest epoch satisfies. It never
 * refuses or waits. What it leaves goes through {@code RequestRouter.handle}, which gives the same answers one by one.
 */
public final class PlainReads {
    private final Engine engine;
    private final Lease lease;
    private final Reads reads;
    private final OwnReads ownReads;
    private final HotRowCache hotRows;

    public PlainReads(Engine engine, Lease lease, Reads reads, OwnReads ownReads, HotRowCache hotRows) {
        this.hotRows = hotRows;
        this.engine = engine;
        this.lease = lease;
        this.reads = reads;
        this.ownReads = ownReads;
    }

    /** Any thread. */
    public Reply.Rows answer(Request.ReadRows request) {
        return ListedReads.ofThisThread().answer(request, this);
    }

    /** Any thread. */
    public void answer(Lookups batch) {
        boolean witnessed = lease.isWitnessed();
        View seen = batch.requests.pooled() ? reads.forPools(reads.view()) : reads.view();
        CommittedEpoch newest = seen.newest();
        long selected = select(batch, seen, newest.epoch(), witnessed);
        direct(batch, selected, seen.served(), newest.epoch());
        hotRows.give(batch, selected, seen);
        batch.replies.begin(
                newest.epoch(), reads.stale(seen, newest), seen.catalog().version());
        engine.read(batch, newest.epoch(), newest.timeMillis());
        batch.answerGivenBefore(batch.size());
    }

    /** Hashes the keys of the reads that the newest epoch may answer, and returns a bit for each of those reads. */
    private long select(Lookups batch, View seen, long newest, boolean witnessed) {
        AskedReads asked = batch.requests;
        int tables = seen.catalog().tables().size();
        long selected = 0;
        long own = 0;
        long checkedTables = 0;
        for (int read = 0; read < batch.size(); read++) {
            int table = asked.table(read);
            // Table 0 has the dead letters, which are not placed by their hash.
            if (table <= 0 || table >= tables || asked.cluster(read) != seen.cluster()) continue;
            long tableBit = table < Long.SIZE ? 1L << table : 0;
            if ((checkedTables & tableBit) == 0 && !isPlain(table, seen)) continue;
            checkedTables |= tableBit;
            if (!witnessed && (asked.pooled() || asked.own(read))) continue;
            if (asked.exact(read) ? asked.epoch(read) != newest : asked.epoch(read) > newest) continue;
            batch.hashKey(read);
            selected |= 1L << read;
            if (asked.own(read)) own |= 1L << read;
        }
        if (own != 0) lease.witnesses().keepAsking();
        return selected & ~mayLackOwnUpdates(batch, own, newest, seen.served().length);
    }

    /** A batch has one stale mark for all its tables, and checks no key. */
    private static boolean isPlain(int table, View seen) {
        return !seen.newest().isUnfinished(table)
                && !seen.replaced(table)
                && !seen.hiddenTables().behind(table);
    }

    /** Each read misses the cache here, so this has a short loop of its own. */
    private long mayLackOwnUpdates(Lookups batch, long own, long newest, int partitions) {
        long lacking = 0;
        for (long left = own; left != 0; left &= left - 1) {
            int read = Long.numberOfTrailingZeros(left);
            long hash = batch.hash(read);
            long row = RowUpdate.rowHash(batch.requests.table(read), hash);
            if (!ownReads.surelyHolds(newest, Partitioning.ofHash(hash, partitions), batch.requests.account(read), row))
                lacking |= 1L << read;
        }
        return lacking;
    }

    /** Each read misses the cache twice here. The loop does nothing else, so that the misses of several overlap. */
    private static void direct(Lookups batch, long selected, View.@Nullable Served[] served, long newest) {
        for (long left = selected; left != 0; left &= left - 1) {
            int read = Long.numberOfTrailingZeros(left);
            View.Served here = served[Partitioning.ofHash(batch.hash(read), served.length)];
            if (here != null && here.from() <= newest) batch.direct(read, here.rows());
        }
    }
}
