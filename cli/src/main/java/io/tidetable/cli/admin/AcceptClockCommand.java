package io.tidetable.cli.admin;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.jobs.NamedJob;
import picocli.CommandLine.Command;

@Command(
        name = "accept-clock",
        description =
                "Says that the nodes' clocks are right, as after a long stop. Batch time jumps to them, and rows that are due expire for good.")
public final class AcceptClockCommand extends DataCommand {
    @Override
    public void run(Tidetable client) {
        client.admin().acceptClock();
        for (NamedJob job : client.map().jobs().jobs())
            if (!job.isStarting()) client.job(job.name()).admin().acceptClock();
        report(
                "accepted; batch time follows the clocks from the next epoch",
                JsonObjects.object().put("accepted", true));
    }
}
