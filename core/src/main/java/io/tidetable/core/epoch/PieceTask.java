package io.tidetable.core.epoch;

import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Program;
import io.tidetable.core.port.Routing;
import io.tidetable.core.port.Rows;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.CommittedEpoch;
import io.tidetable.core.state.StoredBatch;
import java.util.Arrays;
import java.util.List;

/** The read task of an epoch that applies a piece of the {@link StoredBatch}. It runs on the owner of the rows that hold the batch. */
final class PieceTask implements Program.Room {
    private static final int STEPS = 64;

    private final Program.Piece piece;
    private final CommittedEpoch committed;
    private final Routing routing;
    private final long mostBytes;
    private long madeBytes;

    PieceTask(ClusterState state, ToRunner.Open open) {
        StoredBatch batch = state.arrears().batch().orElseThrow();
        ToRunner.Portion portion = open.portion();
        piece = new Program.Piece(
                batch.stream().source(),
                batch.stream().name(),
                batch.offset(),
                batch.applied(),
                portion.events(),
                portion.events() == batch.left(),
                portion.givenUp());
        committed = state.recent(1).getFirst();
        routing = state.layout().routing();
        mostBytes = open.allowance().mostBytes();
    }

    /** On a worker. Returns a block for each owner, which must not be used if {@link #madeBytes} is over the epoch's limit. */
    List<byte[]> run(Program program, Rows rows) {
        List<byte[]> blocks = program.route(piece, rows, committed.epoch(), committed.timeMillis(), routing, this);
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
