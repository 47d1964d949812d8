package io.tidetable.core.serve;

import io.tidetable.core.idempotency.RestoredKeys;
import io.tidetable.core.ingest.GatedTables;
import io.tidetable.core.read.Reads;
import io.tidetable.core.read.View;
import io.tidetable.core.wal.IncomingUpdate;
import io.tidetable.core.wal.Updates;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.UpdateFrame;
import io.tidetable.wire.kind.TableKind;
import java.util.List;

/**
 * Holds a client's update to the limits, the catalog and the client's rights.
 *
 * @param deletesDropped whether a delete may be for a table that has been dropped or replaced
 */
record UpdateCheck(Reads reads, GatedTables gated, boolean deletesDropped) implements Updates.Check {
    /** Adds from this size on soon reach an integer's limit, and their verdicts then tell the integer's value. */
    private static final double TESTING_AMOUNT = 0x1p48;

    @Override
    public boolean passes(IncomingUpdate update) {
        View view = reads.view();
        UpdateFrame request = update.request();
        if (request.cluster() != 0 && request.cluster() != view.cluster()) {
            update.caller().reply(RequestRouter.otherCluster(request.id(), view.cluster(), request.cluster()));
            return false;
        }
        try {
            RowUpdateReader body = checkedBody(update, view);
            String table = view.catalog().tables().get(body.table()).name();
            if (gated.contains(body.table(), request.erases())) {
                update.refuse(
                        Refusal.BUSY,
                        "table '" + table
                                + "' takes no updates until the job's copies have loaded and caught up, since its changes look one up");
                return false;
            }
            if (TableKind.of(table) instanceof TableKind.History
                    && !update.caller().isAdmin()) {
                update.refuse(Refusal.FORBIDDEN, "deleting a row's history needs the admin right");
                return false;
            }
            if (update.caller().mayRead(table) || !testsTheRow(body, view.catalog())) return true;
            update.refuse(
                    Refusal.FORBIDDEN,
                    "a condition tells what the row holds, and so does an add of 2^48 or more, which may not fit; so they need the read right too");
        } catch (RestoreGate.Closed closed) {
            update.caller().reply(closed.refusal(request.id()));
        } catch (MalformedException e) {
            update.caller().reply(RequestRouter.invalid(request.id(), e, reads.holdsReadLease()));
        }
        return false;
    }

    private RowUpdateReader checkedBody(IncomingUpdate update, View view) {
        UpdateFrame request = update.request();
        RequestChecks.require(
                request.bodyLength() <= Limits.UPDATE_BYTES,
                "an update takes at most " + Limits.UPDATE_BYTES + " bytes");
        RequestChecks.require(
                request.born() > Long.MIN_VALUE / 2 && request.born() < Long.MAX_VALUE / 2,
                "a request id names an impossible epoch");
        RequestChecks.require(request.requestHigh() != RestoredKeys.CARRIER, "this request id is kept for restores");
        RowUpdateReader body = update.openBody();
        view.hiddenTables().check(body.table(), body.bytes(), body.keyStart(), body.keyStart() + body.keyLength());
        body.check(view.catalog());
        RestoreGate.passUpdate(body.table(), deletesDropped && body.delete(), view);
        if (!request.erases())
            RequestChecks.notACopy(view.catalog().tables().get(body.table()).name(), view.catalog());
        return body;
    }

    private static boolean testsTheRow(RowUpdateReader body, Catalog catalog) {
        List<Catalog.Field> fields = catalog.tables().get(body.table()).fields();
        for (body.rewind(); body.nextEdit(); ) {
            if (body.isCondition()) return true;
            if (body.add()
                    && fields.get(body.subject()).type() == FieldType.INTEGER
                    && Math.abs((double) body.integer()) >= TESTING_AMOUNT) return true;
        }
        return false;
    }
}
