package io.tidetable.cli.node;

import io.tidetable.node.process.QueuedOutput;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.DevServer;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.tools.cluster.PortBlocks;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidetable dev}. */
@Command(
        name = "dev",
        sortOptions = false,
        description =
                "Runs one process in the foreground, with all three ports on loopback and one copy of the data, for laptops and tests.")
public final class DevCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "The folder for its data, which it keeps. Default: ${DEFAULT-VALUE}.")
    Path dir = Path.of("tidetable-dev");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port. Default: 7400, or another if that is in use.")
    Optional<Integer> basePort = Optional.empty();

    @Option(names = "--json", description = "Print the addresses as in cluster.json.")
    boolean json;

    @Mixin
    final Passed passed = new Passed();

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    /** The flags that are passed on as settings, and read there. */
    static final class Passed {
        @Option(
                names = "--job",
                paramLabel = "JAR",
                description = "The job to run. A used folder gets it as a deploy. Default: Tidewater.")
        String job = "";

        @Option(names = "--param", paramLabel = "NAME=VALUE", description = "A parameter of the job.")
        List<String> parameters = new ArrayList<>();

        @Option(
                names = "--interval",
                paramLabel = "TIME",
                description = "The batch interval of a new folder. Default: 500ms.")
        String interval = "";
    }

    @Override
    public Integer call() throws IOException {
        NodeCommand.prepareProcess();
        DevServer server = DevServer.start(dir, port(), Settings.ofFlags(command, "passed"));
        // All that was acknowledged is on the disk. A stop that was asked for is a success, though Java would exit with
        // the signal's number.
        Thread stop = new Thread(() -> QueuedOutput.halt(0));
        Runtime.getRuntime().addShutdownHook(stop);
        try (server) {
            describe(server.node());
            server.awaitEnd();
        } finally {
            Runtime.getRuntime().removeShutdownHook(stop);
        }
        return 0;
    }

    private int port() throws IOException {
        if (basePort.isPresent()) return basePort.get();
        OptionalInt usual = PortBlocks.usual(1);
        return usual.isPresent() ? usual.getAsInt() : PortBlocks.findFree(1);
    }

    private void describe(LocalNode node) {
        command.commandLine()
                .getErr()
                .println(
                        "tidetable: this development server keeps only one copy of its data. Do not use it in production.");
        PrintWriter out = command.commandLine().getOut();
        if (json) out.print(ClusterFolder.json(List.of(node)));
        else
            out.printf(
                    "Serving. Ctrl-C stops it.%n  commands   --dir %s%n  Java       %s%n  HTTP       http://%s%n  Redis      %s%n",
                    node.dir(),
                    node.address(),
                    node.address().http(),
                    node.address().resp());
        out.flush();
    }
}
