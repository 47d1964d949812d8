package io.tidetable.core.wal;

/**
 * Chooses how long an owner gathers updates before it logs them. Commit groups share wake-ups, packets and syncs, but callers
 * that each wait for their answer gain nothing by them. See journal/update-rounds.md.
 */
final class CommitGroupPace {
    /** Fewer updates in a commit group of the whole cluster may be a few callers that each wait for their answer. */
    private static final double BUSY_CLUSTER = 60;
    /** Fewer in a commit group of one owner have too little to share. */
    private static final double BUSY_OWNER = 2;
    /** About how many commit groups the rate is taken over. */
    private static final double MEMORY_COMMIT_GROUPS = 8;

    private final long lingerNanos;
    private double perCommitGroup;
    private long lastNanos;

    CommitGroupPace(long lingerNanos, long now) {
        this.lingerNanos = lingerNanos;
        lastNanos = now;
    }

    /**
     * The length of the next commit group, or 0 if the next update is to go at once.
     *
     * @param count the updates that have just been taken
     * @param overlap whether earlier ones still wait for their syncs, which those of a lone caller never do
     */
    long next(int count, boolean overlap, int nodes, long now) {
        if (lingerNanos == 0) return 0;
        perCommitGroup *= StrictMath.exp((lastNanos - now) / (MEMORY_COMMIT_GROUPS * lingerNanos));
        lastNanos = now;
        if (count > 1 || overlap) perCommitGroup += count / MEMORY_COMMIT_GROUPS;
        if (perCommitGroup >= Math.max(BUSY_OWNER, BUSY_CLUSTER / nodes)) return lingerNanos;
        return count > 1 ? lingerNanos / 2 : 0;
    }
}
