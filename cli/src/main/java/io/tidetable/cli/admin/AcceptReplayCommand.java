package io.tidetable.cli.admin;

import io.tidetable.cli.command.OneJobCommand;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import picocli.CommandLine.Command;

@Command(
        name = "accept-replay",
        description =
                "Accepts the rows of partitions whose replay differed from the first run, so that epochs and moves go on.")
public final class AcceptReplayCommand extends OneJobCommand {
    @Override
    public void run(Tidetable client) {
        client.admin().acceptReplay();
        report(
                "accepted; any partition whose replay differed is served again from the next epoch",
                JsonObjects.object().put("accepted", true));
    }
}
