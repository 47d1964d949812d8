package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskWatch;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps lineage and checkpoints on this node's disk, for itself and for others, and asks others to do the same. */
public final class HistoryReplicator {
    private static final int MESSAGE_BYTES = 2 << 20;

    /** @param abandonable whether it ends when its peer is fenced, since another node may have what it asks for */
    private record Call(Peer peer, boolean abandonable, Consumer<Optional<ToReplicator.Response>> then) {}

    private final Context context;
    private final ClusterState state;
    private final ChunkStore store;
    private final AbsenteeCopies absenteeCopies;
    private final DiskWatch lineageDisk;
    private final DiskWatch checkpointDisk;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Checkpoints[] cleanedFor;
    private final @Nullable Placement[] cleanedIn;
    private final Deque<Runnable> awaitingVerified = new ArrayDeque<>();
    private final BitSet emptied = new BitSet();
    private Consumer<List<ChunkBatch>> lineageArrived = _ -> {};
    private long nextTicket;

    public HistoryReplicator(Context context) {
        this.context = context;
        state = context.state();
        store = context.ports().chunks();
        absenteeCopies = new AbsenteeCopies(context, this::store);
        lineageDisk = new DiskWatch(context);
        checkpointDisk = new DiskWatch(context);
        cleanedFor = new Checkpoints[state.partitions()];
        cleanedIn = new Placement[state.partitions()];
    }

    /** @param arrived gets lineage as it comes, before it is synced and before its epoch commits */
    public void onLineage(Consumer<List<ChunkBatch>> arrived) {
        lineageArrived = lineageArrived.andThen(arrived);
    }

    /**
     * Sends each batch to the replica set that its partitions share. It calls back once all are synced, and never if a member
     * is lost first.
     */
    public void replicate(List<ChunkBatch> batches, Runnable synced) {
        Map<Peer, List<ChunkBatch>> byPeer = new LinkedHashMap<>();
        for (ChunkBatch batch : batches) {
            for (Peer peer : state.placement(batch.partition(0)).assigned().peers())
                byPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(batch);
        }
        Runnable oneSynced = afterAll(byPeer.size() + 1, synced);
        byPeer.forEach((peer, share) -> store(peer, share, oneSynced));
        absenteeCopies.send(batches);
        oneSynced.run();
    }

    void store(Peer peer, List<ChunkBatch> batches, Runnable synced) {
        TrafficClass trafficClass = isLineage(batches) ? TrafficClass.EPOCH : TrafficClass.BULK;
        List<List<ChunkBatch>> messages =
                peer.equals(context.self()) ? List.of(batches) : Batches.of(batches, ChunkBatch::bytes, MESSAGE_BYTES);
        Runnable oneSynced = afterAll(messages.size(), synced);
        for (List<ChunkBatch> message : messages) {
            call(
                    peer,
                    trafficClass,
                    ticket -> new ToReplicator.Store(ticket, message),
                    response -> response.ifPresent(_ -> oneSynced.run()));
        }
    }

    /** Has one member store older chunks. It never calls back if that member is lost first. */
    void copy(Peer peer, ChunkBatch batch, Runnable synced) {
        call(
                peer,
                TrafficClass.BULK,
                ticket -> new ToReplicator.Copy(ticket, batch),
                response -> response.ifPresent(_ -> synced.run()));
    }

    private static boolean isLineage(List<ChunkBatch> batches) {
        return batches.getFirst().kind() == ChunkId.Kind.LINEAGE;
    }

    private static Runnable afterAll(int count, Runnable then) {
        int[] left = {count};
        return () -> {
            if (--left[0] == 0) then.run();
        };
    }

    /** What a member holds of a partition; nothing if it is lost first. */
    public void list(Peer peer, int partition, Consumer<List<ChunkStore.Held>> then) {
        askForList(peer, ticket -> new ToReplicator.ListChunks(ticket, partition), then);
    }

