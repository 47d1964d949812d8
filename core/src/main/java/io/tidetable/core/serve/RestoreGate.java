package io.tidetable.core.serve;

import io.tidetable.core.read.View;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.StreamKind;

/** Keeps writes out while a restore loads the tables, and keeps clients off the tables that a restore has replaced. */
final class RestoreGate {
    static final class Closed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final Refusal reason;

        private Closed(Refusal reason, String message) {
            super(message);
            this.reason = reason;
        }

        Reply.Refused refusal(long id) {
            return new Reply.Refused(id, reason, String.valueOf(getMessage()));
        }
    }

    private RestoreGate() {}

    /** A client that connected before a restore still has a table's old number. This refusal makes the client fetch the map. */
    static void passTable(int table, View view) {
        if (view.replaced(table))
            throw new Closed(Refusal.NOT_OWNER, "this table has been dropped, or a restore has replaced this table");
    }

    /** The restore would write over an update. A dropped table takes only the deletes that are meant to free its rows. */
    static void passUpdate(int table, boolean freesDropped, View view) {
        if (!freesDropped) passTable(table, view);
        if (view.beingRestored()) throw unfinished();
    }

    /** An event would meet rows that are yet to come, so only the restore's own streams pass, and the feeds' positions. */
    static void passBatch(Request.Produce batch, View view) {
        Catalog.Source source = view.catalog().sources().get(batch.source());
        if (!view.beingRestored() && batch.count() > 0 && source.kind().writesDerived())
            throw new Closed(Refusal.INVALID, "only a restore may write to '" + source.name() + "'");
        if (!view.beingRestored() || StreamKind.of(batch.stream()) == StreamKind.RESTORE) return;
        if (batch.count() > 0 || !batch.stream().equals(Feed.STREAM)) throw unfinished();
    }

    /** A scan has no stale mark, so a part of a table would pass for all of it. The restore itself must scan, and has the admin right. */
    static void passPin(Request.Pin pin, Caller caller, View view) {
        if (view.beingRestored() && pin.leaseMillis() > 0 && !caller.isAdmin())
            throw new Closed(Refusal.INVALID, "a restore has not finished, so the tables are only partly there");
    }

    /** Only the job writes to an output, except that a restore loads what Kafka's sinks may have yet to write. */
    static boolean restoresOutput(Request.Produce batch, View view) {
        return view.beingRestored()
                && view.catalog().sources().get(batch.source()).kind() instanceof SourceKind.Import(String table)
                && Outputs.isLog(table);
    }

    private static Closed unfinished() {
        return new Closed(Refusal.UNAVAILABLE, "a restore of this cluster has not finished");
    }
}
