package io.tidetable.engine.heap;

import io.tidetable.engine.memory.RowMemoryError;
import java.lang.constant.ConstantDescs;
import java.util.List;

/** Tells from a stack whether a job's code is to blame for running out of memory. */
public final class JobFrames {
    /** The name of each class loader of a job. */
    public static final String LOADER = "job";

    private JobFrames() {}

    /** Whether the first code that the failed thread ran, other than the JDK's, is a job's. */
    public static boolean startThreadOf(Throwable failure) {
        for (StackTraceElement frame : List.of(failure.getStackTrace()).reversed())
            if (frame.getModuleName() == null) return LOADER.equals(frame.getClassLoaderName());
        return false;
    }

    public static boolean areOnThisThread() {
        return areIn(new Throwable().getStackTrace());
    }

    static boolean isInitialisingAClass() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)));
    }

    /** The JVM gives only its first few such errors a stack. A node has already ended if one of the others was its own. */
    public static boolean ranOutOfMemory(Throwable cause) {
        if (!(cause instanceof OutOfMemoryError) || cause instanceof RowMemoryError) return false;
        StackTraceElement[] stack = cause.getStackTrace();
        return cause instanceof JobHeapError || stack.length == 0 || areIn(stack);
    }

    private static boolean areIn(StackTraceElement[] stack) {
        for (StackTraceElement frame : stack) if (LOADER.equals(frame.getClassLoaderName())) return true;
        return false;
    }
}
