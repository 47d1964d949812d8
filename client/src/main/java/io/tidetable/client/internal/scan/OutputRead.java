package io.tidetable.client.internal.scan;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.OutputSlices;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.internal.net.Deadline;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Topology;
import io.tidetable.wire.Reply;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call of {@link Tidetable#readOutput}: it asks all shards, once an epoch, until there is something to tell. */
public final class OutputRead {
    /** Each shard is asked for this many times its even share of a page, since keys are seldom spread evenly. */
    private static final int SHARES = 2;

    /**
     * The session's side of the read.
     *
     * @param deadline for the shards' first answers. The wait for a record comes on top.
     * @param reached is told the epoch of the page and of its last record, so that a row which is read next shows what the record told of
     */
    public record Reader(Dispatcher dispatcher, long leastEpoch, Deadline deadline, LongConsumer reached) {}

    private final Reader reader;
    private final Dispatcher dispatcher;
    private final String output;
    private final int limit;
    private final long deadlineNanos;
    private final CompletableFuture<OutputPage> result = new CompletableFuture<>();

    private OutputRead(Reader reader, String output, int limit, Duration wait) {
        this.reader = reader;
        dispatcher = reader.dispatcher;
        this.output = output;
        this.limit = limit;
        deadlineNanos = System.nanoTime() + wait.toNanos();
    }

    public static CompletableFuture<OutputPage> start(
            Tidetable client, Reader reader, String output, OutputCursor cursor, int limit, Duration wait) {
        if (limit < 1 || limit > OutputPage.MOST_RECORDS)
            return CompletableFuture.failedFuture(
                    RefusedException.invalid("a page has 1 to " + OutputPage.MOST_RECORDS + " records, not " + limit));
        if (cursor.cluster() != 0) return read(reader, output, cursor, limit, wait);
        return read(reader, output, cursor, limit, Duration.ZERO)
                .thenCompose(page ->
                        withGapOfRestore(client.session().withTimeout(reader.deadline.left()), output, cursor, page))
                .thenCompose(page -> page.records().isEmpty() && page.missed().isEmpty() && !wait.isZero()
                        ? read(reader, output, page.next(), limit, wait)
                        : CompletableFuture.completedFuture(page));
    }

    /** A reader that starts before a restore is told on its first page that it lacks the backup's records. */
    private static CompletableFuture<OutputPage> withGapOfRestore(
            Session session, String output, OutputCursor start, OutputPage first) {
        if (first.missed().isPresent()) return CompletableFuture.completedFuture(first);
        return session.getAsync(RowKey.of(Outputs.PREFIX + output, Outputs.GAP_KEY))
                .thenApply(read -> {
                    Optional<OutputPage.Missed> gap = Optional.ofNullable(read.row())
                            .map(row -> Outputs.Chunk.of(row.packed()).epoch())
                            .filter(restored -> restored >= start.fromEpoch())
                            .map(restored ->
                                    new OutputPage.Missed(start.completeEpoch() + 1, restored, OptionalLong.empty()));
                    return new OutputPage(first.records(), gap, first.next(), first.backlog(), first.stale());
                });
    }

    private static CompletableFuture<OutputPage> read(
            Reader reader, String output, OutputCursor cursor, int limit, Duration wait) {
        var read = new OutputRead(reader, output, limit, wait);
        read.ask(cursor, reader.leastEpoch, reader.deadline.left(), null);
        return read.result;
    }

    /** @param timeout ends the wait with the page before, which was empty */
    private void ask(OutputCursor cursor, long epoch, Duration patience, @Nullable Future<?> timeout) {
        int records = (SHARES * limit + Outputs.SHARDS - 1) / Outputs.SHARDS;
        List<CompletableFuture<Reply.OutputSlice>> calls = IntStream.range(0, Outputs.SHARDS)
                .mapToObj(shard -> dispatcher.submit(
                        new ShardCall(dispatcher, output, cursor, shard, records, epoch), patience, false))
                .toList();
        var unused = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (timeout != null) timeout.cancel(false);
                    Topology topology = dispatcher.view().topology();
                    answer(new OutputSlices(
                            topology.cluster(),
                            topology.output(output),
                            cursor,
                            calls.stream().map(CompletableFuture::join).toList()));
                })
                .exceptionally(failure -> {
                    if (timeout != null) timeout.cancel(false);
                    result.completeExceptionally(Futures.cause(failure));
                    return null;
                });
    }

    private void answer(OutputSlices slices) {
        if (result.isDone()) return;
        OutputPage page = slices.page(limit);
        reader.reached.accept(slices.epoch());
        if (!page.records().isEmpty())
            reader.reached.accept(page.records().get(page.records().size() - 1).epoch());
        long leftNanos = deadlineNanos - System.nanoTime();
        if (!page.records().isEmpty() || page.missed().isPresent() || leftNanos <= 0) result.complete(page);
        else
            ask(
                    page.next(),
                    slices.epoch() + 1,
                    dispatcher.options().timeout(),
                    dispatcher.loop().schedule(() -> result.complete(page), leftNanos, TimeUnit.NANOSECONDS));
    }
}
