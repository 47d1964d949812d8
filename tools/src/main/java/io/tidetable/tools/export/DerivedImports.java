package io.tidetable.tools.export;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.util.List;

/**
 * Remembers the imports into tables that the job may derive from other tables' changes. The imported rows may already count those
 * other tables' rows, and only the user knows whether they do.
 */
public record DerivedImports(Tidetable client, Catalog catalog) {
    /** A stream without events in a table's import source. Its offset is 1 once rows have been imported. */
    private static final String MARK = "imported";

    /** Call it before any row is sent to the table. */
    public void note(String table) {
        boolean mayBeDerived = catalog.names().tables().stream().anyMatch(base -> mayDerive(table, base));
        if (mayBeDerived && !isMarked(table))
            Futures.await(client.send(MARK, 0, 1, new EventBatch(client.source(Catalog.IMPORT_PREFIX + table))));
    }

    /** For an import into the table that does not say whether its rows are changes. */
    public void requireNoneFrom(String base) throws IOException {
        for (String table : catalog.names().tables())
            if (mayDerive(table, base) && mayBeMarked(table))
                throw new IOException(("the job takes the changes of '%s', and table '%s' may hold imported rows that"
                                + " count these rows already. Nothing was sent. If it does, add --no-changes. If the job"
                                + " is to fold these rows, add --changes")
                        .formatted(base, table));
    }

    /**
     * The catalog does not say where changes lead, so they may reach any table that a stage or a timer writes. An account whose rights
     * are limited to some tables is shown no duties.
     */
    boolean mayDerive(String table, String base) {
        if (table.equals(base)
                || Catalog.isBuiltIn(table)
                || catalog.feeds().filling(table).isPresent()) return false;
        List<Duty> duties = catalog.duties();
        return takesChanges(base)
                && (duties.isEmpty() || duties.contains(new Duty(Duty.Kind.WRITERS, table)) || catalog.hasTimers());
    }

    boolean takesChanges(String table) {
        return catalog.duties().isEmpty()
                ? catalog.isWatched(catalog.tableIndex(table))
                : catalog.duties().contains(new Duty(Duty.Kind.CHANGES, table));
    }

    private boolean mayBeMarked(String table) {
        try {
            return isMarked(table);
        } catch (RefusedException e) {
            if (e.reason() == Refusal.FORBIDDEN) return true;
            throw e;
        }
    }

    private boolean isMarked(String table) {
        return Futures.await(client.position(Catalog.IMPORT_PREFIX + table, MARK)) > 0;
    }
}
