package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of a pass over all the replicas that serve. A pass takes thousands of cache misses, and replicas hardly change
 * between decisions. So the pass is repeated only after a decision, when other replicas serve, or when the result is old.
 */
final class Survey<T> {
    private static final Duration MAX_AGE = Duration.ofMillis(750);

    private final Context context;
    private final Function<List<Replica>, T> pass;
    private List<Replica> surveyed = List.of();
    private @Nullable T result;
    private long version;
    private long madeNanos;

    Survey(Context context, Function<List<Replica>, T> pass) {
        this.context = context;
        this.pass = pass;
    }

    @SuppressWarnings("ReferenceEquality") // The list stays the same object for as long as it holds.
    T of(List<Replica> serving) {
        if (result == null
                || surveyed != serving
                || version != context.state().version()
                || context.now() - madeNanos >= MAX_AGE.toNanos()) {
            surveyed = serving;
            version = context.state().version();
            madeNanos = context.now();
            result = pass.apply(serving);
        }
        return result;
    }
}
