package io.tidetable.node.jobs;

import io.tidetable.node.process.NativeFolder;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a JVM like this one. */
final class JavaCommand {
    /** Heap sizes are the child's own, and an agent or a debugger would ask for a port that this process has. */
    private static final Pattern NOT_INHERITED = Pattern.compile(
            "-(Xm[sxn]|XX:(Max|SoftMax|Initial|Min)HeapSize|agentlib|agentpath|javaagent|Dcom\\.sun\\.management).*");

    private JavaCommand() {}

    /**
     * @param memoryBytes the heap gets half of this, and no more than this process has
     * @param arguments further JVM options, the main class and its arguments
     */
    static ProcessBuilder with(long memoryBytes, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(NOT_INHERITED.asMatchPredicate().negate())
                .forEach(command::add);
        command.addAll(NativeFolder.options());
        command.add("-Xmx" + (Math.min(memoryBytes / 2, Runtime.getRuntime().maxMemory()) >> 20) + "m");
        command.addAll(arguments);
        var builder = new ProcessBuilder(command);
        // The input arguments include these.
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment()
                .put(
                        "CLASSPATH",
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(File.pathSeparator)));
        return builder;
    }
}
