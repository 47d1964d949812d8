package io.tidetable.cli.data;

import io.tidetable.client.Tidetable;
import picocli.CommandLine.Command;

@Command(
        name = "accept-clock",
        description =
                "Says that the nodes' clocks are right, as after a long stop. Batch time jumps to them, and rows that are due expire for good.")
public final class AcceptClockCommand extends DataCommand {
    @Override
    void run(Tidetable client) {
        client.admin().acceptClock();
        report("accepted; batch time follows the clocks from the next epoch", object().put("accepted", true));
    }
}
