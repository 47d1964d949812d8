package io.tidetable.engine.jar;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a job gets in place of a {@link ThreadLocal}. A thread holds the values of a plain one, and through them the job's classes and
 * all their static data, for as long as the node runs. These values belong to this object, and so go with their job version.
 */
public class JobThreadLocal<T> extends ThreadLocal<T> {
    private static final class Slot<T> {
        @Nullable
        T value;

        boolean isSet;
    }

    private final Map<Thread, Slot<T>> slots = Collections.synchronizedMap(new WeakHashMap<>());

    @SuppressWarnings("ThreadLocalUsage") // one for each of the job's own
    private final ThreadLocal<WeakReference<Slot<T>>> ofThread = ThreadLocal.withInitial(
            () -> new WeakReference<>(slots.computeIfAbsent(Thread.currentThread(), _ -> new Slot<>())));

    public static <T> ThreadLocal<T> withInitial(Supplier<? extends T> initial) {
        return new JobThreadLocal<>() {
            @Override
            protected T initialValue() {
                return initial.get();
            }
        };
    }

    @Override
    public @Nullable T get() {
        Slot<T> slot = slot();
        if (!slot.isSet) fill(initialValue(), true);
        return slot.value;
    }

    @Override
    public void set(T value) {
        fill(value, true);
    }

    @Override
    public void remove() {
        fill(null, false);
    }

    private void fill(@Nullable T value, boolean isSet) {
        Slot<T> slot = slot();
        slot.value = value;
        slot.isSet = isSet;
    }

    private Slot<T> slot() {
        try {
            return Objects.requireNonNull(ofThread.get().get());
        } finally {
            Reference.reachabilityFence(this);
        }
    }
}