    /** The same, once that member has verified its files. */
    void listVerified(Peer peer, int partition, Consumer<List<ChunkStore.Held>> then) {
        askForList(peer, ticket -> new ToReplicator.ListVerified(ticket, partition), then);
    }

    private void askForList(Peer peer, LongFunction<ToReplicator> request, Consumer<List<ChunkStore.Held>> then) {
        call(
                peer,
                TrafficClass.BULK,
                request,
                response -> then.accept(
                        response.map(r -> ((ToReplicator.Inventory) r).held()).orElse(List.of())));
    }

    /** R13: until then this disk counts as no copy. Loads may use it, since each read is checked. */
    public boolean isVerified() {
        return context.ports().scrubber().hasVerifiedAll();
    }

    void answerIfVerified() {
        while (isVerified() && !awaitingVerified.isEmpty())
            awaitingVerified.remove().run();
    }

    private void sendInventory(Peer to, long ticket, int partition) {
        context.send(to, TrafficClass.BULK, new ToReplicator.Inventory(ticket, store.inventory(partition)));
    }

    /** Those of the chunks that a member can give. */
    public void fetch(Peer peer, List<ChunkId> ids, Consumer<List<HistoryChunk>> then) {
        if (peer.equals(context.self())) {
            store.read(ids, then);
            return;
        }
        call(
                peer,
                TrafficClass.BULK,
                ticket -> new ToReplicator.Fetch(ticket, ids),
                response -> then.accept(
                        response.map(r -> ((ToReplicator.Fetched) r).chunks()).orElse(List.of())));
    }

    private void call(
            Peer peer,
            TrafficClass trafficClass,
            LongFunction<ToReplicator> request,
            Consumer<Optional<ToReplicator.Response>> then) {
        if (!state.isMember(peer)) {
            context.host().execute(() -> then.accept(Optional.empty()));
            return;
        }
        ToReplicator message = request.apply(nextTicket);
        boolean abandonable =
                message instanceof ToReplicator.Fetch && !state.nodes().fencedWithHistory(peer.name());
        calls.put(nextTicket++, new Call(peer, abandonable, then));
        context.send(peer, trafficClass, message);
    }

    public void receive(Peer from, ToReplicator message) {
        switch (message) {
            case ToReplicator.Store(long ticket, List<ChunkBatch> batches) -> {
                keep(from, ticket, batches);
                if (isLineage(batches)) lineageArrived.accept(batches);
            }
            case ToReplicator.Copy(long ticket, ChunkBatch batch) -> keep(from, ticket, List.of(batch));
            case ToReplicator.ListChunks(long ticket, int partition) -> sendInventory(from, ticket, partition);
            case ToReplicator.ListVerified(long ticket, int partition) -> {
                awaitingVerified.add(() -> sendInventory(from, ticket, partition));
                answerIfVerified();
            }
            case ToReplicator.Fetch(long ticket, List<ChunkId> ids) ->
                store.read(
                        ids, chunks -> context.send(from, TrafficClass.BULK, new ToReplicator.Fetched(ticket, chunks)));
            case ToReplicator.Response response -> {
                Call call = calls.remove(response.ticket());
                if (call != null) call.then.accept(Optional.of(response));
            }
        }
    }

    private void keep(Peer from, long ticket, List<ChunkBatch> batches) {
        for (ChunkBatch batch : batches)
            for (int chunk = 0; chunk < batch.size(); chunk++) noLongerEmpty(batch.partition(chunk));
        for (ChunkBatch batch : batches) context.waits().writes(batch.bytes());
        DiskWatch disk = isLineage(batches) ? lineageDisk : checkpointDisk;
        passed(EpochStep.LINEAGE_CAME, batches);
        store.put(unpurged(batches), disk.watching(() -> {
            passed(EpochStep.LINEAGE_SYNCED, batches);
            for (ChunkBatch batch : batches) for (int chunk = 0; chunk < batch.size(); chunk++) stored(batch.id(chunk));
            context.send(from, TrafficClass.PROMPT, new ToReplicator.Stored(ticket));
        }));
    }

