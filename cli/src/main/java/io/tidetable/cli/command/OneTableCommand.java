package io.tidetable.cli.command;

import io.tidetable.client.JobId;
import io.tidetable.client.Tidetable;

/** A command that works on the job that has a table. It needs {@code --job} only for a named job's dead letters. */
public abstract class OneTableCommand extends OneJobCommand {
    /** As the catalog names it. */
    protected abstract String table();

    @Override
    protected final Tidetable impliedJob(Tidetable main) {
        return main.jobOf(table());
    }

    @Override
    final Tidetable checked(Tidetable named) {
        JobId owner = named.jobOf(table()).jobId();
        if (owner.equals(named.jobId())) return named;
        throw new IllegalArgumentException("'" + table() + "' belongs to job '" + owner.name() + "', and not to job '"
                + named.jobId().name() + "'");
    }
}
