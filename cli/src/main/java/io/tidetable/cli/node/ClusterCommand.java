package io.tidetable.cli.node;

import io.tidetable.node.DataFolder;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.tools.cluster.PortBlocks;
import io.tidetable.tools.settings.ClusterSize;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.settings.SharedSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidetable cluster}. */
@Command(
        name = "cluster",
        description = "Starts and stops a cluster on this machine.",
        subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
public final class ClusterCommand {
    private static final Duration CATCH_UP = Duration.ofSeconds(10);
    private static final List<String> TEMPORARY = List.of("/tmp", "/dev/shm");

    @Command(
            name = "start",
            sortOptions = false,
            abbreviateSynopsis = true,
            description = {
                "Starts a cluster on loopback, one process a node, and returns once it serves.",
                "On a used folder it starts the nodes that are not running. The folder remembers settings; running nodes keep theirs."
            })
    @SuppressWarnings("NullAway.Init")
    static final class Start implements Callable<Integer> {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path dir;

        @Option(
                names = "--nodes",
                paramLabel = "N",
                description = "Five or more. A larger number than the folder has adds nodes.")
        Optional<Integer> nodes = Optional.empty();

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first port; each node takes ten. Default: 7400, or others if those are in use.")
        Optional<Integer> basePort = Optional.empty();

        @Option(names = "--json", description = "Print the nodes as in cluster.json.")
        boolean json;

        @Option(
                names = "--data-in-memory",
                description =
                        "Accept a new folder on tmpfs, for a trial. All data is then lost when the machine stops.")
        boolean dataInMemory;

        @Mixin
        final SharedSettings shared = new SharedSettings();

        @Spec
        CommandSpec command;

        @Override
        public Integer call() throws IOException {
            if (!dataInMemory && !new ClusterFolder(dir).isUsed()) requireDiskUnlessTemporary();
            OptionalInt port = basePort.map(OptionalInt::of).orElse(OptionalInt.empty());
            if (port.isEmpty() && !new ClusterFolder(dir).isUsed())
                port = PortBlocks.usual(nodes.orElse(ClusterSize.MIN_NODES));
            LocalCluster cluster = LocalCluster.start(
                    dir,
                    new LocalCluster.Options(
                            nodes.map(OptionalInt::of).orElse(OptionalInt.empty()),
                            port,
                            Settings.ofFlags(command, "shared"),
                            LocalCluster.Options.DEFAULTS.timeout()),
                    List.of(),
                    CATCH_UP);
            for (String problem : cluster.whyStale())
                command.commandLine().getErr().println("tidetable: " + problem);
            PrintWriter out = command.commandLine().getOut();
            if (json) out.print(ClusterFolder.json(cluster.nodes()));
            else describe(cluster, out);
            out.flush();
            return 0;
        }

        /** Whoever names a temporary folder expects to lose it, and gets only a warning. */
        private void requireDiskUnlessTemporary() throws IOException {
            Path existing = dir.toAbsolutePath().normalize();
            if (TEMPORARY.stream().anyMatch(existing::startsWith)) return;
            while (Files.notExists(existing)) existing = Objects.requireNonNull(existing.getParent());
            Optional<String> danger = DataFolder.inMemory(existing);
            if (danger.isPresent())
                throw new IOException(danger.get() + ": name a folder on a disk, or add --data-in-memory for a trial");
        }

        private static void describe(LocalCluster cluster, PrintWriter out) {
            String columns = "%-5s %-8s %-16s %-16s %s%n";
            out.printf("The cluster in %s serves.%n", cluster.dir());
            out.printf(columns, "node", "pid", "clients", "http", "redis");
            for (LocalNode node : cluster.nodes())
                out.printf(
                        columns,
                        node.id(),
                        node.pid(),
                        node.address(),
                        node.address().http(),
                        node.address().resp());
        }
    }

    @Command(name = "stop", description = "Stops a local cluster's processes. Its data stays.")
    @SuppressWarnings("NullAway.Init")
    static final class Stop implements Callable<Integer> {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's folder.")
        Path dir;

        @Option(names = "--json", description = "Print the number of nodes stopped as JSON.")
        boolean json;

        @Spec
        CommandSpec command;

        @Override
        public Integer call() throws IOException {
            int stopped = LocalCluster.open(dir).stop();
            command.commandLine()
                    .getOut()
                    .println(json ? "{\"stopped\": " + stopped + "}" : "Stopped " + stopped + " nodes.");
            return 0;
        }
    }
}
