package io.tidetable.core.controller.input;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.engine.ShuffleBudget;

/**
 * Cuts one {@link StoredBatch} into pieces that fit an epoch. An event that overflows an epoch of its own gets one with the
 * highest limit there is. If it overflows that too, it becomes a dead letter, where running it would end the nodes.
 */
final class Portions {
    private final long mostBytes;
    private final WorkBudget events;
    private boolean givenUp;
    private long madeBytes;

    Portions(StoredBatch batch, long mostBytes) {
        this.mostBytes = mostBytes;
        events = new WorkBudget(batch.events());
        events.overflowed();
    }

    ToExecutor.Portion next(StoredBatch batch) {
        return new ToExecutor.Portion((int) Math.min(events.amount(), batch.left()), givenUp);
    }

    long limitBytes() {
        return events.limitBytes(mostBytes);
    }

    void overflowed() {
        givenUp = events.cannotBeParted();
        events.overflowed();
    }

    /** @param peakBytes the piece's largest round */
    void committed(long peakBytes) {
        madeBytes += givenUp ? ShuffleBudget.HIGHEST_BYTES : peakBytes;
        givenUp = false;
        events.committed((double) peakBytes / (double) mostBytes);
    }

    /** Whether all pieces so far would have fitted one epoch with ease. */
    boolean wereSmall() {
        return madeBytes < mostBytes / 2;
    }
}
