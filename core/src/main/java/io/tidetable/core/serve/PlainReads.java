package io.tidetable.core.serve;

import io.tidetable.core.port.Engine;
import io.tidetable.core.port.Lookups;
import io.tidetable.core.state.CommittedEpoch;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.ReadFrames;
import io.tidetable.wire.RowUpdate;

/**
 * Answers a batch's usual reads together: those of this node's own rows that its newest epoch satisfies. It never
 * refuses or waits. What it leaves goes through {@link FrontDoor#handle}, which gives the same answers one by one.
 */
final class PlainReads {
    private final Engine engine;
    private final Reads reads;
    private final OwnReads ownReads;

    PlainReads(Engine engine, Reads reads, OwnReads ownReads) {
        this.engine = engine;
        this.reads = reads;
        this.ownReads = ownReads;
    }

    /** Any thread. */
    void answer(Lookups batch) {
        View seen = reads.view();
        CommittedEpoch newest = seen.newest();
        for (int read = 0; read < batch.size(); read++) direct(batch, read, seen, newest.epoch());
        batch.replies.begin(
                newest.epoch(), reads.stale(seen, newest), seen.catalog().version());
        engine.read(batch, newest.epoch(), newest.timeMillis());
    }

    private void direct(Lookups batch, int read, View seen, long newest) {
        ReadFrames asked = batch.requests;
        int table = asked.table(read);
        // Table 0 has the dead letters, which are not placed by their hash.
        if (table <= 0 || table >= seen.catalog().tables().size() || asked.cluster(read) != seen.cluster()) return;
        if (asked.exact(read) ? asked.epoch(read) != newest : asked.epoch(read) > newest) return;
        long hash = Partitioning.hash(asked.bytes(), asked.keyStart(read), asked.keyLength(read));
        int partition = Partitioning.ofHash(hash, seen.served().length);
        View.Served here = seen.served()[partition];
        if (here == null || here.from() > newest) return;
        if (!asked.own(read)
                || ownReads.surelyHolds(newest, partition, asked.account(read), RowUpdate.rowHash(table, hash)))
            batch.direct(read, here.rows(), hash);
    }
}
