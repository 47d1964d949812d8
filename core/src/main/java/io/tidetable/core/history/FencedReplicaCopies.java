package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends new chunks to the nodes that are fenced too, as a fourth copy that nothing waits for. A node that has kept up
 * with them is whole when it returns, and needs no repair. One that falls far behind is sent no more, and is repaired.
 */
final class FencedReplicaCopies {
    private static final int MAX_UNCONFIRMED_CHUNKS = 64;

    interface Sender {
        void store(Peer peer, List<HistoryChunk> chunks, Runnable synced);
    }

    private final Context context;
    private final Sender sender;
    private final Map<Peer, Long> unconfirmedBytes = new HashMap<>();

    FencedReplicaCopies(Context context, Sender sender) {
        this.context = context;
        this.sender = sender;
    }

    void send(List<HistoryChunk> chunks) {
        Map<Peer, List<HistoryChunk>> byPeer = new LinkedHashMap<>();
        for (HistoryChunk chunk : chunks) {
            for (TemporaryReplica temporaryReplica :
                    context.state().temporaryReplicas(chunk.id().partition()))
                byPeer.computeIfAbsent(temporaryReplica.fencedReplica(), _ -> new ArrayList<>())
                        .add(chunk);
        }
        unconfirmedBytes.keySet().removeIf(peer -> !context.state().isMember(peer));
        byPeer.forEach(this::send);
    }

    private void send(Peer fencedReplica, List<HistoryChunk> chunks) {
        long limit = (long) MAX_UNCONFIRMED_CHUNKS * context.tuning().chunkBytes();
        if (unconfirmedBytes.getOrDefault(fencedReplica, 0L) > limit) return;
        long bytes = chunks.stream().mapToLong(HistoryChunk::bytes).sum();
        unconfirmedBytes.merge(fencedReplica, bytes, Long::sum);
        sender.store(fencedReplica, chunks, () -> unconfirmedBytes.merge(fencedReplica, -bytes, Long::sum));
    }
}
