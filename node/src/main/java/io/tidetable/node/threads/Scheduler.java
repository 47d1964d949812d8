package io.tidetable.node.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;

/** Linux's scheduler, through the C library. Java has no call for a thread's cores, and its priorities do nothing on Linux. */
final class Scheduler {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    static final int THIS_THREAD = 0;

    /** Room for 8,192 cores, the most that Linux can be built for. */
    private static final int MASK_WORDS = 128;

    private Scheduler() {}

    /** The cores on which this thread may run, in ascending order. The list is empty if the system does not say. */
    static List<Integer> allowedCores() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
            call("sched_getaffinity", List.of(JAVA_INT, JAVA_LONG, ADDRESS), THIS_THREAD, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().boxed().toList();
        }
    }

    /** Whether the call succeeded. */
    private static boolean call(String name, List<MemoryLayout> parameters, Object... arguments) {
        if (!IS_LINUX) return false;
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor signature = FunctionDescriptor.of(JAVA_INT, parameters.toArray(MemoryLayout[]::new));
        try {
            return (int) linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                            .invokeWithArguments(arguments)
                    == 0;
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }
}
