package io.tidetable.client.internal.produce;

import io.tidetable.client.EventBatch;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Schema;
import io.tidetable.client.TidetableException;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.batch.StreamState;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The caller's side of a producer: offsets and back-pressure. Its {@link Pipeline} does the sending. */
public final class StreamProducer implements Producer {
    /** What a batch is charged beyond its events, so that tiny batches are bounded too. */
    private static final int BATCH_OVERHEAD_BYTES = 1024;

    private static final int FINISH_WAIT_SECONDS = 2;

    private final Dispatcher dispatcher;
    private final ProducerOptions options;
    private final Schema source;
    private final Pipeline pipeline;
    private final Semaphore room;
    private final Consumer<Producer> onClose;
    private CompletableFuture<Long> last = CompletableFuture.completedFuture(0L);
    /** The caller's copy of {@link #last}, which ends a moment after it, or earlier if the caller cancels it. */
    private CompletableFuture<Long> lastGiven = last;

    private long nextOffset;
    private volatile boolean closed;
    private volatile boolean toldOfFailure;

    public StreamProducer(Dispatcher dispatcher, ProducerOptions options, Consumer<Producer> onClose) {
        StreamBatch.checkName(options.stream());
        this.dispatcher = dispatcher;
        this.options = options;
        this.onClose = onClose;
        source = dispatcher.view().topology().source(options.source());
        pipeline = new Pipeline(dispatcher, options, source.number());
        dispatcher.loop().execute(pipeline::pump);
        room = new Semaphore(options.pendingBytes());
        nextOffset = options.firstOffset();
    }

    @Override
    public String stream() {
        return options.stream();
    }

    @Override
    public EventBatch newBatch() {
        return new EventBatch(dispatcher.view().topology().latest(source));
    }

    @Override
    public long nextOffset() {
        return nextOffset;
    }

    @Override
    public CompletableFuture<Long> send(EventBatch batch, long to, StreamState state) {
        if (batch.source().number() != source.number())
            throw RefusedException.invalid("this producer sends to '" + source.name() + "', not '"
                    + batch.source().name() + "'");
        dispatcher.view().topology().requireSource(batch.source());
        StreamBatch packed = StreamBatch.of(options.stream(), nextOffset, to, batch, state, options.bulk());
        int charge = charge(batch);
        if (dispatcher.loop().inEventLoop() && !hasRoomFor(batch))
            throw new IllegalStateException("a send on the client's network thread cannot wait for room");
        long givenNanos = room.tryAcquire(charge) ? System.nanoTime() : awaitRoom(charge);
        CompletableFuture<Long> committed = new CompletableFuture<>();
        last = committed.whenComplete((epoch, failure) -> room.release(charge));
        nextOffset = to;
        if (closed) committed.completeExceptionally(dispatcher.closedRefusal());
        else dispatcher.loop().execute(() -> pipeline.add(packed, committed, givenNanos));
        lastGiven = last.copy();
        return lastGiven;
    }

    /**
     * P6: returns from when the batch counts as lag. A wait for the next commit does not count, or a small window would
     * make a healthy cluster stale. What follows does, or reads would turn fresh after an outage without this batch.
     */
    private long awaitRoom(int charge) {
        long lateNanos = System.nanoTime() + dispatcher.view().topology().intervalNanos();
        dispatcher.loop().execute(() -> pipeline.expect(OptionalLong.of(lateNanos)));
        try {
            room.acquire(charge);
        } catch (InterruptedException e) {
            dispatcher.loop().execute(() -> pipeline.expect(OptionalLong.empty()));
            Thread.currentThread().interrupt();
            throw new RefusedException(Refusal.BUSY, "interrupted while waiting for earlier events to commit");
        }
        return Math.min(System.nanoTime(), lateNanos);
    }

    @Override
    public boolean hasRoomFor(EventBatch batch) {
        return room.availablePermits() >= charge(batch);
    }

    @Override
    public void flush() {
        try {
            dispatcher.await(() -> lastGiven.exceptionally(failure -> 0L).thenCompose(epoch -> last));
        } catch (TidetableException e) {
            TidetableException failure = pipeline.failure();
            toldOfFailure |= failure != null;
            if (failure != null || !(e instanceof OverlapException)) throw Objects.requireNonNullElse(failure, e);
        }
        OverlapException unproved = pipeline.replayed.takeUnproved();
        if (unproved != null) throw unproved;
    }

    @Override
    public Counters counters() {
        return pipeline.counters(options.pendingBytes() - room.availablePermits());
    }

    @Override
    public void close() {
        boolean running = !closed && !toldOfFailure;
        try {
            if (running && !isSettledOnLoop()) flush();
        } catch (TidetableException e) {
            throw e.copy();
        } finally {
            abort();
        }
        if (running && nextOffset > options.firstOffset()) finish();
    }

    /** Tells the watermark not to wait for this stream. If no node hears that, the watermark only waits longer, so a failure is no error. */
    private void finish() {
        if (!dispatcher.view().topology().map().catalog().hasEventTime(source.number())) return;
        var told = dispatcher.submit(
                new SendCall(dispatcher, StreamBatch.finishing(source.number(), options.stream(), nextOffset)));
        if (!dispatcher.loop().inEventLoop())
            told.handle((answer, failure) -> true)
                    .completeOnTimeout(false, FINISH_WAIT_SECONDS, TimeUnit.SECONDS)
                    .join();
    }

    /** The network thread cannot flush, and need not if all has committed. */
    private boolean isSettledOnLoop() {
        return dispatcher.loop().inEventLoop() && last.isDone() && !last.isCompletedExceptionally();
    }

    @Override
    public void abort() {
        if (closed) return;
        closed = true;
        dispatcher
                .loop()
                .execute(() -> pipeline.stop(new RefusedException(Refusal.UNAVAILABLE, "the producer was closed")));
        onClose.accept(this);
    }

    private int charge(EventBatch batch) {
        return Math.min(batch.sizeBytes() + BATCH_OVERHEAD_BYTES, options.pendingBytes());
    }
}
