package io.tidetable.cli.node;

import io.tidetable.node.Server;
import io.tidetable.node.jobs.Assignment;
import io.tidetable.node.jobs.Lifeline;
import io.tidetable.node.jobs.Parentage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The process that a node starts for a named job. */
@Command(
        name = "job-process",
        hidden = true,
        description = "Runs a named job for the node that starts it. Not for use by hand.")
public final class JobProcessCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The job's name, for lists of processes.")
    String name = "";

    @Override
    public Integer call() throws IOException {
        InputStream fromNode = System.in;
        // The job's code must not read what the node sends.
        System.setIn(InputStream.nullInputStream());
        Assignment task = Assignment.read(fromNode);
        var parentage = new Parentage.OfJob(task, Lifeline.hold(fromNode));
        NodeSettings settings = NodeSettings.of(task);
        return NodeCommand.serve(
                new Server(settings.config(Optional.of(task.founding())), parentage), settings.shared.handoverLimit);
    }
}
