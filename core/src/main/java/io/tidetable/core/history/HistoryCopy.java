package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Repairs a partition from its owner's disk: each follower that is not in sync gets the chunks that it lacks. A base would go to all three
 * disks. Later chunks reach those followers anyway, since they are in the replica set. No checkpoint of the partition may be recorded
 * meanwhile, or the chunks would be dropped. See journal/repair-by-copying.md.
 */
public final class HistoryCopy {
    /** Reading a chunk costs as much as this part of a full one, however small it is. */
    private static final int CHUNK_COST_DIVISOR = 1024;

    /** Has {@code send} run when so many more bytes may go. */
    public interface Pace {
        void admit(long bytes, Runnable send);
    }

    public enum Progress {
        COPYING,
        /** Every member of the replica set has synced the whole history. */
        COPIED,
        /** The owner's disk has lost a chunk, so only a base can repair the partition. */
        FAILED
    }

    private final Context context;
    private final HistoryReplicator replicator;
    private final int partition;
    private final long term;
    private final List<ChunkStore.Held> chain;
    private final Deque<Peer> followers;
    private Progress progress = Progress.COPYING;
    private Pace pace = (_, send) -> send.run();
    private Runnable ended = () -> {};

    private HistoryCopy(
            Context context,
            HistoryReplicator replicator,
            int partition,
            List<ChunkStore.Held> chain,
            List<Peer> followers) {
        this.context = context;
        this.replicator = replicator;
        this.partition = partition;
        this.chain = chain;
        this.followers = new ArrayDeque<>(followers);
        term = context.state().placement(partition).assigned().term();
    }

    /** Empty if this disk cannot rebuild the partition, or if a base of rows of that size would send the two followers less. */
    public static Optional<HistoryCopy> plan(
            Context context, HistoryReplicator replicator, int partition, long rowBytes) {
        ClusterState state = context.state();
        Placement placement = state.placement(partition);
        List<Peer> lacking = placement.assigned().peers().stream()
                .filter(peer -> !placement.inSync().contains(peer.name()))
                .toList();
        if (lacking.contains(context.self())) return Optional.empty();
        long chunkCost = context.tuning().chunkBytes() / CHUNK_COST_DIVISOR;
        return replicator
                .ownChain(partition)
                .map(copies -> copies.stream().map(History.Copy::held).toList())
                .filter(chain -> lacking.size()
                                * chain.stream()
                                        .mapToLong(held -> held.bytes() + chunkCost)
                                        .sum()
                        <= 2 * rowBytes)
                .map(chain -> new HistoryCopy(context, replicator, partition, chain, lacking));
    }

    /** @param ended runs once the progress has changed, and never if the term ends first */
    public void start(Pace pace, Runnable ended) {
        this.pace = pace;
        this.ended = ended;
        nextFollower();
    }

    public Progress progress() {
        return progress;
    }

    public long term() {
        return term;
    }

    /** Whether its term lasts. */
    public boolean isCurrent() {
        return context.state().placement(partition).assigned().term() == term;
    }

    private void nextFollower() {
        if (followers.isEmpty()) {
            end(Progress.COPIED);
            return;
        }
        Peer follower = followers.removeFirst();
        replicator.list(follower, partition, inventory -> {
            Set<ChunkId> held = inventory.stream().map(ChunkStore.Held::id).collect(Collectors.toSet());
            Deque<ChunkStore.Held> lacking = new ArrayDeque<>(chain);
            lacking.removeIf(chunk -> held.contains(chunk.id()));
            copy(follower, lacking);
        });
    }

    /** One message's worth at a time. */
    private void copy(Peer follower, Deque<ChunkStore.Held> lacking) {
        if (!isCurrent()) return;
        if (lacking.isEmpty()) {
            nextFollower();
            return;
        }
        List<ChunkId> ids = new ArrayList<>();
        ChunkId.Kind kind = lacking.getFirst().id().kind();
        for (long bytes = 0;
                !lacking.isEmpty()
                        && lacking.getFirst().id().kind() == kind
                        && bytes < context.tuning().chunkBytes() / 2; ) {
            bytes += lacking.getFirst().bytes();
            ids.add(lacking.removeFirst().id());
        }
        replicator.fetch(context.self(), ids, chunks -> {
            if (chunks.size() < ids.size()) end(Progress.FAILED);
            else
                pace.admit(chunks.stream().mapToLong(HistoryChunk::bytes).sum(), () -> {
                    if (isCurrent()) replicator.copy(follower, ChunkBatch.of(chunks), () -> copy(follower, lacking));
                });
        });
    }

    private void end(Progress reached) {
        if (!isCurrent()) return;
        progress = reached;
        ended.run();
    }
}
