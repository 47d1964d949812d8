package io.tidetable.cli.command;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.settings.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a client command finds its cluster and proves who it is. */
public final class ClusterOptions {
    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a cluster on this machine.")
    private @Nullable Path dir;

    @Option(names = "--connect", paramLabel = "HOST:PORT", split = ",", description = "Some of the cluster's nodes.")
    private List<String> connect = new ArrayList<>();

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            defaultValue = "${env:TIDETABLE_CREDENTIALS}",
            description =
                    "A file that holds ACCOUNT:SECRET. Default: $$TIDETABLE_CREDENTIALS, or the admin's in --dir.")
    private @Nullable Path credentials;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:TIDETABLE_CA}",
            description = "Use TLS, and trust this PEM certificate authority. Default: $$TIDETABLE_CA.")
    private @Nullable Path authority;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Units.Seconds.class,
            description = "The deadline of each request. Default: 10s.")
    private Duration timeout = Duration.ofSeconds(10);

    @Option(names = "--json", description = "Print only JSON on standard output.")
    private boolean json;

    public boolean json() {
        return json;
    }

    public ClientOptions clientOptions() throws IOException {
        if ((dir == null) == connect.isEmpty()) throw usage("give either --dir DIR or --connect HOST:PORT,...");
        if (timeout.compareTo(Duration.ofDays(1)) > 0) throw usage("--timeout takes at most a day");
        ClientOptions options =
                (dir != null ? new ClusterFolder(dir).clientOptions() : ClientOptions.of(connect)).withTimeout(timeout);
        if (credentials != null) options = options.withCredentials(Credentials.read(credentials));
        return authority != null ? options.withTrustedAuthority(authority) : options;
    }

    public Tidetable connect() throws IOException {
        return Tidetable.connect(clientOptions());
    }

    private RuntimeException usage(String message) {
        return new CommandLine.ParameterException(
                Objects.requireNonNull(command).commandLine(), message);
    }
}
