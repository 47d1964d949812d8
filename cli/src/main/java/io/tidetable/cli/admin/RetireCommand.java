package io.tidetable.cli.admin;

import io.tidetable.cli.command.OperatorCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Status;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "retire",
        description =
                "Declares a machine gone for good, so that nothing waits for it. This needs no quorum, and cannot be undone.")
public final class RetireCommand extends OperatorCommand {
    @Parameters(paramLabel = "NODE", description = "Its id, as status shows it.")
    private String node = "";

    @Option(
            names = "--force",
            description = "Retire it even if status does not list it, as may be so without a quorum.")
    private boolean force;

    @Override
    public void run(Operator client) {
        if (!force) {
            List<String> known = Futures.await(client.status()).nodes().stream()
                    .map(Status.NodeStatus::id)
                    .toList();
            if (known.isEmpty())
                throw new IllegalArgumentException(
                        "this node has not joined the cluster, so it cannot check the id; if it is right, add --force");
            if (!known.contains(node))
                throw new IllegalArgumentException("status lists no node '" + Printable.printable(node) + "', only "
                        + String.join(", ", known) + "; if the id is right, add --force");
        }
        client.admin().retire(node);
        report(
                "node " + Printable.printable(node) + " is retired",
                JsonObjects.object().put("node", node).put("state", "retired"));
    }
}
