package io.tidetable.cli.data;

import io.tidetable.client.Tidetable;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "job", description = "Changes the running job.", subcommands = JobCommand.Deploy.class)
public final class JobCommand {
    @Command(
            name = "deploy",
            description =
                    "Switches to this job at an epoch boundary, and keeps the state. Deploying the old jar rolls back.")
    static final class Deploy extends DataCommand {
        @Parameters(paramLabel = "JAR")
        private Path jar = Path.of("");

        @Option(
                names = "--param",
                paramLabel = "K=V",
                description = "A job parameter. The running job's are not carried over.")
        private Map<String, String> parameters = new LinkedHashMap<>();

        @Override
        void run(Tidetable client) throws IOException {
            if (!Files.isRegularFile(jar) || Files.size(jar) > Limits.JAR_BYTES)
                throw new IOException(jar + " is not a file of at most " + Limits.JAR_BYTES + " bytes");
            var named = parameters.entrySet().stream()
                    .map(entry -> new JobSpec.Parameter(entry.getKey(), entry.getValue()))
                    .toList();
            client.admin().deploy(new JobSpec(Files.readAllBytes(jar), named));
            int version = client.admin().job().version();
            report("deployed as job version " + version, object().put("job_version", version));
        }
    }
}
