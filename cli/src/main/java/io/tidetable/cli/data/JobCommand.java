package io.tidetable.cli.data;

import io.tidetable.client.Tidetable;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "job",
        description = "Shows or changes the running job.",
        subcommands = {JobCommand.Show.class, JobCommand.Deploy.class})
public final class JobCommand {
    @Command(name = "show", description = "Shows the running job's version and parameters, with secrets hidden.")
    static final class Show extends DataCommand {
        @Override
        void run(Tidetable client) {
            var job = new JobSummary(client.admin().job());
            report(job.text(), job.json());
        }
    }

    static final class DutyConverter implements CommandLine.ITypeConverter<Duty> {
        @Override
        public Duty convert(String text) {
            try {
                return Duty.parse(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        }
    }

    @Command(
            name = "deploy",
            description =
                    "Switches to this job at an epoch boundary, and keeps the state and the parameters. Deploying the old jar rolls back.")
    static final class Deploy extends DataCommand {
        @Parameters(paramLabel = "JAR", arity = "0..1", description = "Default: the running jar, to change parameters.")
        private @Nullable Path jar;

        @Option(names = "--param", paramLabel = "K=V", description = "A job parameter to add or change.")
        private Map<String, String> parameters = new LinkedHashMap<>();

        @Option(
                names = "--drop-param",
                paramLabel = "NAME",
                description = "A running parameter that is not to carry over, or a prefix such as 'kafka.events.*'.")
        private Set<String> dropped = new LinkedHashSet<>();

        @Option(
                names = "--drop",
                paramLabel = "KIND:NAME",
                converter = DutyConverter.class,
                description = "Accept that the new job lacks this: writers:TABLE, timer:TABLE.FIELD, changes:TABLE,"
                        + " stage:TABLE.STAGE or sink:OUTPUT. A refused deploy lists the ones that it needs.")
        private Set<Duty> droppedDuties = new LinkedHashSet<>();

        @Override
        void run(Tidetable client) throws IOException {
            var named = parameters.entrySet().stream()
                    .map(entry -> new JobSpec.Parameter(entry.getKey(), entry.getValue()))
                    .toList();
            if (jar == null && named.isEmpty() && dropped.isEmpty())
                throw new IOException("name a jar, or a parameter to change");
            Deployment deployment =
                    jar == null ? Deployment.ofParameters(named) : Deployment.of(new JobSpec(read(jar), named));
            client.admin().deploy(deployment.withoutParameters(dropped).dropping(droppedDuties));
            var job = new JobSummary(client.admin().job());
            report("deployed as " + job.text(), job.json());
        }

        private static byte[] read(Path jar) throws IOException {
            if (!Files.isRegularFile(jar) || Files.size(jar) > Limits.JAR_BYTES)
                throw new IOException(jar + " is not a file of at most " + Limits.JAR_BYTES + " bytes");
            return Files.readAllBytes(jar);
        }
    }
}
