package io.tidetable.core.epoch;

import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.StoredBatch;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Routing;
import io.tidetable.core.spi.engine.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The read task of an epoch that applies a piece of the {@link StoredBatch}. It runs on the owner of the rows that hold the batch. */
final class PieceTask implements Program.Budget {
    private static final int STEPS = 64;

    private final Program.Piece piece;
    private final long epoch;
    private final long timeMillis;
    private final Routing routing;
    private final long mostBytes;
    private long madeBytes;

    PieceTask(ClusterState state, ToExecutor.Open open) {
        StoredBatch batch = state.arrears().batch().orElseThrow();
        ToExecutor.Portion portion = open.portion();
        piece = new Program.Piece(
                batch.stream().source(),
                batch.stream().name(),
                batch.offset(),
                batch.hasKind() ? Optional.of(batch.kind()) : Optional.empty(),
                batch.applied(),
                portion.events(),
                portion.events() == batch.left(),
                portion.givenUp());
        // An accepted replay puts the head above the committed epoch, and rows loaded from its checkpoint have no
        // earlier one.
        epoch = Math.max(state.committed(), state.head(StoredBatch.PARTITION));
        timeMillis = state.recent(1).getFirst().timeMillis();
        routing = state.layout().routing();
        mostBytes = open.shuffleBudget().mostBytes();
    }

    /**
     * On a worker. Returns a block for each owner, which must not be used if {@link #madeBytes} is over the epoch's limit.
     * Returns none if later epochs have committed and the batch's rows are freed, so the epoch has been aborted.
     */
    List<byte[]> run(Program program, Rows rows) {
        List<byte[]> blocks;
        try {
            blocks = program.route(piece, rows, epoch, timeMillis, routing, this);
        } catch (Rows.GoneException overtaken) {
            return List.of();
        }
        madeBytes = Math.max(
                madeBytes, blocks.stream().mapToLong(block -> block.length).sum());
        return blocks;
    }

    long madeBytes() {
        return madeBytes;
    }

    @Override
    public long stepBytes() {
        return Math.ceilDiv(mostBytes, STEPS);
    }

    @Override
    public boolean allowsMore(long[] bytesByNode) {
        madeBytes = Arrays.stream(bytesByNode).sum();
        return madeBytes <= mostBytes;
    }
}
