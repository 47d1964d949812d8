package io.tidetable.core.epoch;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Sends the first round's inputs to the replica sets while the epoch still runs, so that the disks work beside the processors.
 * Such an input becomes part 0 of its partition's lineage. A small one is not worth a chunk of its own, and stays in the last.
 */
final class EarlyLineage implements EpochRun.InputListener {
    /** The least input that gets a chunk, as a part of a message. */
    private static final int MIN_DIVISOR = 1024;

    private record Input(int partition, byte[] bytes) {}

    private final Context context;
    private final HistoryReplicator replicator;
    private final long epoch;
    private final long routingVersion;
    private final BitSet sent = new BitSet();
    private int unsynced;
    private Runnable synced = () -> {};

    // Guarded by this, which only workers lock.
    private List<Input> gathered = new ArrayList<>();
    private long gatheredBytes;

    EarlyLineage(Context context, HistoryReplicator replicator, long epoch) {
        this.context = context;
        this.replicator = replicator;
        this.epoch = epoch;
        routingVersion = context.state().routingVersion();
    }

    @Override
    public void ran(int partition, byte[] input) {
        int messageBytes = context.tuning().chunkBytes();
        if (input.length <= messageBytes / MIN_DIVISOR) return;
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
        if (state.routingVersion() != routingVersion) return;
        List<HistoryChunk> chunks = new ArrayList<>(inputs.size());
        for (Input input : inputs) {
            long term = state.placement(input.partition).assigned().term();
            var id = new ChunkId(
                    input.partition, term, ChunkId.Kind.LINEAGE, state.head(input.partition), epoch, 0, false);
            chunks.add(new HistoryChunk(id, List.of(input.bytes)));
            sent.set(input.partition);
        }
        unsynced++;
        replicator.replicate(chunks, () -> {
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
