package io.tidetable.cli.admin;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description =
                "Moves a node's partitions, copies and vote to other nodes, live, and returns once it holds none. Five other nodes must be up.")
public final class DrainCommand extends DataCommand {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int POLLS_BETWEEN_REMARKS = 20;

    @Parameters(paramLabel = "NODE", description = "Its id, as status shows it.")
    private String node = "";

    @Option(names = "--undo", description = "Let the node take partitions again.")
    private boolean undo;

    @Option(names = "--no-wait", description = "Return once the moves have begun.")
    private boolean noWait;

    @Override
    public void run(Tidetable client) {
        client.admin().drain(node, !undo);
        String state = undo ? "taking partitions again" : noWait ? "draining" : awaitDrained(client);
        report(
                "node " + Printable.printable(node) + " is " + state,
                JsonObjects.object().put("node", node).put("state", state));
    }

    private String awaitDrained(Tidetable client) {
        for (int polls = 1; ; polls++) {
            LockSupport.parkNanos(POLL.toNanos());
            Status status = Futures.await(client.status());
            if (status.controller().isEmpty()) continue;
            Status.NodeStatus found = status.nodes().stream()
                    .filter(each -> each.id().equals(node))
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException("node " + node + " left before it was drained"));
            if (found.state().equals("drained")) return found.state();
            if (!found.state().equals("draining"))
                throw new IllegalStateException("node " + node + " is " + found.state() + ", and no longer draining");
            long staying = status.nodes().stream()
                    .filter(each -> each.state().equals("up") || each.state().equals("slow"))
                    .count();
            if (found.voter() && !found.holdsCopies() && staying < ControlLog.VOTERS)
                throw new IllegalStateException(
                        "node " + node + " holds no copies, but must stay a voter while only " + staying
                                + " other nodes are up. Do not remove it yet: bring nodes back or add some, and run this again");
            if (polls % POLLS_BETWEEN_REMARKS == 0)
                remark("it still owns " + found.owned() + " partitions, and is follower of " + found.inherited()
                        + (found.voter() ? "; it is still a voter" : "")
                        + (status.problems().isEmpty() ? "" : "; " + String.join("; ", status.problems())));
        }
    }
}
