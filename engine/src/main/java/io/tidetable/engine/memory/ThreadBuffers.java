package io.tidetable.engine.memory;

import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * The buffers that a thread uses again from call to call. They keep the size of their largest work, and no other thread may free them,
 * since their user holds bare addresses. So a pool's threads only borrow them for a task, and those that no task has can be dropped.
 * Any other thread keeps its own. Any thread, without a lock.
 */
public final class ThreadBuffers {
    /** Idle buffers that take less than this in all are not worth a collection. */
    public static final long SMALL_BYTES = 8 << 20;

    private static final ThreadLocal<Kit> OF_THREAD = ThreadLocal.withInitial(Kit::new);

    private static final class Kit {
        final Map<Class<?>, Object> byKind = new HashMap<>();

        /** All that its tasks have allocated, which is no less than it holds. */
        volatile long grownBytes;
    }

    private final Deque<Kit> idle = new ConcurrentLinkedDeque<>();

    /** The calling thread's object of that kind. It must not be used after the running task has ended. */
    public static <T> T ofThisThread(Class<T> kind, Supplier<T> make) {
        Map<Class<?>, Object> byKind = OF_THREAD.get().byKind;
        Object buffers = byKind.get(kind);
        if (buffers == null) {
            buffers = make.get();
            byKind.put(kind, buffers);
        }
        return kind.cast(buffers);
    }

    /** Runs the task with borrowed buffers. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // only the borrower writes it
    public void lendTo(Runnable task) {
        Kit kit = Objects.requireNonNullElseGet(idle.pollFirst(), Kit::new);
        long allocated = Memory.allocatedByThread();
        OF_THREAD.set(kit);
        try {
            task.run();
        } finally {
            OF_THREAD.remove();
        }
        kit.grownBytes += Memory.allocatedByThread() - allocated;
        idle.addFirst(kit);
    }

    /** Drops the buffers that no task has, unless they are small, and returns whether it did. A collection then frees them. */
    public boolean shrink() {
        if (idle.stream().mapToLong(kit -> kit.grownBytes).sum() <= SMALL_BYTES) return false;
        idle.clear();
        return true;
    }
}
