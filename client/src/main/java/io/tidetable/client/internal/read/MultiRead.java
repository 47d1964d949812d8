package io.tidetable.client.internal.read;

import io.tidetable.client.Futures;
import io.tidetable.client.ReadResult;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads several rows at one epoch. It asks each owner for its newest, which is mostly the same everywhere, and then asks
 * those that were behind for exactly the highest. If that epoch has gone by then, it starts again.
 */
public final class MultiRead {
    public static final int MAX_KEYS = 10_000;

    /** A watched read asks for so many rows first, and then each time for as many more as this factor gives. */
    private static final int FIRST_GROUP = 64;

    private static final int GROUP_GROWTH = 4;

    private final Dispatcher dispatcher;
    private final List<RowKey> keys;
    private final long leastEpoch;
    private final long deadlineNanos;
    private final boolean patient;
    private final @Nullable Writer writer;
    private final @Nullable ObjIntConsumer<Row> arrived;

    public MultiRead(
            Dispatcher dispatcher,
            List<RowKey> keys,
            long leastEpoch,
            Duration timeout,
            boolean patient,
            @Nullable Writer writer,
            @Nullable ObjIntConsumer<Row> arrived) {
        this.arrived = arrived;
        this.writer = writer;
        this.dispatcher = dispatcher;
        this.keys = keys;
        this.leastEpoch = leastEpoch;
        this.deadlineNanos = System.nanoTime() + timeout.toNanos();
        this.patient = patient;
    }

    public CompletableFuture<List<ReadResult>> start() {
        return all(i -> read(i, leastEpoch, false))
                .thenCompose(this::align)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof RefusedException refusal
                                && refusal.reason() == Refusal.EPOCH_GONE
                                && deadlineNanos - System.nanoTime() > 0
                        ? start()
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<ReadResult>> align(List<ReadResult> newest) {
        long epoch = newest.stream().mapToLong(ReadResult::epoch).max().orElseThrow();
        return all(i -> newest.get(i).epoch() == epoch
                ? CompletableFuture.completedFuture(newest.get(i))
                : read(i, epoch, true));
    }

    private CompletableFuture<ReadResult> read(int index, long epoch, boolean exact) {
        Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
        var answer = dispatcher.submit(
                new ReadCall(dispatcher, keys.get(index), epoch, exact, exact ? null : writer), remaining, patient);
        ObjIntConsumer<Row> watcher = arrived;
        if (watcher == null) return answer;
        return answer.thenApply(result -> {
            Row row = result.row();
            if (row != null) watcher.accept(row, index);
            return result;
        });
    }

    private CompletableFuture<List<ReadResult>> all(IntFunction<CompletableFuture<ReadResult>> read) {
        return upTo(arrived == null ? keys.size() : FIRST_GROUP, new ArrayList<>(keys.size()), read);
    }

    /** Adds the rows before that place to those that it has, and then the rest. */
    private CompletableFuture<List<ReadResult>> upTo(
            int end, List<ReadResult> found, IntFunction<CompletableFuture<ReadResult>> read) {
        List<CompletableFuture<ReadResult>> reads = IntStream.range(found.size(), Math.min(end, keys.size()))
                .mapToObj(read)
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenCompose(done -> {
                    reads.forEach(one -> found.add(one.join()));
                    return end >= keys.size()
                            ? CompletableFuture.completedFuture(found)
                            : upTo(GROUP_GROWTH * end, found, read);
                });
    }
}
