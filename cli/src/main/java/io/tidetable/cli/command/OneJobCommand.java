package io.tidetable.cli.command;

import io.tidetable.client.Tidetable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that works on one of the cluster's jobs. */
public abstract class OneJobCommand extends DataCommand {
    @Option(
            names = "--job",
            paramLabel = "NAME",
            description = "The job. Default: the one that has the table, output or source that is named, or else main.")
    private @Nullable String job;

    /** The job that is meant without {@code --job}. */
    protected Tidetable impliedJob(Tidetable main) {
        return main;
    }

    @Override
    final Tidetable subject(Tidetable main) {
        return job == null ? impliedJob(main) : checked(main.job(job));
    }

    /** @throws IllegalArgumentException if the rest of the command is about another job than the named one */
    Tidetable checked(Tidetable named) {
        return named;
    }
}
