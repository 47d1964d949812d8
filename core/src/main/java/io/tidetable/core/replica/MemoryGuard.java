package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.spill.Block;

/**
 * Stops one task's folds of standbys, or a standby's load, once memory is full. One epoch may add any amount of rows, so that cannot wait for the next
 * look of the {@link StandbyBudget}. It looks before the first section of lineage, and then after each chunk's worth.
 */
final class MemoryGuard {
    static final class FullException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Context context;
    private final boolean owned;
    private long bytesUntilLook;

    /** @param owned whether the replicas are about to serve, and so cannot be dropped */
    MemoryGuard(Context context, boolean owned) {
        this.context = context;
        this.owned = owned;
    }

    /** For one epoch of a load, which has just seen that there is room. */
    MemoryGuard withoutFirstLook() {
        bytesUntilLook = context.tuning().chunkBytes();
        return this;
    }

    /** Reading the result may throw {@link FullException}. */
    Block around(Block plain) {
        if (owned) return plain;
        return new Block() {
            @Override
            public int size() {
                return plain.size();
            }

            @Override
            public boolean isSpilled() {
                return plain.isSpilled();
            }

            @Override
            public byte[] read(int from, int to) {
                if (bytesUntilLook <= 0) {
                    if (context.memoryFull()) throw new FullException();
                    bytesUntilLook = context.tuning().chunkBytes();
                }
                bytesUntilLook -= to - from;
                return plain.read(from, to);
            }
        };
    }
}
