package io.tidetable.cli.admin;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.WatchDates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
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
        public void run(Tidetable client) {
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

        @Option(
                names = "--again",
                description = "Deploy the running jar and parameters as they are, as after an upgrade.")
        private boolean again;

        @Option(
                names = "--changes-since",
                paramLabel = "TABLE=TIME",
                description = "If status asks for it after an upgrade: when the job began to take the table's changes,"
                        + " such as 2026-03-01T12:00:00Z, or 'always'.")
        private Map<String, String> changesSince = new LinkedHashMap<>();

        @Override
        public void run(Tidetable client) throws IOException {
            var named = parameters.entrySet().stream()
                    .map(entry -> new JobSpec.Parameter(entry.getKey(), entry.getValue()))
                    .toList();
            if (jar == null && named.isEmpty() && dropped.isEmpty() && changesSince.isEmpty() && !again)
                throw new IOException("name a jar, or a parameter to change, or say --again");
            Deployment deployment =
                    jar == null ? Deployment.ofParameters(named) : Deployment.of(new JobSpec(read(jar), named));
            var dates = changesSince.entrySet().stream()
                    .map(entry -> new Deployment.ChangesSince(entry.getKey(), millisOf(entry.getValue())))
                    .toList();
            client.admin()
                    .deploy(deployment
                            .withoutParameters(dropped)
                            .dropping(droppedDuties)
                            .withChangesSince(dates));
            var job = new JobSummary(client.admin().job());
            report("deployed as " + job.text(), job.json());
        }

        private static long millisOf(String time) {
            try {
                return time.equals("always")
                        ? WatchDates.ALWAYS
                        : Instant.parse(time).toEpochMilli();
            } catch (DateTimeException | ArithmeticException _) {
                throw new IllegalArgumentException(
                        "--changes-since takes a time such as 2026-03-01T12:00:00Z, or 'always', not '" + time + "'");
            }
        }

        private static byte[] read(Path jar) throws IOException {
            if (!Files.isRegularFile(jar) || Files.size(jar) > Limits.JAR_BYTES)
                throw new IOException(jar + " is not a file of at most " + Limits.JAR_BYTES + " bytes");
            return Files.readAllBytes(jar);
        }
    }
}
