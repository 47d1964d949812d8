package io.tidetable.storage.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Linux's cache of file pages, which Java has no call to empty. */
final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;

    private final MethodHandle open = bind("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private final MethodHandle advise =
            bind("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private final MethodHandle close = bind("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    /** Drops the file's clean pages, so that the next read comes from the device. */
    void forget(Path file) throws IOException {
        boolean forgotten;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
            forgotten = descriptor >= 0 && (int) advise.invokeExact(descriptor, 0L, 0L, DONT_NEED) == 0;
            if (descriptor >= 0) close.invoke(descriptor);
        } catch (Throwable e) {
            throw new InternalError(e);
        }
        if (!forgotten) throw new IOException("cannot drop " + file + " from the page cache");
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
