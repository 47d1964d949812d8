package io.tidetable.node.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far batch work yields to reads and updates. Java's own priorities do nothing on Linux, so this calls libc. */
public enum WorkerPriority {
    /** Workers compete as equals. */
    NORMAL,
    /** Workers get a tenth of a contested core. */
    LOW,
    /** Workers get only what no other thread wants, and are put off their core at once. */
    IDLE;

    private static final Logger LOG = LoggerFactory.getLogger(WorkerPriority.class);
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int THIS_THREAD = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_IDLE = 5;
    private static final int NICE = 10;

    /** For the threads that read a recovery's chunks. They are many and all wake at once, and nothing relieves them. */
    public WorkerPriority forReaders() {
        return this == IDLE ? LOW : this;
    }

    public void applyToThisThread() {
        if (this == NORMAL || !LINUX) return;
        try {
            lower();
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    /**
     * Has the optimising compiler yield as low workers do. After a start or a failover it has seconds of work, none of which
     * is as urgent as the requests and the recovery that it would take the cores from.
     */
    public void applyToCompiler() {
        if (this == NORMAL || !LINUX) return;
        try {
            for (int thread : OptimisingCompiler.threads()) renice(thread);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    private static int renice(int thread) throws Throwable {
        return (int) libc("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                .invokeExact(PRIO_PROCESS, thread, NICE);
    }

    private void lower() throws Throwable {
        int result = renice(THIS_THREAD);
        if (this == IDLE) {
            try (Arena arena = Arena.ofConfined()) {
                result |= (int) libc("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS))
                        .invokeExact(THIS_THREAD, SCHED_IDLE, arena.allocate(JAVA_INT));
            }
        }
        if (result != 0) LOG.warn("the system refused to lower a worker's priority; reads may wait behind batches");
    }

    /** The share of the cores that such workers could have had since it was last asked. */
    DoubleSupplier headroom() {
        return this != NORMAL && LINUX ? new Headroom(Path.of("/proc"))::share : () -> 1;
    }

    private static MethodHandle libc(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
