package io.tidetable.node.threads;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/**
 * Makes the threads that a read or an update waits for. They ask Linux for short time slices, which from 6.12 on lets
 * them take a core at once from the compiler, the collector or bulk I/O. It needs no privilege and gives no larger share.
 */
public final class PromptThreads implements ThreadFactory {
    private static final Map<String, Long> SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);
    private static final int ATTRIBUTE_BYTES = 48;
    private static final long FLAGS_AT = 8;
    private static final long SLICE_AT = 24;
    private static final long NOT_INHERITED = 1;
    private static final long SLICE_NANOS = 300_000;

    private final ThreadFactory threads;

    public PromptThreads(String name) {
        threads = new DefaultThreadFactory(name, true);
    }

    @Override
    public Thread newThread(Runnable work) {
        return threads.newThread(() -> {
            shortenSlices();
            work.run();
        });
    }

    private static void shortenSlices() {
        Long call = SCHED_SETATTR.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (call == null) return;
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTE_BYTES);
            attributes.set(JAVA_LONG, FLAGS_AT, NOT_INHERITED);
            attributes.set(JAVA_LONG, SLICE_AT, SLICE_NANOS);
            // A refusal, as for a process that was started with nice, leaves the usual slices.
            var _ = (long) syscall.invokeExact(call.longValue(), 0L, attributes, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setattr", e);
        }
    }
}
