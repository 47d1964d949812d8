package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Repairs a partition from its owner's disk: each follower that is not in sync gets the chunks that it lacks. After a restart of all,
 * none may lack any, and this only records that all have verified their files. A base would go to all three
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
        /** The owner's disk has lost a chunk, or a base would send less. So a base must repair the partition. */
        FAILED
    }

    private final Context context;
    private final HistoryReplicator replicator;
    private final int partition;
    private final long term;
    private final List<ChunkStore.Held> chain;
    private final long mostBytes;
    private final List<Peer> followers;
    private final Map<Peer, Deque<ChunkStore.Held>> lacked = new LinkedHashMap<>();
    private Progress progress = Progress.COPYING;
    private Pace pace = (_, send) -> send.run();
    private Runnable ended = () -> {};

    private HistoryCopy(
            Context context,
            HistoryReplicator replicator,
            int partition,
            List<ChunkStore.Held> chain,
            List<Peer> followers,
            long rowBytes) {
        this.context = context;
        this.replicator = replicator;
        this.partition = partition;
        this.chain = chain;
        this.followers = followers;
        mostBytes = 2 * rowBytes;
        term = context.state().placement(partition).assigned().term();
    }

    /** Empty if this disk cannot rebuild the partition. Call only once its files are verified. */
    public static Optional<HistoryCopy> plan(
            Context context, HistoryReplicator replicator, int partition, long rowBytes) {
        Placement placement = context.state().placement(partition);
        List<Peer> lacking = placement.assigned().peers().stream()
                .filter(peer ->
                        !peer.equals(context.self()) && !placement.inSync().contains(peer.name()))
                .toList();
        return replicator
                .ownChain(partition)
                .map(copies -> copies.stream().map(History.Copy::held).toList())
                .map(chain -> new HistoryCopy(context, replicator, partition, chain, lacking, rowBytes));
    }

    /** @param ended runs once the progress has changed, and never if the term ends first */
    public void start(Pace pace, Runnable ended) {
        this.pace = pace;
        this.ended = ended;
        if (followers.isEmpty()) context.host().execute(this::nextFollower);
        for (Peer follower : followers)
            replicator.listVerified(follower, partition, inventory -> listed(follower, inventory));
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

    private void listed(Peer follower, List<ChunkStore.Held> inventory) {
        Set<ChunkId> held = inventory.stream().map(ChunkStore.Held::id).collect(Collectors.toSet());
        Deque<ChunkStore.Held> lacking = new ArrayDeque<>(chain);
        lacking.removeIf(chunk -> held.contains(chunk.id()));
        lacked.put(follower, lacking);
        if (lacked.size() < followers.size()) return;
        long chunkCost = context.tuning().chunkBytes() / CHUNK_COST_DIVISOR;
        long bytes = lacked.values().stream()
                .flatMap(Deque::stream)
                .mapToLong(chunk -> chunk.bytes() + chunkCost)
                .sum();
        if (bytes > mostBytes) end(Progress.FAILED);
        else nextFollower();
    }

    private void nextFollower() {
        lacked.entrySet().stream()
                .filter(follower -> !follower.getValue().isEmpty())
                .findFirst()
                .ifPresentOrElse(follower -> copy(follower.getKey(), follower.getValue()), () -> end(Progress.COPIED));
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
