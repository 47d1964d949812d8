package io.tidetable.cli.command;

import io.tidetable.client.Tidetable;
import java.io.IOException;
import picocli.CommandLine;

/** A command that works through a client, and so needs a node that has joined its cluster. */
public abstract class DataCommand extends ReportingCommand {
    public abstract void run(Tidetable client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (Tidetable client = cluster.connect()) {
            run(subject(client));
        }
        return CommandLine.ExitCode.OK;
    }

    /** The client that {@link #run} is given. */
    Tidetable subject(Tidetable main) {
        return main;
    }
}
