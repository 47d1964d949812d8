package io.tidetable.core.ingest;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.Arrears;
import io.tidetable.core.metadata.ClusterState;

/**
 * Decides whether this node can afford another piece of the {@link Arrears}. Pieces go on past the level at which input
 * stops, since all reads are stale until the last one. They wait only where the next could end the process.
 *
 * <p>Pieces that add no rows go on even there: they may be deletes, or those of a job that was deployed to make less.
 */
public final class PieceBudget {
    /** A piece may bring a full round, and make rows of all of it. */
    private static final int ROUNDS_OF_MARGIN = 2;

    /** Memory comes in pages and indexes that grow with their tables, so even a small piece can add this part of the rows' size. */
    private static final int STEP_DIVISOR = 16;

    /** Rows that grow by less than this part of a round have only got new versions, or a new page. */
    private static final int GROWTH_DIVISOR = 4;

    private final Context context;
    private final ClusterState state;

    /** The least since the run began, or the last deploy. After a restart it is 0, so restarts gain a run nothing. */
    private long leastRowBytes;

    /** As of the last tick, or -1. */
    private int job = -1;

    PieceBudget(Context context) {
        this.context = context;
        state = context.state();
    }

    /** Call for each answer to a tick. */
    boolean isUsedUp() {
        long rowBytes = context.ports().engine().memoryBytes();
        boolean startsOver =
                !state.arrears().any() || (job >= 0 && job != state.job().number());
        leastRowBytes = startsOver ? rowBytes : Math.min(leastRowBytes, rowBytes);
        job = state.job().number();
        return nearTheLimit(context, rowBytes / STEP_DIVISOR)
                && rowBytes - leastRowBytes > context.tuning().shuffleBytes() / GROWTH_DIVISOR;
    }

    /** Whether one more epoch's rows could take the process past its memory limit. */
    public static boolean nearTheLimit(Context context) {
        return nearTheLimit(context, 0);
    }

    private static boolean nearTheLimit(Context context, long stepBytes) {
        return context.memoryFull()
                && context.host().memoryLeftBytes()
                        < ROUNDS_OF_MARGIN * context.tuning().shuffleBytes() + stepBytes;
    }
}
