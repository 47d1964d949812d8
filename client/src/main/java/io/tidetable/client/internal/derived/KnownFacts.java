package io.tidetable.client.internal.derived;

import io.tidetable.wire.Reply;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client has found out about one job, and what cannot change. It spares each later read a call. Any thread. */
public final class KnownFacts {
    private record Timed(long epoch, Reply.EpochTime time) {}

    /** By the number of an index's table. */
    private final Map<Integer, Long> filledBy = new ConcurrentHashMap<>();

    private volatile @Nullable Timed last;

    Reply.EpochTime timeOf(long epoch, Supplier<Reply.EpochTime> ask) {
        Timed known = last;
        if (known != null && known.epoch == epoch) return known.time;
        Reply.EpochTime time = ask.get();
        last = new Timed(epoch, time);
        return time;
    }

    /** An epoch from which on that index has all rows, or 0 if none is known. */
    long filledBy(int index) {
        return filledBy.getOrDefault(index, 0L);
    }

    void sawFilled(int index, long epoch) {
        filledBy.merge(index, epoch, Math::min);
    }
}
