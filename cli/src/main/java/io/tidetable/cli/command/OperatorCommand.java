package io.tidetable.cli.command;

import io.tidetable.client.Operator;
import java.io.IOException;
import picocli.CommandLine;

/** A command that any running node answers, with or without a quorum. */
public abstract class OperatorCommand extends ReportingCommand {
    public abstract void run(Operator client);

    @Override
    public final Integer call() throws IOException {
        try (Operator client = Operator.of(cluster.clientOptions())) {
            run(client);
        }
        return CommandLine.ExitCode.OK;
    }
}
