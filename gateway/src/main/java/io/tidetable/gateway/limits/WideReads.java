package io.tidetable.gateway.limits;

import io.tidetable.gateway.request.Answer;
import io.tidetable.gateway.request.Call;

/**
 * Bounds the reads of rows that may be wide, since all of an account's reads queue behind them on the way from the owners.
 * Only an answer shows a row's width. So a connection may freely have as many rows under way as it has just found narrow, and
 * any more count against {@link GatewayLimits#WIDE_READS}. Belongs to the connection's thread.
 */
public final class WideReads {
    /** A request for more wide rows than this is soon refused for its size. */
    private static final int MAX_COUNTED = 16;

    private final Budget budget;
    private long narrowRows;

    public WideReads(Budget budget) {
        this.budget = budget;
    }

    /** @param weight of all that the connection would have under way with that call */
    public boolean admits(Call call, int weight) {
        return weight <= narrowRows || !budget.isSpent() || !call.mayReadWideRows();
    }

    /**
     * Counts a read of so many rows as it starts, and returns what to {@link #giveBack} at its end.
     *
     * @param weight as for {@link #admits}
     */
    public int take(int rows, int weight) {
        if (weight <= narrowRows) return 0;
        int counted = Math.min(rows, MAX_COUNTED);
        budget.take(counted);
        return counted;
    }

    /** Any thread. */
    public void giveBack(int counted) {
        if (counted > 0) budget.giveBack(counted);
    }

    public void saw(Answer answer, int rows) {
        narrowRows = answer.fetchedBytes() > (long) rows * GatewayLimits.SMALL_REPLY_BYTES ? 0 : narrowRows + rows;
    }

    /** Earlier bursts of requests say little about the next, since a pooled connection serves many callers. */
    public void forget() {
        narrowRows = 0;
    }
}