    private void passed(EpochStep step, List<ChunkBatch> batches) {
        if (!isLineage(batches)) return;
        long bytes = batches.stream().mapToLong(ChunkBatch::bytes).sum();
        context.host().passed(step, batches.getFirst().id(0).to(), bytes);
    }

    /** A deposed owner's chunk may arrive after the last cleaning that its partition will ever have. */
    private void stored(ChunkId id) {
        int partition = id.partition();
        noLongerEmpty(partition);
        // The end of that epoch is a decision, after which all partitions are cleaned.
        if (id.kind() == ChunkId.Kind.LINEAGE && id.to() == state.nextEpoch()) return;
        if (state.checkpoints(partition).cover(id) || purged(id)) store.drop(partition, id::equals);
        clean(partition);
    }

    /** A chunk that comes late would bring back the bytes that a purge has removed. */
    private List<ChunkBatch> unpurged(List<ChunkBatch> batches) {
        if (state.purges().rebased() == 0) return batches;
        return batches.stream()
                .map(batch -> batch.anyMatch(this::purged) ? batch.filter(id -> !purged(id)) : batch)
                .filter(batch -> batch.size() > 0)
                .toList();
    }

    /** The lineage of an aborted epoch may lie beyond its partition's head, where no checkpoint covers it. */
    private boolean purged(ChunkId id) {
        long rebased = state.purges().rebased();
        return id.kind() == ChunkId.Kind.LINEAGE
                ? id.to() <= rebased
                : id.from() < rebased && state.checkpoints(id.partition()).cover(id);
    }

    void dropPurged() {
        for (int partition = 0; partition < cleanedFor.length; partition++) store.drop(partition, this::purged);
    }

    private void noLongerEmpty(int partition) {
        if (!emptied.get(partition)) return;
        cleanedIn[partition] = null;
        emptied.clear(partition);
    }

    public List<History.Copy> own(int partition) {
        return History.copies(store.inventory(partition), context.self());
    }

    /** The chunks on this disk that count towards a whole copy. */
    List<ChunkStore.Held> lasting(int partition) {
        return History.lasting(store.inventory(partition), state.checkpoints(partition));
    }

    /** Whether this disk alone can rebuild the partition, now and after its next checkpoint. */
    boolean holdsWhole(int partition) {
        return History.isWhole(lasting(partition), state.checkpoints(partition), state.head(partition));
    }

    Optional<List<History.Copy>> ownChain(int partition) {
        List<History.Copy> copies = History.copies(lasting(partition), context.self());
        return History.chain(copies, state.checkpoints(partition), 0, state.head(partition), context.self());
    }

    public long diskWaitNanos() {
        return Math.max(lineageDisk.waitNanos(), checkpointDisk.waitNanos());
    }

    public void reconcile() {
        for (Iterator<Call> open = calls.values().iterator(); open.hasNext(); ) {
            Call call = open.next();
            if (state.isMember(call.peer) && !(call.abandonable && state.nodes().fencedWithHistory(call.peer.name())))
                continue;
            open.remove();
            context.host().execute(() -> call.then.accept(Optional.empty()));
        }
        for (int partition = 0; partition < cleanedFor.length; partition++) clean(partition);
    }

    /** R14: drops what recorded checkpoints cover. A replaced or passed-over follower keeps the rest until the new replica set is whole. */
    @SuppressWarnings("ReferenceEquality") // Spares each decision a cache miss for every partition.
    private void clean(int partition) {
        if (emptied.get(partition)) return;
        Placement placement = state.placement(partition);
        Checkpoints recorded = state.checkpoints(partition);
        if (placement == cleanedIn[partition] && recorded == cleanedFor[partition]) return;
        cleanedIn[partition] = placement;
        if (placement.complete() && !placement.inSync().contains(context.self().name())) {
            store.drop(partition, _ -> true);
            emptied.set(partition);
        } else if (!recorded.equals(cleanedFor[partition])) {
            store.drop(partition, recorded::cover);
            cleanedFor[partition] = recorded;
        }
    }
}
