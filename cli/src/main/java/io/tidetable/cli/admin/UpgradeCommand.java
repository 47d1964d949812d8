package io.tidetable.cli.admin;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.Status;
import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "upgrade",
        description = "Shows or ends a rolling upgrade.",
        subcommands = {UpgradeCommand.Show.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
    @Command(name = "status", description = "Shows each node's release, and whether the upgrade can be finalized.")
    public static final class Show extends DataCommand {
        @Override
        public void run(Tidetable client) {
            Status status = Futures.await(client.status());
            Status.Upgrade upgrade = status.upgrade();
            List<Status.NodeStatus> nodes = status.nodes().stream()
                    .filter(node -> !node.state().equals("retired"))
                    .toList();
            boolean canFinalize = upgrade.canFinalize() && !status.controller().isEmpty();
            String obstacle = status.controller().isEmpty() ? "no controller can be reached" : upgrade.obstacle();
            ObjectNode json = JsonObjects.object().put("active", upgrade.active());
            ArrayNode listed = json.putArray("nodes");
            nodes.forEach(node -> listed.addObject().put("id", node.id()).put("release", node.release()));
            json.put("can_finalize", canFinalize).put("obstacle", obstacle);
            String next = canFinalize
                    ? "All nodes run a later release. They can go back until you run: tidetable upgrade finalize"
                    : obstacle.isEmpty()
                            ? "There is nothing to finalize."
                            : "Nothing can be finalized now: " + obstacle;
            report(
                    "The cluster works as %s.%n%s%n%s"
                            .formatted(upgrade.active(), Printable.printable(next), StatusText.ofReleases(nodes)),
                    json);
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Turns on the new release's format and features, once all nodes run it. After this, no node can go back.")
    public static final class Finalize extends DataCommand {
        @Override
        public void run(Tidetable client) {
            client.admin().finalizeUpgrade();
            String active = Futures.await(client.status()).upgrade().active();
            report(
                    "the cluster works as " + active + ", and no node can go back to an earlier release",
                    JsonObjects.object().put("active", active));
        }
    }
}
