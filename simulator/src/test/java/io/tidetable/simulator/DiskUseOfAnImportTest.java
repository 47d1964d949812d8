package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The limits on lineage are far off, so only the growth of the rows brings checkpoints about. */
class DiskUseOfAnImportTest extends BulkInputScript {
    private static final int NODES = 5;

    DiskUseOfAnImportTest() {
        super(withLittleLineage(NODES, 1 << 30, 16 << 10));
    }

    @Test
    void checkpointsFollowAnImportClosely() {
        serve();
        // Input waits at three times 32 chunks, and a checkpoint under way may cover as much again.
        long mostBytes = NODES * 7L * 32 * world.tuning.chunkBytes();
        for (int batch = 0; batch < 200; batch++) {
            commitNewRows();
            assertThat((long) liveLineageBytes()).isLessThan(mostBytes);
        }
    }
}
