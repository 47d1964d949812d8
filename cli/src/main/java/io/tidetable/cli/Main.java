package io.tidetable.cli;

import io.tidetable.cli.admin.AcceptClockCommand;
import io.tidetable.cli.admin.AcceptReplayCommand;
import io.tidetable.cli.admin.DrainCommand;
import io.tidetable.cli.admin.JobCommand;
import io.tidetable.cli.admin.RetireCommand;
import io.tidetable.cli.admin.RewindCommand;
import io.tidetable.cli.admin.StatusCommand;
import io.tidetable.cli.admin.UpgradeCommand;
import io.tidetable.cli.bench.BenchCommand;
import io.tidetable.cli.bench.DemoCommand;
import io.tidetable.cli.bench.ScenarioCommand;
import io.tidetable.cli.command.LocalPaths;
import io.tidetable.cli.data.BackupCommand;
import io.tidetable.cli.data.CloseStreamsCommand;
import io.tidetable.cli.data.DeadLettersCommand;
import io.tidetable.cli.data.EraseCommand;
import io.tidetable.cli.data.ExportCommand;
import io.tidetable.cli.data.ExtractCommand;
import io.tidetable.cli.data.FollowCommand;
import io.tidetable.cli.data.GetCommand;
import io.tidetable.cli.data.HistoryCommand;
import io.tidetable.cli.data.ImportCommand;
import io.tidetable.cli.data.IngestCommand;
import io.tidetable.cli.data.QueryCommand;
import io.tidetable.cli.data.RestoreCommand;
import io.tidetable.cli.data.TableCommand;
import io.tidetable.cli.data.UpdateCommand;
import io.tidetable.cli.data.WatchCommand;
import io.tidetable.cli.node.ClusterCommand;
import io.tidetable.cli.node.DevCommand;
import io.tidetable.cli.node.FoundCommand;
import io.tidetable.cli.node.JobProcessCommand;
import io.tidetable.cli.node.NodeCommand;
import io.tidetable.cli.node.SecretsCommand;
import io.tidetable.cli.node.TuningApart;
import io.tidetable.node.process.NativeFolder;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tidetable} command. It exits with 0 on success, 1 on failure and 2 on wrong usage. */
@Command(
        name = "tidetable",
        description = "An epoch-versioned state table in a micro-batch engine.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            DevCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            JobProcessCommand.class,
            FoundCommand.class,
            SecretsCommand.class,
            StatusCommand.class,
            GetCommand.class,
            WatchCommand.class,
            HistoryCommand.class,
            QueryCommand.class,
            UpdateCommand.class,
            IngestCommand.class,
            FollowCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ExtractCommand.class,
            CloseStreamsCommand.class,
            RewindCommand.class,
            JobCommand.class,
            TableCommand.class,
            DeadLettersCommand.class,
            EraseCommand.class,
            DrainCommand.class,
            RetireCommand.class,
            UpgradeCommand.class,
            AcceptReplayCommand.class,
            AcceptClockCommand.class,
            BenchCommand.class,
            ScenarioCommand.class,
            CommandLine.HelpCommand.class);

    /** They may unpack a backup's files with a native library, and have no data folder. */
    private static final List<Class<?>> READ_BACKUPS =
            List.of(BackupCommand.class, RestoreCommand.class, ExtractCommand.class);

    public static void main(String[] args) {
        // Reading every command's options takes a good part of the time that most commands need.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command ->
                        args.length > 0 && nameOf(command).equals(args[0]) && command != CommandLine.HelpCommand.class)
                .toList();
        if (named.stream().anyMatch(READ_BACKUPS::contains))
            NativeFolder.choose(Path.of(System.getProperty("user.home"), ".cache", "tidetable"));
        System.exit(commandLine(named.isEmpty() ? COMMANDS : named).execute(args));
    }

    /** The whole command tree. Tests can give it their own output streams. */
    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    private static String nameOf(Class<?> command) {
        return command.getAnnotation(Command.class).name();
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine root = new CommandLine(new Main());
        commands.forEach(root::addSubcommand);
        TuningApart.install(root);
        return root.setExpandAtFiles(false) // a key may start with @
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Path.class, LocalPaths::parse)
                .setUsageHelpAutoWidth(true)
                .setParameterExceptionHandler((e, args) -> wrongUsage(e))
                .setExecutionExceptionHandler((e, command, parsed) -> failed(e, command));
    }

    private static int wrongUsage(ParameterException e) {
        CommandLine command = e.getCommandLine();
        command.getErr().println("tidetable: " + e.getMessage());
        UnmatchedArgumentException.printSuggestions(e, command.getErr());
        command.getErr().println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.USAGE;
    }

    private static int failed(Exception e, CommandLine command) {
        command.getErr().println("tidetable: " + cause(e));
        if (System.getenv("TIDETABLE_DEBUG") != null) e.printStackTrace(command.getErr());
        return ExitCode.SOFTWARE;
    }

    private static String cause(Throwable e) {
        boolean wrapper = e instanceof CompletionException
                || e instanceof ExecutionException
                || e instanceof UncheckedIOException;
        if (wrapper && e.getCause() != null) return cause(e.getCause());
        return switch (e) {
            case NoSuchFileException missing -> "no such file: " + missing.getMessage();
            case AccessDeniedException denied -> "permission denied: " + denied.getMessage();
            default -> Objects.requireNonNullElse(e.getMessage(), e.toString());
        };
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = Main.class.getPackage().getImplementationVersion();
            return new String[] {"tidetable " + Objects.requireNonNullElse(version, "(unpackaged)")};
        }
    }
}
