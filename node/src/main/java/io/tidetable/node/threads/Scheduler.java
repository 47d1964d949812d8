package io.tidetable.node.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Linux's scheduler, through the C library. Java has no call for a thread's cores, and its priorities do nothing on Linux.
 * Threads go by the system's ids. On other systems nothing changes.
 */
final class Scheduler {
    enum Policy {
        NORMAL(0),
        /** Waking up puts no other thread off its core. */
        BATCH(3),
        IDLE(5);

        private final int number;

        Policy(int number) {
            this.number = number;
        }
    }

    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    static final int THIS_THREAD = 0;

    /** By number, since glibc has a function for it only from 2.41 on. No call has the number -1. */
    private static final long SCHED_SETATTR =
            Map.of("amd64", 314L, "aarch64", 274L).getOrDefault(System.getProperty("os.arch"), -1L);

    private static final long GETTID =
            Map.of("amd64", 186L, "aarch64", 178L).getOrDefault(System.getProperty("os.arch"), -1L);

    private static final int PRIO_PROCESS = 0;
    private static final int MAX_NICE = 19;

    /** The size of {@code struct sched_attr}, and the offsets of its fields. */
    private static final int ATTRIBUTE_BYTES = 48;

    private static final int POLICY = 4;
    private static final int NICE = 16;
    private static final int RUNTIME = 24;

    private record Function(String name, List<MemoryLayout> parameters) {}

    private static final Map<Function, MethodHandle> LINKED = new ConcurrentHashMap<>();

    private Scheduler() {}

    /** The cores on which this thread may run, in ascending order. The list is empty if the system does not say. */
    static List<Integer> allowedCores() {
        return IS_LINUX ? Affinity.of(THIS_THREAD).stream().boxed().toList() : List.of();
    }

    static int idOfThisThread() {
        return call("syscall", List.of(JAVA_LONG), GETTID);
    }

    static void confine(int thread, Collection<Integer> cores) {
        BitSet bits = new BitSet();
        cores.forEach(bits::set);
        Affinity.set(thread, bits);
    }

    /**
     * Returns whether the system agreed.
     *
     * @param nicer what is added to the thread's nice value. Without privileges that cannot be undone.
     * @param slice how long the thread runs at a time, or zero for the default. From Linux 6.12 on, a thread that wakes up
     *     goes before a thread with a longer slice. Earlier versions ignore the slice.
     */
    static boolean schedule(int thread, Policy policy, int nicer, Duration slice) {
        if (!IS_LINUX) return true;
        // Linux ignores the nice value that comes with the idle policy, and keeps the thread's earlier one.
        if (policy == Policy.IDLE && !schedule(thread, Policy.BATCH, nicer, slice)) return false;
        int nice = call("getpriority", List.of(JAVA_INT, JAVA_INT), PRIO_PROCESS, thread);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
            attributes.set(JAVA_INT, POLICY, policy.number);
            attributes.set(JAVA_INT, NICE, Math.min(MAX_NICE, nice + nicer));
            attributes.set(JAVA_LONG, RUNTIME, slice.toNanos());
            return call(
                            "syscall",
                            List.of(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                            SCHED_SETATTR,
                            (long) thread,
                            attributes,
                            0L)
                    == 0;
        }
    }

    /** A function of the C library's that returns an int. */
    static MethodHandle link(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    private static int call(String name, List<MemoryLayout> parameters, Object... arguments) {
        try {
            return (int) LINKED.computeIfAbsent(
                            new Function(name, parameters), _ -> link(name, parameters.toArray(MemoryLayout[]::new)))
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }
}
