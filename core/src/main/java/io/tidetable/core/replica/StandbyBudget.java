package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.RowBudget;
import java.util.List;

/** Decides whether this node can afford standbys. They go when spilling can free no more, and well before memory is full, when the node would refuse input. */
record StandbyBudget(Context context, Lease lease, Spilling spilling) {

    /** Levels of the memory pressure. They lie apart, or each standby that is built would have another dropped. */
    private static final double BUILD_BELOW = 0.8;

    private static final double KEEP_BELOW = 0.9;

    /** Memory is only seen to be free after a while, so each look drops no more than this part of the standbys. */
    private static final int DROP_DIVISOR = 16;

    private static final long MAX_ROOM_BYTES = 1L << 44;

    boolean mayBuild() {
        return CheckpointPace.calm(context, lease) && used() < BUILD_BELOW;
    }

    /** One that is larger than the gap between the levels would be built and dropped by turns. */
    boolean wouldKeep(long bytes) {
        return context.host().memoryPressureWith(bytes - spilling.spillableBytes()) < KEEP_BELOW;
    }

    /** The same for rows of that size, of which as large a part can be spilled as of this node's. */
    boolean wouldKeepRows(long bytes) {
        long spilt = spilling.spillableBytes()
                + context.ports().engine().coldRows().usage().bytes();
        double lasting = spilling.spillableBytes() == 0 ? 1 : (double) lastingBytes() / (lastingBytes() + spilt);
        return wouldKeep((long) (lasting * bytes));
    }

    /** Whether the memory limit itself leaves room for that many bytes of rows, once all others have been spilled. */
    boolean canLoad(long bytes) {
        return bytes - spilling.spillableBytes() <= context.host().memoryLeftBytes();
    }

    /** What is left for owned partitions below the level at which standbys go, and so with a margin to where input stops. A partition's size includes its keys' answers. */
    RowBudget forOwned(int owned, int standbys, boolean loadsWait, boolean building) {
        long rowBytes = lastingBytes() + context.ports().engine().answerMemory().usedBytes();
        long partitionBytes = rowBytes / Math.max(1, owned + standbys);
        long leftBytes = context.host().memoryLeftBytes();
        if (leftBytes > 0)
            leftBytes = Math.min(leftBytes, MAX_ROOM_BYTES) + spilling.spillableBytes() + standbys * partitionBytes;
        // Something else fills it, so handing on its partitions would not help.
        if (!wouldKeep(-rowBytes)) return new RowBudget(0, partitionBytes, leftBytes, loadsWait, building);
        long fits = -rowBytes;
        for (long step = MAX_ROOM_BYTES; step > 0; step /= 2) if (wouldKeep(fits + step)) fits += step;
        return new RowBudget(fits + standbys * partitionBytes, partitionBytes, leftBytes, loadsWait, building);
    }

    boolean isShort() {
        return used() >= KEEP_BELOW;
    }

    List<Replica> toDrop(List<Replica> standbys) {
        return used() >= 1 ? standbys : standbys.subList(0, Math.ceilDiv(standbys.size(), DROP_DIVISOR));
    }

    private double used() {
        return context.host().memoryPressureWith(-spilling.spillableBytes());
    }

    /** The memory that this node's rows would take if all were spilled that can be. */
    private long lastingBytes() {
        return context.ports().engine().memoryBytes() - spilling.spillableBytes();
    }
}
