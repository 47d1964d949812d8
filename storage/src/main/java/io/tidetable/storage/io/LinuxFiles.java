package io.tidetable.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;

/** Linux's calls on files that Java lacks. */
public final class LinuxFiles {
    /** Whether this system has those calls. Otherwise the constructor throws. */
    public static final boolean AVAILABLE = System.getProperty("os.name").equals("Linux");

    private static final int READ_ONLY = 0;
    private static final int WRITE_ONLY = 1;
    private static final int DONT_NEED = 4;

    private final MethodHandle open = bind("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private final MethodHandle advise =
            bind("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private final MethodHandle allocate =
            bind("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private final MethodHandle close = bind("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    /** Drops the file's clean pages from the cache, so that the next read comes from the device. */
    void forgetCached(Path file) throws IOException {
        if (!succeeds(advise, file, READ_ONLY, 0L, 0L, DONT_NEED))
            throw new IOException("cannot drop " + file + " from the page cache");
    }

    /** Gives that range of an existing file its blocks without writing them. Returns whether that has worked. */
    public boolean reserve(Path file, long offset, long bytes) {
        return succeeds(allocate, file, WRITE_ONLY, offset, bytes);
    }

    private boolean succeeds(MethodHandle call, Path file, int mode, Object... arguments) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), mode);
            if (descriptor < 0) return false;
            int error = (int) MethodHandles.insertArguments(call, 1, arguments).invokeExact(descriptor);
            close.invoke(descriptor);
            return error == 0;
        } catch (Throwable e) {
            throw new InternalError(e);
        }
    }

    private static MethodHandle bind(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup()
                        .find(name)
                        .orElseThrow(() -> new UnsupportedOperationException(
                                "buffered disk I/O needs Linux: this system has no " + name)),
                signature);
    }
}
