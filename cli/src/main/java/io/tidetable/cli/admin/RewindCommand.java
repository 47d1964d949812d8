package io.tidetable.cli.admin;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.source.Rewind;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rewind",
        description = {
            "Has a source read its Kafka topics from another place, earlier or later.",
            "Rows stay as they are, so a record that is read again is applied again."
        })
public final class RewindCommand extends OneJobCommand {
    @Parameters(paramLabel = "SOURCE")
    private String source = "";

    @Option(
            names = "--to",
            required = true,
            paramLabel = "WHERE",
            description = "earliest, latest, a time such as 2027-01-05T12:00:00Z, or offsets such as 0:120,1:97.")
    private String where = "";

    @Option(names = "--topic", paramLabel = "NAME", description = "Only this topic. Default: all of the source's.")
    private @Nullable String topic;

    @Override
    public void run(Tidetable client) {
        Reply.CurrentJob running = client.admin().job();
        List<Reply.StreamOffset> streams = client.withSnapshot(Snapshot::streams);
        List<JobSpec.Parameter> starts = Rewind.parameters(
                source, topic, where, running.job().parameters(), client.map().catalog(), streams);
        client.admin().changeParameters(starts, running);
        var job = new JobSummary(client.admin().job());
        report("source '" + source + "' goes on from " + where + ", as " + job.text(), job.json());
    }

    @Override
    protected Tidetable impliedJob(Tidetable main) {
        return Futures.await(main.jobOfSourceAsync(source));
    }
}
