package io.tidetable.node.threads;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A thread of this process as Linux knows it. That covers the JVM's own threads, which Java does not list. */
record SystemThread(int id) {
    private static final Path THREADS = Path.of("/proc/self/task");

    /** The list is empty where the system does not list threads. */
    static List<SystemThread> all() {
        try (Stream<Path> all = Files.list(THREADS)) {
            return all.map(thread -> new SystemThread(
                            Integer.parseInt(thread.getFileName().toString())))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    /** The first 15 bytes of the name, or nothing once the thread has ended. */
    String name() {
        return read("comm", "").strip();
    }

    /** How long the thread has run, or 0 once it has ended. */
    long processorNanos() {
        return Long.parseLong(read("schedstat", "0").split(" ", -1)[0]);
    }

    /** How long the thread has waited for a core, without the wait under way. */
    long waitedNanos() {
        return Long.parseLong(read("schedstat", "0 0").split(" ", -1)[1]);
    }

    /** Whether the thread runs, or waits for a core. */
    boolean isRunnable() {
        String stat = read("stat", "");
        return stat.startsWith(") R", stat.lastIndexOf(')'));
    }

    private String read(String file, String ifEnded) {
        try {
            return Files.readString(THREADS.resolve(Integer.toString(id), file), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return ifEnded;
        }
    }
}
