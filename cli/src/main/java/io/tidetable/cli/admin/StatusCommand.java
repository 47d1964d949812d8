package io.tidetable.cli.admin;

import io.tidetable.cli.command.OperatorCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.json.StatusJson;
import io.tidetable.wire.Status;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Shows the epoch, lag, nodes, copies, recovery and hot keys.")
public final class StatusCommand extends OperatorCommand {
    @Override
    public void run(Operator client) {
        Status status = Futures.await(client.status());
        report(StatusText.of(status), StatusJson.toText(status));
    }
}
