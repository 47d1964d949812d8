package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.TemporaryReplica;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends new chunks to the nodes that are to get their places back too, as a fourth copy that nothing waits for. A node that has kept up
 * with them is whole when it returns,  and its rows are level. One that falls far behind is sent no more, and has to {@link CatchUp catch up}.
 */
final class AbsenteeCopies {
    private static final int MAX_UNCONFIRMED_CHUNKS = 64;

    interface Sender {
        void store(Peer peer, List<ChunkBatch> batches, Runnable synced);
    }

    private final Context context;
    private final Sender sender;
    private final Map<Peer, Long> unconfirmedBytes = new HashMap<>();

    AbsenteeCopies(Context context, Sender sender) {
        this.context = context;
        this.sender = sender;
    }

    void send(List<ChunkBatch> batches) {
        unconfirmedBytes.keySet().removeIf(peer -> !context.state().isMember(peer));
        if (context.state().withTemporaryReplicas().isEmpty()) return;
        Map<Peer, List<ChunkBatch>> byPeer = new LinkedHashMap<>();
        for (ChunkBatch batch : batches) {
            Map<Peer, ChunkBatch.Builder> shares = new LinkedHashMap<>();
            for (int chunk = 0; chunk < batch.size(); chunk++) {
                for (TemporaryReplica claim : context.state().claims(batch.partition(chunk))) {
                    Member absentee = context.state().member(claim.absentee().name());
                    if (absentee != null)
                        shares.computeIfAbsent(absentee.peer(), _ -> new ChunkBatch.Builder(batch.kind()))
                                .add(batch.chunk(chunk));
                }
            }
            shares.forEach((peer, share) ->
                    byPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(share.build()));
        }
        byPeer.forEach(this::send);
    }

    private void send(Peer absentee, List<ChunkBatch> batches) {
        long limit = (long) MAX_UNCONFIRMED_CHUNKS * context.tuning().chunkBytes();
        if (unconfirmedBytes.getOrDefault(absentee, 0L) > limit) return;
        long bytes = batches.stream().mapToLong(ChunkBatch::bytes).sum();
        unconfirmedBytes.merge(absentee, bytes, Long::sum);
        sender.store(absentee, batches, () -> unconfirmedBytes.merge(absentee, -bytes, Long::sum));
    }
}
