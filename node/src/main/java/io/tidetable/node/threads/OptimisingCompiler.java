package io.tidetable.node.threads;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Finds the threads of the JVM's optimising compiler. Its own option for their priority would lower the quick compiler's too. */
final class OptimisingCompiler {
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final String NAME = "C2 Compiler";

    private OptimisingCompiler() {}

    /** By the system's ids. There are none where the system does not list threads. */
    static List<Integer> threads() {
        try (Stream<Path> all = Files.list(THREADS)) {
            return all.filter(OptimisingCompiler::compiles)
                    .map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static boolean compiles(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith(NAME);
        } catch (IOException ended) {
            return false;
        }
    }
}
