package io.tidetable.core.wal.copy;

import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.core.wal.PendingRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The updates in lineage that has reached this node, of epochs that it does not know to have committed. A commit
 * acknowledges them too, so a caller may have its answer while the append and the commit are both still on their way here.
 */
final class LineageUpdates {
    private final List<ChunkBatch> arrived = new ArrayList<>();

    /** The same without the inputs, for epochs that have committed. Any number may commit before one is readable. */
    private final List<ChunkBatch> ended = new ArrayList<>();

    /** Only of the partitions that a read has asked about since the batches last changed. */
    private final Map<Integer, LastStamps> byPartition = new HashMap<>();

    void arrived(List<ChunkBatch> lineage) {
        byPartition.clear();
        arrived.addAll(lineage);
    }

    /** The highest stamp among the partition's updates with that {@link PendingRows#key}, or 0. */
    long lastStamp(int partition, long rowKey) {
        return byPartition
                .computeIfAbsent(partition, _ -> {
                    var stamps = new LastStamps();
                    collect(arrived, partition, stamps);
                    collect(ended, partition, stamps);
                    return stamps;
                })
                .of(rowKey);
    }

    private static void collect(List<ChunkBatch> batches, int partition, LastStamps stamps) {
        for (ChunkBatch batch : batches) {
            for (int chunk = 0; chunk < batch.size(); chunk++) {
                if (batch.partition(chunk) != partition || !batch.id(chunk).last()) continue;
                Lineage.of(batch.chunk(chunk)).updates().forEach(stamps::add);
            }
        }
    }

    /** Forgets the lineage of the epochs up to the newest readable one, and the inputs of all that have ended. */
    void follow(ClusterState state) {
        byPartition.clear();
        for (ChunkBatch batch : arrived)
            if (epochOf(batch) > state.wholeEpoch() && epochOf(batch) <= state.committed()) keepUpdates(batch);
        arrived.removeIf(batch -> epochOf(batch) < state.nextEpoch());
        ended.removeIf(batch -> epochOf(batch) <= state.wholeEpoch());
    }

    private void keepUpdates(ChunkBatch batch) {
        List<HistoryChunk> kept = IntStream.range(0, batch.size())
                .mapToObj(batch::chunk)
                .filter(chunk -> chunk.id().last())
                .map(chunk ->
                        new HistoryChunk(chunk.id(), List.of(chunk.sections().getFirst())))
                .toList();
        if (!kept.isEmpty()) ended.add(ChunkBatch.of(kept));
    }

    /** The newest. A node that catches up fetches several epochs of a partition in one batch, oldest first. */
    static long epochOf(ChunkBatch batch) {
        return batch.id(batch.size() - 1).to();
    }
}
