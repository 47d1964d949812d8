package io.tidetable.kafka.source;

import io.tidetable.wire.view.TopicProgress;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one partition's history has been read, and measures the way there. All offsets are Kafka's. Its {@link Progress}
 * guards it.
 *
 * <p>History is read in passes, each up to the end that Kafka had when the pass began. The partition goes live after a pass that
 * leaves nothing, or no less than the pass has read. So a backfill also ends where bulk input cannot keep up with the producers.
 *
 * <pre>
 * UNKNOWN, STARTING -> BULK    the committed position lies in the history
 * UNKNOWN, STARTING -> LIVE    it does not
 * BULK -> HANDOVER             the last pass has committed
 * HANDOVER -> LIVE             reading starts again from the committed position
 * </pre>
 */
final class Backfill {
    enum Phase {
        /** The partition may have been live on another node. */
        UNKNOWN,
        /** The reading is new, so the partition has never been live. */
        STARTING,
        BULK,
        /** Nothing is fetched until the bulk batches have committed. */
        HANDOVER,
        LIVE
    }

    /** The offsets that are history. They commit with the partition's position, so the next reader goes on with the backfill. */
    record History(long from, long until) {
        static final History NONE = new History(0, 0);
    }

    /** The pace is taken over this long at least, and twice as long at most. */
    private static final long PACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Sample(long leftOffsets, long nanos) {}

    private Phase phase;
    private History history = History.NONE;
    private History pass = History.NONE;
    private long committed;
    private Sample older = new Sample(0, 0);
    private Sample newer = older;

    Backfill(Phase phase) {
        this.phase = phase;
    }

    Phase phase() {
        return phase;
    }

    History history() {
        return history;
    }

    boolean isUnderWay() {
        return phase != Phase.UNKNOWN && phase != Phase.LIVE;
    }

    /** Reading starts, or starts again, from that committed offset. */
    void resume(History stored, long offset, long end, long now) {
        committed = offset;
        if (phase == Phase.UNKNOWN || phase == Phase.STARTING) {
            history = stored;
            phase = offset < stored.until ? Phase.BULK : Phase.LIVE;
            if (isUnderWay()) history = new History(stored.from, Math.max(end, stored.until));
            pass = new History(offset, history.until);
            older = newer = new Sample(leftOffsets(), now);
        }
        onCommitted(offset);
        if (phase == Phase.HANDOVER) phase = Phase.LIVE;
    }

    void onEnd(long end) {
        // An end goes back if Kafka loses records, and reading would then not reach the higher one.
        pass = new History(pass.from, Math.min(pass.until, end));
        boolean grows = phase == Phase.BULK || phase == Phase.HANDOVER;
        history = new History(history.from, grows ? end : Math.min(history.until, end));
        onCommitted(committed);
    }

    void onCommitted(long offset) {
        committed = offset;
        if (phase == Phase.BULK && offset >= pass.until) {
            if (leftOffsets() == 0 || leftOffsets() >= pass.until - pass.from) phase = Phase.HANDOVER;
            pass = new History(offset, history.until);
        }
    }

    /** A partition counts as live once it has committed all that Kafka held at the handover. */
    TopicProgress.Backfill progress(long now) {
        long read = Math.max(0, Math.min(committed, history.until) - history.from);
        if (!isUnderWay() && leftOffsets() == 0) return TopicProgress.Backfill.of(0, read, 0, 0);
        if (phase == Phase.STARTING) return TopicProgress.Backfill.of(1, 0, 0, 0);
        if (now - newer.nanos > PACE_NANOS) {
            older = newer;
            newer = new Sample(leftOffsets(), now);
        }
        double gain = 1e9 * (older.leftOffsets - leftOffsets()) / Math.max(1, now - older.nanos);
        return TopicProgress.Backfill.of(1, read, leftOffsets(), Math.round(gain));
    }

    long leftOffsets() {
        return Math.max(0, history.until - committed);
    }
}
