package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Bulk input adds rows far faster than checkpoints can write them. */
class DiskUseOfBulkInputTest extends BulkInputScript {
    private static final int NODES = 5;
    private static final int LINEAGE_BYTES = 16 << 10;

    /** Three times the limit, and the batches that pass while the slow checkpoints are written. All batches make 4 MB. */
    private static final int MAX_LINEAGE_BYTES = NODES * 10 * LINEAGE_BYTES;

    DiskUseOfBulkInputTest() {
        super(withLittleLineage(NODES, LINEAGE_BYTES, 4 << 10));
    }

    @Test
    void lineageStaysBoundedAndReadsStayFresh() {
        serve();
        for (int batch = 0; batch < 100; batch++) {
            commitNewRows();
            assertThat(liveLineageBytes()).isLessThan(MAX_LINEAGE_BYTES);
            var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
            assertThat(((Reply.Row) answer(owner(partition(ACCOUNT)), read)).stale())
                    .isFalse();
        }
    }

    @Test
    void aTableThatOnlyGrowsIsNotWrittenAgain() {
        serve();
        for (int batch = 0; batch < 40; batch++) commitNewRows();

        Set<Long> bases = new HashSet<>();
        for (int batch = 0; batch < 100; batch++) {
            commitNewRows();
            bases.add(state.checkpoints(0).base());
        }

        assertThat(bases).hasSize(1).doesNotContain(0L);
    }
}
