package io.tidetable.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * How far one partition's reading has got, in offsets and in time (R11). The horizon is a moment on this node's clock by
 * which all that Kafka then held has been handed to the cluster. Any thread.
 */
final class Progress {
    /** A consumer does not notice a lost broker, so its word counts only this long after the broker last answered. */
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** With more than this waiting, the horizon only moves in coarser steps. */
    private static final int MAX_SAMPLES = 4096;

    private record Sample(long offset, long nanos) {}

    private final long patienceNanos;
    private final Deque<Sample> ends = new ArrayDeque<>();
    private final Deque<Sample> uncommitted = new ArrayDeque<>();
    private long horizonNanos;
    private long answeredNanos;
    private long end;
    private long handed = -1;
    private long committed;

    /** @param patienceNanos the age from which input makes reads stale; nothing is known yet, so it starts at that */
    Progress(long now, long patienceNanos) {
        this.patienceNanos = patienceNanos;
        horizonNanos = now - patienceNanos;
        answeredNanos = now - SILENCE_NANOS;
    }

    /** Kafka's answer to a question sent at that moment. */
    synchronized void onEnd(long offset, long askedNanos) {
        end = offset;
        answeredNanos = askedNanos;
        if (ends.size() == MAX_SAMPLES || (!ends.isEmpty() && ends.getLast().offset() == offset)) ends.removeLast();
        ends.add(new Sample(offset, askedNanos));
        advance();
    }

    /** Reading starts, or starts again, from the stream's committed offset. */
    synchronized void onRewound(long offset) {
        if (!uncommitted.isEmpty() && uncommitted.getLast().offset() > offset) {
            horizonNanos = Math.min(horizonNanos, uncommitted.getFirst().nanos());
        }
        uncommitted.clear();
        handed = offset;
        committed = offset;
        advance();
    }

    synchronized void onHanded(long offset, long now) {
        handed = offset;
        uncommitted.add(new Sample(offset, now));
        advance();
    }

    synchronized void onCommitted(long offset) {
        committed = Math.max(committed, offset);
        while (!uncommitted.isEmpty() && uncommitted.getFirst().offset() <= offset) uncommitted.remove();
    }

    /** The consumer has handed over all that it knows of. */
    synchronized void onCaughtUp(long now) {
        if (now - answeredNanos < SILENCE_NANOS && ends.isEmpty()) horizonNanos = now;
    }

    /** What was handed over is the cluster's to account for, unless it has been too long in committing. */
    synchronized long backlogNanos(long now) {
        long waitedNanos =
                uncommitted.isEmpty() ? 0 : now - uncommitted.getFirst().nanos();
        return Math.max(now - horizonNanos, waitedNanos > patienceNanos ? waitedNanos : 0);
    }

    /** Offsets that Kafka holds and the cluster has not committed. */
    synchronized long lagOffsets() {
        return handed < 0 ? 0 : Math.max(0, end - committed);
    }

    private void advance() {
        while (!ends.isEmpty() && ends.getFirst().offset() <= handed) {
            horizonNanos = Math.max(horizonNanos, ends.remove().nanos());
        }
    }
}
