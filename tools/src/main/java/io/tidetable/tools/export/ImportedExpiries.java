package io.tidetable.tools.export;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.OverlapException;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.jobs.Feed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Keeps a derived table from a backup apart from base rows that have expired since. It counts those rows, and would never hear of
 * their expiry: either they were left out, or the import replaces what their expiry has done.
 */
public record ImportedExpiries(Tidetable client, Catalog catalog) {
    /** A stream without events in a table's import source. Its state is the earliest deadline that an imported line has had. */
    private static final String MARK = "import-first-expiry";

    /** For rows that are no changes, because what derives from them counts them already. */
    public void requireNoneLeftOut(String base, long leftOut, boolean restartsLifetimes) throws IOException {
        if (leftOut == 0 || !derived().takesChanges(base)) return;
        String revival = restartsLifetimes ? "take \"expired\": true out of their lines" : "add --restart-lifetimes";
        throw new IOException(
                ("%d rows have expired, and with --no-changes the tables that derive from '%s' would count"
                                + " them for good. Nothing was sent. To bring the rows back until they expire again, %s. To keep"
                                + " them gone, use restore, or import this table alone, with --changes")
                        .formatted(leftOut, base, revival));
    }

    /** Call it before any row is sent to the table. */
    public void note(String base, long firstDeadline) {
        if (firstDeadline == Long.MAX_VALUE || !catalog.isWatched(catalog.tableIndex(base))) return;
        var state = new StreamState(
                ByteBuffer.allocate(Long.BYTES).putLong(firstDeadline).array());
        for (var mark = mark(client, base); firstDeadline < deadlineIn(mark); mark = mark(client, base)) {
            var empty = new EventBatch(client.source(Catalog.IMPORT_PREFIX + base));
            try {
                Futures.await(client.send(MARK, mark.nextOffset(), mark.nextOffset() + 1, empty, state));
            } catch (ConflictException | OverlapException _) {
                // Another import has moved the mark, so it is read again.
            }
        }
    }

    /**
     * Call it before and after the table's rows are sent, since a base row can expire meanwhile.
     *
     * @param outcome says whether they have been sent
     */
    public void requireNoneCountedBy(String table, String outcome) throws IOException {
        for (String watched : catalog.names().tables()) {
            if (!derived().mayDerive(table, watched)) continue;
            Optional<Feed> feed = catalog.feeds().filling(watched);
            String base = feed.map(Feed::upstream).orElse(watched);
            Catalog.Table shown = catalog.tables().get(catalog.tableIndex(watched));
            // An account sees neither the fields nor the TTL of a table on which it has no right.
            boolean mayExpire = feed.isPresent()
                    || shown.expiryMillis() > 0
                    || shown.fields().isEmpty();
            if (mayExpire && mayHaveExpired(base))
                throw new IOException(("'%s' may derive from '%2$s', and rows that were imported into '%2$s' may have"
                                + " expired. %3$s. If these rows count those, they would do so for good: import '%2$s'"
                                + " again with --restart-lifetimes first. Then, or if they do not, add --ignore-expiries")
                        .formatted(table, base, outcome));
        }
    }

    private boolean mayHaveExpired(String base) {
        try {
            Tidetable job = client.jobOf(base);
            return job.hasTable(base) && deadlineIn(mark(job, base)) <= System.currentTimeMillis();
        } catch (RefusedException e) {
            if (e.reason() == Refusal.FORBIDDEN) return true;
            throw e;
        }
    }

    private DerivedImports derived() {
        return new DerivedImports(client, catalog);
    }

    private static Reply.StreamOffset mark(Tidetable job, String table) {
        return Futures.await(job.stream(Catalog.IMPORT_PREFIX + table, MARK));
    }

    private static long deadlineIn(Reply.StreamOffset mark) {
        byte[] state = mark.state().bytes();
        return state.length == Long.BYTES ? ByteBuffer.wrap(state).getLong() : Long.MAX_VALUE;
    }
}
