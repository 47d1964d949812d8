package io.tidetable.tools.cluster;

import io.tidetable.net.transport.Address;
import io.tidetable.node.process.CrashReports;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One node of a local cluster. Its settings and log lie beside its data folder, so that deleting the folder is like
 * losing the disk.
 *
 * @param pid of its latest process, or 0
 */
public record LocalNode(String id, Path dir, Address address, long pid) {
    /** By name, since the command is built on this module. */
    private static final String MAIN_CLASS = "io.tidetable.cli.Main";

    private static final int LOG_LINES = 3;
    private static final Duration DYING = Duration.ofSeconds(10);

    /** Its process, if that still runs. Another process that has come by the same id does not count. */
    public Optional<ProcessHandle> process() {
        return ProcessHandle.of(pid)
                .filter(process -> process.info()
                        .arguments()
                        .filter(arguments -> List.of(arguments).contains(settingsFlag()))
                        .isPresent());
    }

    public Path log() {
        return dir.resolveSibling(id + ".log");
    }

    /** Ends it as a crash would, and waits until its ports and folder are free. */
    public void kill() throws IOException {
        kill(List.of(this));
    }

    /** Ends them all at once. */
    public static void kill(List<LocalNode> nodes) throws IOException {
        List<LocalNode> killed = new ArrayList<>();
        for (LocalNode node : nodes)
            if (node.process().map(ProcessHandle::destroyForcibly).orElse(false)) killed.add(node);
        for (LocalNode node : killed) {
            Await.until(DYING, () -> node.process().isEmpty() && node.busyPort().isEmpty());
            if (node.process().isPresent())
                throw new IOException("process " + node.pid + " of node " + node.id + " does not end");
        }
    }

    OptionalInt busyPort() throws IOException {
        return PortBlocks.firstBusy(address.port(), 1);
    }

    /** Settings for this node alone, such as its weight, from its next start on. */
    public void configure(Settings own) throws IOException {
        own.write(ownSettingsFile());
    }

    /** @param launcher a command that becomes the JVM, such as {@code taskset -c 0-7}, or nothing */
    Process spawn(Settings shared, List<String> launcher) throws IOException {
        Settings own = Presence.exists(ownSettingsFile()) ? Settings.read(ownSettingsFile()) : Settings.NONE;
        Settings.over(own, shared)
                .with("id", id)
                .with("data", dir)
                .with("bind", address)
                .write(settingsFile());
        // The options go in a file, since only the first few kilobytes of a command line can be read back.
        Path options = dir.resolveSibling(id + ".options");
        PrivateFiles.write(options, jvmOptions());
        List<String> command = new ArrayList<>(launcher);
        Collections.addAll(
                command,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                CrashReports.in(dir).jvmOption(),
                "@" + options,
                MAIN_CLASS,
                "node",
                settingsFlag());
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(Objects.requireNonNull(dir.getParent()).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(PrivateFiles.closeFile(log()).toFile()));
        return builder.start();
    }

    LocalNode withPid(long started) {
        return new LocalNode(id, dir, address, started);
    }

    /** The last lines of its log. */
    String lastWords() throws IOException {
        List<String> lines = new String(Files.readAllBytes(log()), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()));
    }

    private Path settingsFile() {
        return dir.resolveSibling(id + ".conf");
    }

    private Path ownSettingsFile() {
        return dir.resolveSibling(id + ".own.conf");
    }

    private String settingsFlag() {
        return "--config=" + settingsFile();
    }

    private static String jvmOptions() throws IOException {
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        try (InputStream defaults = Objects.requireNonNull(LocalNode.class.getResourceAsStream("/node.options"))) {
            return new String(defaults.readAllBytes(), StandardCharsets.UTF_8)
                    + System.getenv().getOrDefault("TIDETABLE_JAVA_OPTS", "")
                    + "\n-cp \"" + classPath.replace("\\", "\\\\").replace("\"", "\\\"") + "\"\n";
        }
    }
}
