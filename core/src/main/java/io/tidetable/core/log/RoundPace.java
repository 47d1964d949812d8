package io.tidetable.core.log;

/**
 * Chooses how long an owner gathers updates before it logs them. Rounds share wake-ups, packets and syncs, but callers
 * that each wait for their answer gain nothing by them. See journal/update-rounds.md.
 */
final class RoundPace {
    /** Fewer updates in a round of the whole cluster may be a few callers that each wait for their answer. */
    private static final double BUSY_CLUSTER = 60;
    /** Fewer in a round of one owner have too little to share. */
    private static final double BUSY_OWNER = 2;
    /** About how many rounds the rate is taken over. */
    private static final double MEMORY_ROUNDS = 8;

    private final long lingerNanos;
    private double perRound;
    private long lastNanos;

    RoundPace(long lingerNanos, long now) {
        this.lingerNanos = lingerNanos;
        lastNanos = now;
    }

    /**
     * The length of the next round, or 0 if the next update is to go at once.
     *
     * @param count the updates that have just been taken
     * @param overlap whether earlier ones still wait for their syncs, which those of a lone caller never do
     */
    long next(int count, boolean overlap, int nodes, long now) {
        if (lingerNanos == 0) return 0;
        perRound *= StrictMath.exp((lastNanos - now) / (MEMORY_ROUNDS * lingerNanos));
        lastNanos = now;
        if (count > 1 || overlap) perRound += count / MEMORY_ROUNDS;
        if (perRound >= Math.max(BUSY_OWNER, BUSY_CLUSTER / nodes)) return lingerNanos;
        return count > 1 ? lingerNanos / 2 : 0;
    }
}
