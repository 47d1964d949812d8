package io.tidetable.cli.data;

import io.tidetable.client.Tidetable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "retire",
        description =
                "Declares a machine gone for good, so that nothing waits for it. This needs no quorum, and cannot be undone.")
public final class RetireCommand extends DataCommand {
    @Parameters(paramLabel = "NODE", description = "Its id, as status shows it.")
    private String node = "";

    @Override
    void run(Tidetable client) {
        client.admin().retire(node);
        report(
                "node " + printable(node) + " is retired",
                object().put("node", node).put("state", "retired"));
    }
}
