package io.tidetable.core.wal;

import io.tidetable.wire.Turn;
import io.tidetable.wire.frame.UpdateFrame;

/**
 * The last {@link Turn} that this node has logged of each recent chain. A log loses only its end, so an update that is logged behind
 * another never takes effect without it. A chain may be forgotten at any time, which only makes its sender wait.
 */
final class Turns {
    private static final int SLOTS = 2048;

    private static final int CHAIN = 0;
    /** In another term, the log may have lost the update. */
    private static final int TERM = 1;

    private static final int NUMBER = 2;
    private static final int WIDTH = 3;

    private final long[] slots = new long[SLOTS * WIDTH];

    boolean isDue(UpdateFrame update, long term) {
        if (!update.follows()) return true;
        int at = slotOf(update);
        return slots[at + CHAIN] == update.chain()
                && slots[at + TERM] == term
                && slots[at + NUMBER] >= update.turnNumber() - 1;
    }

    void logged(UpdateFrame update, long term) {
        if (update.chain() == 0) return;
        int at = slotOf(update);
        slots[at + CHAIN] = update.chain();
        slots[at + TERM] = term;
        slots[at + NUMBER] = update.turnNumber();
    }

    private static int slotOf(UpdateFrame update) {
        return ((int) update.chain() & (SLOTS - 1)) * WIDTH;
    }
}
