package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.input.Freshness;
import io.tidetable.core.member.RecentPeak;
import io.tidetable.core.message.ToMember;
import java.util.concurrent.TimeUnit;

/**
 * R16: chooses when each epoch is revealed to pools. The moment should come just after every node has heard that the epoch has
 * spread, since pooled reads wait from the moment until then. Any choice is safe. See journal/revealing-epochs.md.
 */
final class RevealTimes {
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A read that needs the new epoch waits for the moment, so the moment is never more than this part of a beat ahead. */
    private static final int BEAT_DIVISOR = 4;

    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int GROWTH = 4;

    private final LeaderContext context;
    private final Freshness freshness;
    private final RecentPeak spreadTimes = new RecentPeak();
    private boolean poolsRead;
    private Moment newest;

    /** When one commit's epoch is revealed. It is put off while that commit is slow to spread, as when a node has paused. */
    final class Moment {
        private final long version = context.state().version();
        private final long committedNanos = context.now();
        private long atNanos = committedNanos;
        private boolean settled;

        /** Call once the commit has spread. Ports are then told the moment, so it must not move any more. */
        long settle() {
            settled = true;
            return atNanos;
        }

        private void putOff(long wantedNanos, long lastNanos) {
            long longestNanos = longestDelayNanos();
            long delayNanos = Math.min(Math.max(wantedNanos, MIN_DELAY_NANOS), longestNanos);
            long laterNanos = Math.min(context.now() + delayNanos, lastNanos);
            if (settled || !equals(newest) || laterNanos <= atNanos) return;
            atNanos = laterNanos;
            var reveal = new ToMember.Reveal(version, atNanos);
            context.state().members().forEach(member -> context.send(member.peer(), reveal));
            context.after(delayNanos / 2, () -> {
                // Once the moment has passed, reads are waiting for the new epoch, and a later moment would hold them.
                if (context.now() < atNanos) putOff(GROWTH * delayNanos, lastNanos);
            });
        }
    }

    RevealTimes(LeaderContext context, Freshness freshness) {
        this.context = context;
        this.freshness = freshness;
        newest = new Moment();
    }

    void poolsRead() {
        poolsRead = true;
    }

    /** Notes how long a commit or a routing version took to spread. A very long time means a fault, and says nothing of the next. */
    void spreadIn(long nanos) {
        if (nanos < longestDelayNanos()) spreadTimes.note(nanos, context.now() + MEMORY_NANOS);
    }

    /**
     * Call before a commit is sent to the members. Its epoch is hidden only if pools are reading, and while the epoch before is fresh.
     *
     * @param heldUp whether an earlier decision has yet to spread, as while a lost node's read lease runs
     */
    void committed(boolean heldUp) {
        newest = new Moment();
        if (!poolsRead) return;
        poolsRead = false;
        // A controller that has just taken over is busy, and has timed few commits.
        boolean isNew = context.sinceNanos() < context.state().intervalNanos();
        // The news that the epoch has spread takes the same way as the commit did.
        long delayNanos = heldUp || isNew ? longestDelayNanos() : 2 * spreadTimes.greatestNanos(context.now());
        newest.putOff(delayNanos, freshness.freshUntilNanos());
    }

    /** Whether the last commit has a moment, and was made no longer ago than a commit takes to spread without a fault. */
    boolean isJustAnnounced() {
        return newest.atNanos > newest.committedNanos && context.now() - newest.committedNanos < longestDelayNanos();
    }

    Moment newest() {
        return newest;
    }

    private long longestDelayNanos() {
        return context.tuning().beatNanos(context.state().intervalNanos()) / BEAT_DIVISOR;
    }
}
