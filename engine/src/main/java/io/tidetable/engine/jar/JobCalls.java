package io.tidetable.engine.jar;

import io.tidetable.engine.heap.HeapBudget;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.stream.Stream;

/** What a job's classes call once the {@link ClassRewriter} has changed them. */
public final class JobCalls {
    /** A check costs as much as a few dozen small allocations. */
    private static final int CALLS_BETWEEN_CHECKS = 32;

    /** An array's header, and the reference to it. */
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private static final long LARGE_ARRAY_BYTES = 64 << 10;
    private static final long MORE_THAN_ANY_HEAP = 1L << 50;
    private static final int COUNTERS = 256;
    private static final int INTS_IN_A_CACHE_LINE = 16;

    /** By thread, and far quicker than a thread local. Threads that share a counter only take some of each other's checks. */
    private static final int[] UNTIL_CHECK = new int[COUNTERS * INTS_IN_A_CACHE_LINE];

    private JobCalls() {}

    public static void beforeAllocation() {
        int counter = ((int) Thread.currentThread().threadId() & (COUNTERS - 1)) * INTS_IN_A_CACHE_LINE;
        if (--UNTIL_CHECK[counter] > 0) return;
        HeapBudget.ofThisThread().check(0);
        UNTIL_CHECK[counter] = CALLS_BETWEEN_CHECKS;
    }

    /** Returns the length. */
    public static int beforeArray(int length, int elementBytes) {
        beforeBytes(arrayBytes(elementBytes, length));
        return length;
    }

    public static long arrayBytes(long elementBytes, int length) {
        return ARRAY_OVERHEAD_BYTES + (long) Math.clamp((double) elementBytes * length, 0, (double) MORE_THAN_ANY_HEAP);
    }

    public static void beforeBytes(long bytes) {
        if (bytes < LARGE_ARRAY_BYTES) beforeAllocation();
        else HeapBudget.ofThisThread().check(bytes);
    }

    /** A stream may make any number of objects without running the job's code again. */
    public static <T> Stream<T> checked(Stream<T> stream) {
        return stream.peek(_ -> beforeAllocation());
    }

    public static void exit(int status) {
        throw new ExitError("with exit code " + status);
    }

    public static void exit(Runtime runtime, int status) {
        exit(status);
    }

    /** Returns the method, which the job is about to call through reflection. */
    public static Method unlessExit(Method method) {
        if (isExit(method.getDeclaringClass(), method.getName())) throw new ExitError("through reflection");
        return method;
    }

    public static MethodHandle findStatic(Lookup lookup, Class<?> owner, String name, MethodType type)
            throws ReflectiveOperationException {
        return unlessExit(lookup.findStatic(owner, name, type), owner, name);
    }

    public static MethodHandle findVirtual(Lookup lookup, Class<?> owner, String name, MethodType type)
            throws ReflectiveOperationException {
        return unlessExit(lookup.findVirtual(owner, name, type), owner, name);
    }

    public static MethodHandle bind(Lookup lookup, Object receiver, String name, MethodType type)
            throws ReflectiveOperationException {
        return unlessExit(lookup.bind(receiver, name, type), receiver.getClass(), name);
    }

    public static MethodHandle unreflect(Lookup lookup, Method method) throws ReflectiveOperationException {
        return unlessExit(lookup.unreflect(method), method.getDeclaringClass(), method.getName());
    }

    /** A library may look such a method up and never call it, so only the call fails. */
    private static MethodHandle unlessExit(MethodHandle handle, Class<?> owner, String name)
            throws ReflectiveOperationException {
        if (!isExit(owner, name)) return handle;
        return MethodHandles.lookup().findStatic(JobCalls.class, "exit", handle.type());
    }

    private static boolean isExit(Class<?> owner, String name) {
        return (owner == System.class || owner == Runtime.class)
                && ClassRewriter.EXITS.contains(owner.getName() + "." + name);
    }

    /** An error, since the code after a call of exit does not expect to run. */
    private static final class ExitError extends Error {
        private static final long serialVersionUID = 1;

        ExitError(String how) {
            super("the job's code tried to end its process " + how);
        }
    }
}
