package io.tidetable.cli.node;

import io.tidetable.consensus.NewCluster;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.settings.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidetable found}. */
@Command(
        name = "found",
        sortOptions = false,
        description = {
            "Founds a new, empty cluster on nodes that are running. It reads the seeds and secrets as a node does.",
            "Run it once, by hand. In a start-up script it would found again when volumes fail to mount."
        })
public final class FoundCommand implements Callable<Integer> {
    static final class Cluster {
        @Option(names = "--seeds", paramLabel = "HOST:PORT,...", description = "The nodes' seeds.")
        Optional<String> seeds = Optional.empty();

        @Option(names = "--secrets", paramLabel = "DIR", description = "The nodes' secrets folder.")
        Optional<Path> secrets = Optional.empty();
    }

    @Option(names = "--config", paramLabel = "FILE", description = "Any node's settings file.")
    Optional<Path> file = Optional.empty();

    @Mixin
    final Cluster flags = new Cluster();

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Units.Seconds.class,
            description = "How long to wait for the first five seeds. Default: 60s.")
    Duration timeout = Duration.ofMinutes(1);

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        NodeSettings settings = NodeSettings.of(file, Settings.ofFlags(command, "flags"));
        try (var cluster = new NewCluster(
                settings.seedList(),
                Optional.of(settings.secretsFolder().checked().controlTls()))) {
            command.commandLine()
                    .getOut()
                    .println(
                            switch (cluster.found(timeout)) {
                                case FOUNDED ->
                                    "Founded the cluster. It serves once as many nodes have joined as there are seeds.";
                                case NOT_NEW, REFUSED ->
                                    throw new IOException("nothing was founded, since " + cluster.obstacle());
                                case WAITING ->
                                    throw new IOException("the cluster has not formed: " + cluster.obstacle());
                            });
        }
        return 0;
    }
}
