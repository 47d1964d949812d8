package io.tidetable.cli.admin;

import io.tidetable.cli.command.OperatorCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.json.StatusJson;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.JobStatus;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows the epoch, lag, nodes, copies, recovery and hot keys.")
public final class StatusCommand extends OperatorCommand {
    @Option(names = "--job", paramLabel = "NAME", description = "Show this job alone. Default: all jobs.")
    private @Nullable String job;

    @Override
    public void run(Operator client) {
        Status status = Futures.await(job == null ? client.status() : client.status(job));
        var text = new StringJoiner("\n\n").add(StatusText.of(status));
        for (JobStatus named : status.jobs().stream().skip(1).toList())
            if (!cluster.json() && named.hasController())
                text.add(client.status(named.name())
                        .thenApply(StatusText::of)
                        .exceptionally(_ -> "Job " + named.name() + " does not answer")
                        .join());
        report(text.toString(), StatusJson.toText(status));
    }
}
