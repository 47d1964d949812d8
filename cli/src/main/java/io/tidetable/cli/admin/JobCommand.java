package io.tidetable.cli.admin;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.cli.command.ShellWords;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.StatusJson;
import io.tidetable.tools.settings.Units;
import io.tidetable.tools.text.JsonObjects;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import io.tidetable.wire.catalog.DutyChange;
import io.tidetable.wire.catalog.FieldAnswers;
import io.tidetable.wire.catalog.WatchDates;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobResources;
import io.tidetable.wire.jobs.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "job",
        description = "Lists, deploys, pauses, rolls back and removes jobs.",
        subcommands = {
            JobCommand.ListJobs.class,
            JobCommand.Show.class,
            JobCommand.Deploy.class,
            JobCommand.Pause.class,
            JobCommand.Resume.class,
            JobCommand.RollBack.class,
            JobCommand.Remove.class
        })
public final class JobCommand {
    @Command(name = "list", description = "Lists the jobs with their versions, states, epochs and tables.")
    static final class ListJobs extends DataCommand {
        @Override
        public void run(Tidetable client) {
            List<JobStatus> jobs = jobsOf(client);
            report(StatusText.ofJobs(jobs), StatusJson.ofJobs(jobs));
        }
    }

    abstract static class OnNamedJob extends DataCommand {
        @Parameters(paramLabel = "NAME", description = "The job.")
        String name = "";

        void reportState(String state) {
            report(
                    "job " + name + " is " + state,
                    JsonObjects.object().put("name", name).put("state", state));
        }
    }

    @Command(
            name = "pause",
            description = "Has a job take no events and fire no timers. Reads go on, and by default so do updates.")
    static final class Pause extends OnNamedJob {
        @Option(
                names = "--updates",
                description = "Refuse updates too, so that the next backup holds all that were acknowledged.")
        private boolean updates;

        @Override
        public void run(Tidetable client) {
            if (updates) client.job(name).admin().pauseWithUpdates();
            else client.jobs().pause(name);
            reportState(JobStatus.PAUSED);
        }
    }

    @Command(name = "resume", description = "Has a paused job go on where it stopped.")
    static final class Resume extends OnNamedJob {
        @Override
        public void run(Tidetable client) {
            client.jobs().resume(name);
            reportState(JobStatus.RUNNING);
        }
    }

    @Command(
            name = "rollback",
            description = "Goes back to the jar and parameters from before the job's last deploy, and keeps the rows.")
    static final class RollBack extends OnNamedJob {
        @Spec
        private @Nullable CommandSpec command;

        @Option(
                names = "--drop",
                paramLabel = "KIND:NAME",
                converter = DutyConverter.class,
                description =
                        "Accept that the earlier job lacks this, as for a deploy. A refused rollback lists the ones that it needs.")
        private Set<Duty> droppedDuties = new LinkedHashSet<>();

        @Option(names = "--undo", description = "Return to the version that the last rollback left.")
        private boolean undo;

        @Mixin
        private FieldFlags fields = new FieldFlags();

        @Override
        public void run(Tidetable client) {
            try {
                if (undo) client.jobs().undoRollBack(name, fields.beside(droppedDuties));
                else client.jobs().rollBack(name, fields.beside(droppedDuties));
            } catch (RefusedException e) {
                String flags =
                        DutyChange.flagsAskedBy(String.valueOf(e.getMessage())).orElseThrow(() -> e);
                List<String> typed = Objects.requireNonNull(command)
                        .root()
                        .commandLine()
                        .getParseResult()
                        .originalArgs();
                throw RefusedException.invalid(e.getMessage() + "\n  tidetable " + ShellWords.join(typed) + flags);
            }
            var job = new JobSummary(client.job(name).admin().job());
            report((undo ? "undid the rollback, as " : "rolled back as ") + job.text(), job.json());
        }
    }

    @Command(
            name = "remove",
            description =
                    "Ends a named job, and deletes its tables and all else that it has stored. This cannot be undone.")
    static final class Remove extends OnNamedJob {

        @Override
        public void run(Tidetable client) {
            client.jobs().remove(name);
            reportState("removed");
        }
    }

    @Command(
            name = "show",
            description =
                    "Shows the running job's version, parameters and former names of fields, with secrets hidden.")
    static final class Show extends DataCommand {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "The job. Default: main.")
        private String name = JobDirectory.MAIN;

        @Override
        public void run(Tidetable client) {
            var job = new JobSummary(client.job(name).admin().job());
            var names = NamesSummary.of(client.job(name).map().catalog());
            report(job.text() + names.text(), names.addTo(job.json()));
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
                    "Starts a job of a new name, or switches a running job to this jar at an epoch boundary, and keeps its state and parameters.")
    static final class Deploy extends DataCommand {
        @Parameters(paramLabel = "JAR", arity = "0..1", description = "Default: the running jar, to change parameters.")
        private @Nullable Path jar;

        @Option(names = "--name", paramLabel = "NAME", description = "The job. Default: main, the cluster's first.")
        private String name = JobDirectory.MAIN;

        @Option(
                names = "--partitions",
                paramLabel = "N",
                converter = Units.Count.class,
                description =
                        "Partitions of a new job; fixed for its life. Default: 256, or 16 a node if that is more.")
        private int partitions = JobResources.UNSET;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                converter = Units.Size.class,
                description = "A named job's part of each node's memory-limit. Default: an eighth, and 1GiB at least.")
        private Long memoryBytes = (long) JobResources.UNSET;

        @Option(
                names = "--workers",
                paramLabel = "N",
                converter = Units.Count.class,
                description =
                        "A named job's threads for batch work on each node. Default: half as many as the node has.")
        private int workers = JobResources.UNSET;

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
                description =
                        "Accept that the new job lacks this: writers:TABLE, timer:TABLE.FIELD, changes:TABLE,"
                                + " stage:TABLE.STAGE, sink:OUTPUT, feed:OUTPUT, rows:TABLE, copy:TABLE, updates:TABLE or field:SOURCE.FIELD. A refused deploy lists the ones that it needs.")
        private Set<Duty> droppedDuties = new LinkedHashSet<>();

        @Mixin
        private FieldFlags fields = new FieldFlags();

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
            var resources = new JobResources(partitions, memoryBytes, workers);
            Set<Duty> flags = fields.beside(droppedDuties);
            boolean namesFields = flags.stream().anyMatch(FieldAnswers::isAnswer);
            if (jar == null
                    && named.isEmpty()
                    && dropped.isEmpty()
                    && !namesFields
                    && changesSince.isEmpty()
                    && !again) {
                if (resources.equals(JobResources.DEFAULTS))
                    throw new IOException("name a jar, or a parameter to change, or say --again");
                client.jobs().resize(name, resources);
                report("job " + name + " has been resized", JsonObjects.object().put("name", name));
                return;
            }
            Deployment deployment =
                    jar == null ? Deployment.ofParameters(named) : Deployment.of(new JobSpec(read(jar), named));
            var dates = changesSince.entrySet().stream()
                    .map(entry -> new Deployment.ChangesSince(entry.getKey(), millisOf(entry.getValue())))
                    .toList();
            client.jobs()
                    .deploy(
                            name,
                            deployment
                                    .withoutParameters(dropped)
                                    .dropping(flags)
                                    .withChangesSince(dates),
                            resources);
            var job = new JobSummary(client.job(name).admin().job());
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
