package io.tidetable.client.internal.derived;

import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.KeptHistory;
import java.util.List;

/** Reads a row and its history at one epoch, and finds that epoch's batch time, by which the history's reach is judged. */
public final class HistoryRead {
    /** A time that is so many intervals after the newest epoch's may well be the caller's present, so the read waits for it. */
    private static final int AWAITED_INTERVALS = 6;

    private HistoryRead() {}

    /** @param throughMillis a batch time that the epoch should have reached */
    public static RowPast of(DerivedReads calls, RowKey key, long throughMillis) {
        if (!hasHistory(calls.topology(), key)) calls.fetchMap(0);
        for (long leastEpoch = 0; ; ) {
            Topology topology = calls.topology();
            Catalog catalog = topology.map().catalog();
            Schema table = topology.table(key.table());
            KeptHistory kept =
                    catalog.derivations().history(key.table()).orElseThrow(() -> RowPast.noneOf(key.table()));
            RowSet rows = calls.read(
                    new ReadSet()
                            .add(
                                    new Selection(
                                            key.table(),
                                            List.copyOf(kept.since().keySet())),
                                    key.key())
                            .add(Selection.all(new TableKind.History(key.table()).name()), key.key()),
                    leastEpoch);
            Reply.EpochTime time;
            try {
                time = calls.timeOf(rows.epoch());
            } catch (RefusedException e) {
                if (e.reason() != Refusal.EPOCH_GONE || calls.deadline().hasPassed()) throw e;
                // That node is past this epoch. The read waits for its owner to get there too.
                leastEpoch = rows.epoch() + 1;
                continue;
            }
            boolean stale = rows.anyStale(0, rows.size());
            long aheadMillis = throughMillis - time.timeMillis();
            if (time.catalogVersion() > catalog.version()) calls.fetchMap(rows.epoch());
            else if (!stale
                    && aheadMillis > 0
                    && aheadMillis < AWAITED_INTERVALS * (long) topology.map().intervalMillis())
                leastEpoch = rows.epoch() + 1;
            else return new RowPast(table, kept, rows.epoch(), stale, time.timeMillis(), rows.row(0), rows.row(1));
        }
    }

    private static boolean hasHistory(Topology topology, RowKey key) {
        return topology.map().catalog().derivations().history(key.table()).isPresent();
    }
}
