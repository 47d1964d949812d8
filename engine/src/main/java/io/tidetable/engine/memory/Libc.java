package io.tidetable.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The C library's allocator. An arena would zero, and so fault in, all that it hands out. */
final class Libc {
    static final int HUGE_PAGE_BYTES = 2 << 20;
    static final int DISCARD = 4;
    static final int USE_HUGE_PAGES = 14;
    static final int POPULATE = 23;
    static final int COLLAPSE = 25;

    /** Parameters of {@code mallopt}. */
    static final int TRIM_THRESHOLD = -1;

    static final int MAP_THRESHOLD = -3;

    private static final MethodHandle ALLOCATE =
            bind("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = bind("free", FunctionDescriptor.ofVoid(JAVA_LONG));
    private static final MethodHandle ADVISE =
            bind("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));

    private Libc() {}

    static long allocate(long alignment, long bytes) {
        long address;
        try {
            address = (long) ALLOCATE.invokeExact(alignment, bytes);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
        if (address == 0) throw new RowMemoryError("the system refused " + bytes + " bytes for rows");
        return address;
    }

    static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    /** Only a hint, so a system that declines it is no error. */
    static void advise(long address, long bytes, int advice) {
        try {
            ADVISE.invokeExact(address, bytes, advice);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    /** Does nothing with a C library that has no such settings. */
    static void tune(int parameter, int value) {
        if (Linker.nativeLinker().defaultLookup().find("mallopt").isEmpty()) return;
        try {
            bind("mallopt", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT)).invokeExact(parameter, value);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    private static MethodHandle bind(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
}
