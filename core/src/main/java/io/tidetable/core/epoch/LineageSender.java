package io.tidetable.core.epoch;

import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one epoch's lineage into a batch for each group, and sends the batches while the epoch still runs, so that the
 * links and disks work beside the processors.
 */
final class LineageSender {
    /** Each sending costs a sync on every follower, so it waits for this many times {@code chunkBytes}. */
    private static final int CHUNKS_PER_SENDING = 2;

    private final Context context;
    private final HistoryReplicator replicator;
    private final long routingVersion;
    private int unsynced;
    private Runnable synced = () -> {};

    // Guarded by this. The protocol thread locks it only between rounds, and so never waits for a worker.
    private final ChunkBatch.@Nullable Builder[] gathered;
    private long gatheredBytes;

    /**
     * The latest chunk that would fill a sending by itself. A hot key's task ends its round, and the round's blocks must not
     * queue behind that task's lineage.
     */
    private List<ChunkBatch> oversize = List.of();

    LineageSender(Context context, HistoryReplicator replicator, int groups) {
        this.context = context;
        this.replicator = replicator;
        routingVersion = context.state().routingVersion();
        gathered = new ChunkBatch.Builder[groups];
    }

    /** On a worker. */
    synchronized void add(int group, HistoryChunk chunk) {
        long sendingBytes = (long) CHUNKS_PER_SENDING * context.tuning().chunkBytes();
        if (chunk.bytes() >= sendingBytes) {
            sendFromWorker(oversize);
            oversize = List.of(ChunkBatch.of(List.of(chunk)));
            return;
        }
        ChunkBatch.Builder batch = gathered[group];
        if (batch == null) gathered[group] = batch = new ChunkBatch.Builder(ChunkId.Kind.LINEAGE);
        batch.add(chunk);
        gatheredBytes += chunk.bytes();
        if (gatheredBytes >= sendingBytes) sendFromWorker(take());
    }

    private void sendFromWorker(List<ChunkBatch> batches) {
        if (!batches.isEmpty()) context.host().execute(() -> send(batches));
    }

    /** Between rounds: sends all that has been added. */
    synchronized void flush() {
        send(take());
        send(oversize);
        oversize = List.of();
    }

    /** After the last round. It never calls back if a member is lost first. */
    void finish(Runnable allSynced) {
        flush();
        if (unsynced == 0) allSynced.run();
        else synced = allSynced;
    }

    private synchronized List<ChunkBatch> take() {
        List<ChunkBatch> batches = new ArrayList<>();
        for (ChunkBatch.Builder batch : gathered) if (batch != null) batches.add(batch.build());
        Arrays.fill(gathered, null);
        gatheredBytes = 0;
        return batches;
    }

    private void send(List<ChunkBatch> batches) {
        // In another routing version the epoch is aborted, and a group's partitions may no longer share a replica set.
        if (batches.isEmpty() || context.state().routingVersion() != routingVersion) return;
        unsynced++;
        replicator.replicate(batches, () -> {
            if (--unsynced == 0) synced.run();
        });
    }
}
