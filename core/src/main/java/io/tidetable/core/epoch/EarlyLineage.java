package io.tidetable.core.epoch;

import io.tidetable.core.history.Keeper;
import io.tidetable.core.member.Context;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.state.ClusterState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Sends the first round's inputs to the trios while the epoch still runs, so that the disks work beside the processors.
 * Such an input becomes part 0 of its partition's lineage. A small one is not worth a piece of its own, and stays in the last.
 */
final class EarlyLineage implements EpochRun.InputListener {
    /** The least input that gets a piece, as a part of a message. */
    private static final int LEAST_DIVISOR = 1024;

    private record Input(int partition, byte[] bytes) {}

    private final Context context;
    private final Keeper keeper;
    private final long epoch;
    private final long generation;
    private final BitSet sent = new BitSet();
    private int unsynced;
    private Runnable synced = () -> {};

    // Guarded by this, which only workers lock.
    private List<Input> gathered = new ArrayList<>();
    private long gatheredBytes;

    EarlyLineage(Context context, Keeper keeper, long epoch) {
        this.context = context;
        this.keeper = keeper;
        this.epoch = epoch;
        generation = context.state().generation();
    }

    @Override
    public void ran(int partition, byte[] input) {
        int messageBytes = context.tuning().chunkBytes();
        if (input.length <= messageBytes / LEAST_DIVISOR) return;
        List<Input> full;
        synchronized (this) {
            gathered.add(new Input(partition, input));
            gatheredBytes += input.length;
            if (gatheredBytes < messageBytes) return;
            full = gathered;
            gathered = new ArrayList<>();
            gatheredBytes = 0;
        }
        context.host().execute(() -> send(full));
    }

    private void send(List<Input> inputs) {
        ClusterState state = context.state();
        if (state.generation() != generation) return;
        List<Piece> pieces = new ArrayList<>(inputs.size());
        for (Input input : inputs) {
            long term = state.placement(input.partition).assigned().term();
            var id = new PieceId(
                    input.partition, term, PieceId.Kind.LINEAGE, state.head(input.partition), epoch, 0, false);
            pieces.add(new Piece(id, List.of(input.bytes)));
            sent.set(input.partition);
        }
        unsynced++;
        keeper.replicate(pieces, () -> {
            if (--unsynced == 0) synced.run();
        });
    }

    /** Once the first round has ended. */
    boolean sent(int partition) {
        return sent.get(partition);
    }

    /** Once the first round has ended. Never calls back if a member is lost first. */
    void whenSynced(Runnable then) {
        if (unsynced == 0) then.run();
        else synced = then;
    }
}
