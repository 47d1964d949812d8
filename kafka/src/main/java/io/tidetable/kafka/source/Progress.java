package io.tidetable.kafka.source;

import io.tidetable.core.spi.input.Sources;
import io.tidetable.kafka.log.Position;
import io.tidetable.wire.view.TopicProgress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * How far one partition's reading has got, in offsets and in time (R11). The closed timestamp is a moment on this node's clock by
 * which all that Kafka then held has been handed to the cluster. Ends are Kafka's offsets, and the others are the stream's (see
 * {@link Position}). Any thread.
 */
final class Progress {
    /** A leader that is cut off still answers a consumer, so that word counts only this long after the brokers last confirmed the end. */
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** With more than this waiting, the closed timestamp only moves in coarser steps. */
    private static final int MAX_SAMPLES = 4096;

    /** Batches handed over this lately are one step. Each step before that spans twice the time of the next. */
    private static final long LAST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    private record Sample(long offset, long nanos) {}

    /** @param closedTimestampNanos the closed timestamp without this batch and those after it */
    private record Batch(long to, long handedNanos, long closedTimestampNanos) {}

    private final long patienceNanos;
    private final Deque<Sample> ends = new ArrayDeque<>();
    private final Deque<Batch> uncommitted = new ArrayDeque<>();
    private final Backfill backfill;
    private final boolean excusesBackfill;
    private long closedTimestampNanos;

    /** When the last question that the broker has answered was asked, and when the answer came. */
    private long answeredNanos;

    private long heardNanos;

    /** The time between the last two answers, but at most twice that before it, so that an outage is not taken for distance. */
    private long usualGapNanos = SILENCE_NANOS / 2;

    /** When the oldest uncommitted batch became the oldest. */
    private long awaitedNanos;

    /** When Kafka's end last got ahead of the reader, and when the reader last started, handed over or committed. */
    private long unreadSinceNanos;

    private long movedNanos;

    private long silences;
    private long end = -1;
    private long written = -1;
    private long handed = -1;
    private long committed;

    /** @param patienceNanos the age from which input makes reads stale; nothing is known yet, so it starts at that */
    Progress(long now, long patienceNanos) {
        this(now, patienceNanos, Backfill.Phase.UNKNOWN, false);
    }

    /** @param excusesBackfill whether the records that wait during a backfill are no lag */
    Progress(long now, long patienceNanos, Backfill.Phase phase, boolean excusesBackfill) {
        this.excusesBackfill = excusesBackfill;
        backfill = new Backfill(phase);
        this.patienceNanos = patienceNanos;
        closedTimestampNanos = now - patienceNanos;
        answeredNanos = now - SILENCE_NANOS;
        heardNanos = answeredNanos;
    }

    /** Kafka's answer to a question sent at that moment. */
    synchronized void onEnd(long offset, long askedNanos) {
        end = offset;
        backfill.onEnd(offset);
        answeredNanos = askedNanos;
        if (ends.isEmpty()) unreadSinceNanos = askedNanos;
        // An end goes back if Kafka loses records, and reading would then not reach the higher ones.
        while (!ends.isEmpty() && (ends.size() == MAX_SAMPLES || ends.getLast().offset() >= offset)) ends.removeLast();
        ends.add(new Sample(offset, askedNanos));
        advance();
    }

    /** An answer has come. A distant broker's answers are old by then, but it has not been silent. */
    synchronized void onHeard(long now) {
        silences = silences(now);
        usualGapNanos = Math.clamp(now - heardNanos, SILENCE_NANOS / 2, 2 * usualGapNanos);
        heardNanos = now;
    }

    /** How often the broker has fallen silent, and so had the chance to come back with another log. */
    synchronized long silences(long now) {
        return now - heardNanos < 2 * usualGapNanos ? silences : silences + 1;
    }

    /** The end with the records of open transactions. Ask for it before the other end, and tell of it after. */
    synchronized void onWritten(long offset) {
        written = offset;
    }

    /** Whether old records may be still to come. Those behind an open transaction are no lag, but the watermark must wait for them. */
    synchronized boolean behind(long now) {
        return written > end
                || backfill.isUnderWay()
                || backfill.leftOffsets() > 0
                || backlogNanos(now) > patienceNanos;
    }

    /** Reading starts, or starts again, from the stream's committed offset. */
    synchronized void onRewound(long offset, long now) {
        movedNanos = now;
        onCommitted(offset);
        closedTimestampNanos = committedClosedTimestampNanos();
        uncommitted.clear();
        handed = offset;
        committed = offset;
        advance();
    }

