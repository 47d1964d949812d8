package io.tidetable.node.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.heap.JobFrames;
import io.tidetable.node.process.QueuedOutput;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Ends the process when the JVM refuses memory to any code but a job's, before a library can swallow the error and leave the node
 * half working. {@code -XX:+ExitOnOutOfMemoryError} cannot spare the job, so this listens to JVM TI's event ResourceExhausted.
 * The constants are those of jni.h and jvmti.h.
 */
@SuppressWarnings("restricted")
public final class OutOfMemoryExit {
    private static final int EXIT_CODE = 3;

    private static final int GET_ENV = 6;
    private static final int SET_EVENT_NOTIFICATION_MODE = 1;
    private static final int SET_EVENT_CALLBACKS = 121;
    private static final int JVMTI_VERSION_1_2 = 0x30010200;
    private static final int ENABLE = 1;
    private static final int FIRST_EVENT = 50;
    private static final int RESOURCE_EXHAUSTED = 80;
    private static final int EXHAUSTED_THREADS = 4;

    /** Its pointers are plain numbers, so that the call allocates nothing. */
    private static final FunctionDescriptor CALLBACK =
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);

    private static boolean readingStack;
    private static boolean exiting;
    private static volatile Runnable beforeExit = () -> {};

    private OutOfMemoryExit() {}

    public static void install() {
        loadClassesOfExit();
        try (Arena arena = Arena.ofConfined()) {
            Path jvm = Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
            MemorySegment result = arena.allocate(ADDRESS);
            call(
                    SymbolLookup.libraryLookup(jvm, arena).findOrThrow("JNI_GetCreatedJavaVMs"),
                    result,
                    1,
                    arena.allocate(JAVA_INT));
            MemorySegment vm = result.get(ADDRESS, 0);
            call(function(vm, GET_ENV), vm, result, JVMTI_VERSION_1_2);
            MemorySegment tool = result.get(ADDRESS, 0);

            MemorySegment callbacks = arena.allocate(ADDRESS, RESOURCE_EXHAUSTED - FIRST_EVENT + 1);
            callbacks.setAtIndex(ADDRESS, RESOURCE_EXHAUSTED - FIRST_EVENT, callback());
            call(function(tool, SET_EVENT_CALLBACKS), tool, callbacks, (int) callbacks.byteSize());
            call(function(tool, SET_EVENT_NOTIFICATION_MODE), tool, ENABLE, RESOURCE_EXHAUSTED, MemorySegment.NULL);
        }
    }

    /** @param task must take no memory */
    public static void beforeExit(Runnable task) {
        beforeExit = task;
    }

    /** The node needs no thread that a job has started. */
    public static boolean endedThreadOfJob(Throwable uncaught) {
        return JobFrames.startThreadOf(uncaught);
    }

    private static MemorySegment callback() {
        try {
            MethodHandle target =
                    MethodHandles.lookup().findStatic(OutOfMemoryExit.class, "exhausted", CALLBACK.toMethodType());
            MemorySegment stub = Linker.nativeLinker().upcallStub(target, CALLBACK, Arena.global());
            // The first call links the stub. On a full heap that would fail, and so call the stub again without end.
            Linker.nativeLinker().downcallHandle(stub, CALLBACK).invokeExact(0L, 0L, EXHAUSTED_THREADS, 0L, 0L);
            return stub;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    /** The JVM calls this on the thread that it refuses, and again if there is not even room to read that thread's stack. */
    static synchronized void exhausted(long tool, long jni, int flags, long reserved, long description) {
        if ((flags & EXHAUSTED_THREADS) != 0) return;
        if (readingStack) exit();
        readingStack = true;
        if (!JobFrames.areOnThisThread()) exit();
        HeapBudget.ofThisThread().noteRefusal();
        readingStack = false;
    }

    /** Even finding a class takes some heap, the first time. A shutdown hook loads the class that halts. */
    private static void loadClassesOfExit() {
        Thread hook = new Thread(() -> {});
        Runtime.getRuntime().addShutdownHook(hook);
        Runtime.getRuntime().removeShutdownHook(hook);
    }

    /** The JVM has logged the event. If the task is refused memory after all, this is called again and skips it. */
    private static void exit() {
        if (!exiting) {
            exiting = true;
            beforeExit.run();
            QueuedOutput.drainStandard();
        }
        Runtime.getRuntime().halt(EXIT_CODE);
    }

    /** An interface of the JVM is a pointer to a pointer to a table of functions. */
    private static MemorySegment function(MemorySegment of, int index) {
        MemorySegment table = of.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
        return table.reinterpret(ADDRESS.byteSize() * (index + 1)).getAtIndex(ADDRESS, index);
    }

    private static void call(MemorySegment function, Object... arguments) {
        MemoryLayout[] layouts = Stream.of(arguments)
                .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
                .toArray(MemoryLayout[]::new);
        int error;
        try {
            error = (int) Linker.nativeLinker()
                    .downcallHandle(function, FunctionDescriptor.of(JAVA_INT, layouts))
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (error != 0) throw new IllegalStateException("the JVM will not report a lack of memory: error " + error);
    }
}
