package io.tidetable.client.internal.produce;

import io.tidetable.client.ConflictException;
import io.tidetable.client.HomeNode;
import io.tidetable.client.OutcomeUnknownException;
import io.tidetable.client.OverlapException;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.TidetableException;
import io.tidetable.client.internal.net.Call;
import io.tidetable.client.internal.net.Dispatcher;
import io.tidetable.client.internal.net.Links;
import io.tidetable.client.internal.produce.PendingBatches.Slot;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream's uncommitted batches, and sends them in order to one node. When that node is busy it goes back to the
 * refused batch, with a smaller window. When the node fails, is late or stays busy, it sends them all to another. Event loop only.
 */
final class Pipeline implements ProgressReporter.Stream {
    private static final long TICK_MILLIS = 50;
    private static final int GAP_RETRIES = 4;
    /** The most that waits for room in a socket. Producers share that, so with more one would hold up the others. */
    private static final int TURN_BYTES = 1 << 20;

    private static final AtomicInteger NEXT_TURN =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());

    private final Dispatcher dispatcher;
    private final ProducerOptions options;
    private final CommitRangeReporter marks;
    private final Hedge hedge;
    final Replayed replayed = new Replayed();
    private final SkippedRanges skipped = new SkippedRanges();
    private final ProgressReporter progressReports;
    private final PendingBatches pending = new PendingBatches();
    private int turn;
    private @Nullable String node;
    private long queuedBytes;
    private long windowBytes;
    private long allowedBytes;
    private long sentTo;
    private long end;
    private long progressNanos;
    /** From when the next batch counts as lag, while its caller waits for room. */
    private OptionalLong expectedNanos = OptionalLong.empty();

    /** Since when its node has kept refusing the oldest batch, for a reason that another node need not have. */
    private OptionalLong refusedNanos = OptionalLong.empty();

    private boolean paused;

    /** Whether anything has committed since it last changed nodes. If not, the next node gets one batch until it asks for more. */
    private boolean answered = true;

    private boolean ticking;
    private int gapRetries;
    private String lastTrouble = "no node answered";

    /** Whether the stream has been pushed back on since its last commit. A failover near the timeout must not hide that. */
    private boolean ranAhead;

    private volatile @Nullable TidetableException failure;
    private volatile long committedOffset;
    private final LongAdder resends = new LongAdder();
    private final LongAdder hedges = new LongAdder();

    Pipeline(Dispatcher dispatcher, ProducerOptions options, int source) {
        this.dispatcher = dispatcher;
        this.options = options;
        marks = new CommitRangeReporter(options.firstOffset(), options.onCommit());
        hedge = new Hedge(
                () -> dispatcher.view().topology().intervalNanos(), dispatcher.view()::epoch, dispatcher::wantMap);
        progressReports = new ProgressReporter(dispatcher, source, options, this);
        HomeNode home = dispatcher.options().home();
        turn = home == null
                ? NEXT_TURN.getAndIncrement()
                : dispatcher.view().members().indexOf(home.address());
        windowBytes = options.pendingBytes();
        allowedBytes = options.bulk() ? 0 : Long.MAX_VALUE;
        committedOffset = options.firstOffset();
    }

    /** @param givenNanos when the next batch counts as handed over, though it is not here; empty if it will not come */
    void expect(OptionalLong givenNanos) {
        expectedNanos = givenNanos;
    }

    /** @param givenNanos when the caller handed it over */
    void add(StreamBatch batch, CompletableFuture<Long> committed, long givenNanos) {
        expectedNanos = OptionalLong.empty();
        if (failure != null) {
            committed.completeExceptionally(failure);
            return;
        }
        if (pending.isEmpty()) progressNanos = System.nanoTime();
        tickSoon();
        end = batch.to();
        pending.add(new Slot(batch, committed, givenNanos));
        pump();
    }

    /** Fails every batch: as unknown if a try of it may still take effect. */
    void stop(RefusedException cause) {
        goBackTo(pending.oldestSent());
        progressReports.close();
        var unknown = new OutcomeUnknownException(cause);
        Slot oldest = pending.oldest();
        if (failure == null) failure = oldest != null && oldest.openTries > 0 ? unknown : cause;
        for (Slot slot; (slot = pending.removeOldest()) != null; )
            slot.committed.completeExceptionally(slot.openTries > 0 ? unknown : cause);
    }

    /** Any thread. */
    @Nullable
    TidetableException failure() {
        return failure;
    }

    /** Any thread. */
    Producer.Counters counters(long pendingBytes) {
        return new Producer.Counters(committedOffset, pendingBytes, resends.sum(), hedges.sum());
    }

    @Override
    public long givenNanos(long offset, long now) {
        // Events behind a gap cannot commit as they stand, so no read lacks them.
        if (offset < options.firstOffset() && committedOffset == options.firstOffset()) return now;
        Slot first = pending.reaching(offset);
        return Math.min(first != null ? first.givenNanos : expectedNanos.orElse(now), now);
    }

    @Override
    public long end() {
        return end;
    }

    @Override
    public long committed() {
        return committedOffset;
    }

    @Override
    public void reaches(long offset) {
        replayed.saw(offset, sentTo);
    }

    @Override
    public void limit(long bytes) {
        allowedBytes = bytes;
        pump();
    }

    /** Finds a node, also while there is nothing to send, and sends what the window allows. */
    void pump() {
        if (paused || failure != null) return;
        long now = System.nanoTime();
        if (node == null) {
            node = dispatcher.links().choose(dispatcher.view().members(), turn, now);
            progressReports.turnTo(node);
        }
        while (queuedBytes < TURN_BYTES && pending.maySend(Math.min(windowBytes, allowedBytes))) {
            if (!isClearToSend(pending.next().batch)) return;
            Slot slot = pending.sendNext(Try::new, now);
            if (slot.batch.to() <= sentTo) resends.increment();
            sentTo = Math.max(sentTo, slot.batch.to());
            skipped.sent(slot.batch);
            dispatcher.send(node, Links.TrafficClass.BULK, Objects.requireNonNull(slot.current), now);
        }
    }

    /** New events wait for the verdict on the resent ones. After a change of node, no node has seen all of those. */
    private boolean isClearToSend(StreamBatch batch) {
        if (!replayed.leadsOn(batch)) return true;
        if (pending.oldestSent() != null) return false;
        stopIfDiffers(replayed.sum(batch));
        return failure == null;
    }

    private void stopIfDiffers(@Nullable OverlapException overlap) {
        if (overlap == null || !overlap.differs()) return;
        if (failure == null) failure = overlap;
        stop(RefusedException.invalid(String.valueOf(overlap.getMessage())));
    }

    private void tickSoon() {
        if (ticking) return;
        ticking = true;
        var unused = dispatcher.loop().schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void tick() {
        ticking = false;
        if (failure != null) return;
        long now = System.nanoTime();
        if (!pending.isEmpty() && now - progressNanos > options.timeout().toNanos()) {
            String before =
                    ranAhead ? "; the stream runs ahead of event time, and had to wait for the slower streams" : "";
            stop(new RefusedException(
                    Refusal.UNAVAILABLE,
                    ranAhead ? RefusalDetail.RUNS_AHEAD : RefusalDetail.NONE,
                    "nothing was committed for " + options.timeout().toSeconds() + " s: " + lastTrouble + before));
            return;
        }
        Slot awaited = pending.oldestAwaited();
        if (awaited != null || refusedNanos.isPresent()) {
            long sinceNanos = refusedNanos.orElse(awaited == null ? now : awaited.sentNanos);
            if (!dispatcher.view().members().contains(node)) moveOn(node + " left the cluster");
            else if (hedge.due(now - Math.max(sinceNanos, progressNanos), now)) {
                hedges.increment();
                moveOn(node + " was late");
            }
        }
        resume();
        if (!pending.isEmpty()) tickSoon();
    }

    private void resume() {
        paused = false;
        pump();
    }

    @Override
    public void moveOn(String why) {
        if (node == null) return;
        long now = System.nanoTime();
        lastTrouble = why;
        dispatcher.links().suspect(node, now);
        dispatcher.wantMap(now);
        node = null;
        refusedNanos = OptionalLong.empty();
        // If all producers of a lost node turned to the next in the list, that one would have twice the input.
        turn += 1
                + ThreadLocalRandom.current()
                        .nextInt(Math.max(1, dispatcher.view().members().size() - 1));
        windowBytes = options.pendingBytes();
        // In an outage it goes from node to node. A window's worth for each would swamp this thread, and so silence its
        // progress reports.
        if (!answered) allowedBytes = 0;
        else dispatcher.loop().execute(this::resume);
        answered = false;
        tickSoon();
        goBackTo(pending.oldestSent());
    }

    /** Takes back that batch and all after it, until the next tick. */
    private void goBackTo(@Nullable Slot first) {
        paused = true;
        if (first != null) pending.takeBackFrom(first);
    }

    private void onRefused(Slot slot, RefusedException refusal) {
        lastTrouble = String.valueOf(refusal.getMessage());
        ranAhead |= refusal.detail() == RefusalDetail.RUNS_AHEAD;
        if (refusal instanceof ConflictException conflict && conflict.differs()) {
            replayed.sawOthers(conflict.nextOffset());
            completeAnswered();
            if (failure != null) return;
        }
        if (refusal.detail() != RefusalDetail.NONE) refusedNanos = OptionalLong.empty();
        else if (refusedNanos.isEmpty() && pending.answeredBelow(slot.batch.from()))
            refusedNanos = OptionalLong.of(slot.sentNanos);
        if (refusal.reason() == Refusal.BUSY) {
            goBackTo(slot);
            windowBytes = pending.sentBytes();
        } else if (Call.passes(refusal.reason())) moveOn(lastTrouble);
        else if (!pending.answeredBelow(slot.batch.from()) || mayPass(slot, refusal)) goBackTo(slot);
        else {
            if (refusal instanceof ConflictException conflict && conflict.differs()) slot.openTries = 0;
            stop(refusal);
        }
    }

    /** A gap before the oldest batch may only mean that this node has not yet heard of the last commit. */
    private boolean mayPass(Slot slot, RefusedException refusal) {
        return refusal instanceof ConflictException conflict
                && !conflict.differs()
                && conflict.nextOffset() < slot.batch.from()
                && (committedOffset > options.firstOffset() || gapRetries++ < GAP_RETRIES);
    }

    /** A failover must not fail a producer whose own lost try took the offsets, though nobody is left to confirm that. */
    private void onUncompared(Slot slot, Reply.Uncompared reply) {
        replayed.heard(reply.stream(), sentTo);
        if (slot.epoch == null) {
            slot.uncompared = reply;
            slot.mayBeOwn = slot.openTries > 1;
            for (Reply.Checksum range : reply.whole())
                if (slot.mayBeOwn && skipped.isAnothersRange(range, slot.batch, pending::batches))
                    replayed.sawOthers(reply.stream().nextOffset());
            if (slot == pending.oldestAwaited()) progressNanos = System.nanoTime();
        }
        onCommitted(slot, reply.stream());
    }

    private void onCommitted(Slot slot, Reply.Committed reply) {
        if (slot.epoch == null)
            windowBytes = Math.min(windowBytes + slot.batch.events().length / 2, options.pendingBytes());
        pending.leaveWindow(slot);
        slot.epoch = reply.epoch();
        answered = true;
        refusedNanos = OptionalLong.empty();
        replayed.heard(reply, sentTo);
        try {
            marks.onCommitted(reply.marks(), slot.batch.to(), sentTo);
        } catch (RuntimeException e) {
            stop(RefusedException.invalid("the commit listener threw " + e));
        }
        completeAnswered();
        pump();
    }

    /**
     * A batch that may be its own lost try waits for the answers to the later ones at taken offsets. The node compares them
     * all together, and tells only the batch that ends a checksum if they differ.
     */
    private void completeAnswered() {
        while (true) {
            Slot oldest = pending.oldest();
            if (oldest == null || oldest.epoch == null) break;
            if (oldest.uncompared != null && oldest.mayBeOwn && replayed.mayBeOwn(oldest.batch)) {
                if (!pending.answeredBelow(oldest.uncompared.stream().nextOffset())) break;
                oldest.uncompared = null;
            }
            long epoch = oldest.epoch;
            progressNanos = System.nanoTime();
            ranAhead = false;
            if (oldest.current != null) hedge.onCommitted(progressNanos - oldest.sentNanos);
            pending.removeOldest();
            committedOffset = oldest.batch.to();
            OverlapException overlap = replayed.covered(oldest.batch, oldest.uncompared);
            if (overlap == null) oldest.committed.complete(epoch);
            else oldest.committed.completeExceptionally(overlap);
            stopIfDiffers(overlap);
        }
    }

    /** One sending of a batch. Any try's commit counts, but only the current one's failure steers the pipeline. */
    private final class Try implements PendingBatches.Sending {
        private final Slot slot;

        private boolean queued = true;

        Try(Slot slot) {
            this.slot = slot;
            queuedBytes += slot.batch.events().length;
        }

        @Override
        public void dequeue() {
            if (!queued) return;
            queued = false;
            if (queuedBytes >= TURN_BYTES) dispatcher.loop().execute(Pipeline.this::pump);
            queuedBytes -= slot.batch.events().length;
        }

        @Override
        public Request request(long id) {
            dequeue();
            long queuedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - slot.givenNanos);
            return slot.batch.request(
                    id,
                    dispatcher.view().topology().cluster(),
                    options.bulk() ? Request.Produce.BULK : (int) Math.min(Integer.MAX_VALUE, queuedMillis));
        }

        @Override
        public void onReply(Reply reply) {
            dequeue();
            if (reply instanceof Reply.Committed committed) onCommitted(slot, committed);
            else if (reply instanceof Reply.Uncompared uncompared) onUncompared(slot, uncompared);
            else if (reply instanceof Reply.Refused refused) refuse(new RefusedException(refused));
            else if (reply instanceof Reply.Conflict conflict) refuse(new ConflictException(conflict));
            else
                onLost(
                        true,
                        reply instanceof Reply.Unknown unknown ? unknown.message() : "an answer that makes no sense");
        }

        @Override
        public void onLost(boolean written, String why) {
            dequeue();
            if (!written) slot.openTries--;
            if (slot.current == this) moveOn(why);
        }

        @Override
        public boolean late(long waitedNanos) {
            return slot.current == this && waitedNanos > hedge.patienceNanos();
        }

        @Override
        public boolean superseded() {
            return slot.current != this;
        }

        @Override
        public boolean abandons(long now, boolean late) {
            return slot.committed.isDone();
        }

        private void refuse(RefusedException refusal) {
            slot.openTries--;
            if (slot.current == this) onRefused(slot, refusal);
        }
    }
}