    /** As {@link #onRewound}, with the history that committed with the offset. Returns whether what follows is bulk input. */
    synchronized boolean resume(long offset, Backfill.History history, long now) {
        boolean excused = isExcused() && backfill.phase() != Backfill.Phase.STARTING;
        backfill.resume(history, Position.offsetIn(offset), end, now);
        onRewound(offset, now);
        // What Kafka held at its last answer is the end of the history, and live input begins after that.
        if (excused && !backfill.isUnderWay()) closedTimestampNanos = Math.max(closedTimestampNanos, answeredNanos);
        return backfill.isUnderWay();
    }

    synchronized boolean isExcused() {
        return excusesBackfill && backfill.isUnderWay();
    }

    synchronized boolean isHandingOver() {
        return backfill.phase() == Backfill.Phase.HANDOVER;
    }

    synchronized Backfill.History history() {
        return backfill.history();
    }

    synchronized TopicProgress.Backfill backfill(long now) {
        return backfill.progress(now);
    }

    synchronized void onHanded(long offset, long now) {
        movedNanos = now;
        handed = offset;
        if (uncommitted.isEmpty()) awaitedNanos = now;
        uncommitted.add(new Batch(offset, now, closedTimestampNanos));
        advance();
    }

    synchronized void onCommitted(long offset) {
        committed = Math.max(committed, offset);
        backfill.onCommitted(Position.offsetIn(committed));
        while (!uncommitted.isEmpty() && uncommitted.getFirst().to() <= offset) uncommitted.remove();
    }

    /** The same, for a batch that has just committed. */
    synchronized void onCommitted(long offset, long now) {
        onCommitted(offset);
        awaitedNanos = now;
        movedNanos = now;
        notifyAll();
    }

    synchronized boolean hasUncommitted() {
        return !uncommitted.isEmpty();
    }

    /** Whether the cluster has stopped taking this partition's batches, as it does while they run ahead of the watermark. */
    synchronized boolean stalled(long now) {
        return !uncommitted.isEmpty() && now - awaitedNanos > patienceNanos;
    }

    /** Waits for the commits that make the condition true. Returns false if they have stalled. */
    synchronized boolean awaitCommits(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (stalled(System.nanoTime())) return false;
            TimeUnit.NANOSECONDS.timedWait(this, patienceNanos);
        }
        return true;
    }

    /** For how long Kafka has been known to hold records that this reader has not handed over. */
    synchronized long unreadNanos(long now) {
        return ends.isEmpty() ? 0 : now - Math.max(unreadSinceNanos, movedNanos);
    }

    /** The consumer has handed over all that the leader had at that moment. */
    synchronized void onCaughtUp(long now) {
        if (now - answeredNanos < SILENCE_NANOS && ends.isEmpty())
            closedTimestampNanos = Math.max(closedTimestampNanos, now);
    }

    /** For operators: the age of the oldest record that may not have been read, or of one that is late in committing. */
    synchronized long backlogNanos(long now) {
        boolean late = !uncommitted.isEmpty() && now - uncommitted.getFirst().handedNanos() > patienceNanos;
        return now - (late ? committedClosedTimestampNanos() : closedTimestampNanos);
    }

    /** Adds what is uncommitted to the steps, and returns the age of the oldest record that may not have been read. */
    synchronized long lag(long now, List<Sources.Step> steps) {
        int lastSpan = -1;
        for (Batch batch : uncommitted) {
            int span = Long.numberOfLeadingZeros(Math.max(0, now - batch.handedNanos()) / LAST_STEP_NANOS);
            long ageNanos = span == lastSpan ? steps.removeLast().ageNanos() : now - batch.closedTimestampNanos();
            steps.add(new Sources.Step(batch.to(), ageNanos));
            lastSpan = span;
        }
        return now - closedTimestampNanos;
    }

    private long committedClosedTimestampNanos() {
        return uncommitted.isEmpty()
                ? closedTimestampNanos
                : uncommitted.getFirst().closedTimestampNanos();
    }

    /** Whether both Kafka and the cluster have said where they stand. */
    synchronized boolean knowsLag() {
        return handed >= 0 && end >= 0;
    }

    /** Offsets that Kafka holds and the cluster has not committed. */
    synchronized long lagOffsets() {
        return handed < 0 ? 0 : Math.max(0, end - Position.offsetIn(committed));
    }

    private void advance() {
        while (!ends.isEmpty() && ends.getFirst().offset() <= Position.offsetIn(handed)) {
            closedTimestampNanos = Math.max(closedTimestampNanos, ends.remove().nanos());
        }
    }
}
