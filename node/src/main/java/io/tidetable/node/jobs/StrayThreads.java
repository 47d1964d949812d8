package io.tidetable.node.jobs;

import io.tidetable.engine.OffHeapEngine;
import io.tidetable.engine.definition.Definition;
import io.tidetable.engine.jar.JarLoader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Finds the threads of a replaced version that the protocol does not watch: those that the job's code has started, and those that
 * hang while the job defines itself. Only the end of the process frees them, and all that they hold.
 */
final class StrayThreads {
    /** It lets a load that is merely slow end, and the deploy's answer leave. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private StrayThreads() {}

    /** Call before a new version is loaded. It blocks only if there is a suspect. */
    static boolean areLeft() {
        List<Thread> suspects = Thread.getAllStackTraces().keySet().stream()
                .filter(StrayThreads::isStray)
                .toList();
        if (suspects.isEmpty()) return false;
        LockSupport.parkNanos(GRACE.toNanos());
        return suspects.stream().anyMatch(StrayThreads::isStray);
    }

    private static boolean isStray(Thread thread) {
        List<StackTraceElement> frames = List.of(thread.getStackTrace());
        Predicate<String> within =
                prefix -> frames.stream().anyMatch(frame -> frame.getClassName().startsWith(prefix));
        return frames.stream().anyMatch(frame -> JarLoader.NAME.equals(frame.getClassLoaderName()))
                && (!within.test(OffHeapEngine.class.getPackageName()) || within.test(Definition.class.getName()));
    }
}
