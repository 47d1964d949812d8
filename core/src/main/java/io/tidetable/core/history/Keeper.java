package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskWatch;
import io.tidetable.core.message.ToKeeper;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.port.PieceStore;
import io.tidetable.core.state.Checkpoints;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps lineage and checkpoints on this node's disk, for itself and for others, and asks others to do the same. */
public final class Keeper {
    private static final int MESSAGE_BYTES = 1 << 20;

    /** @param abandonable whether it ends when its peer is passed over, since another node may have what it asks for */
    private record Call(Peer peer, boolean abandonable, Consumer<Optional<ToKeeper.Response>> then) {}

    private final Context context;
    private final ClusterState state;
    private final PieceStore store;
    private final AbsenteeCopies absenteeCopies;
    private final DiskWatch lineageDisk;
    private final DiskWatch checkpointDisk;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Checkpoints[] cleanedFor;
    private final @Nullable Placement[] cleanedIn;
    private final BitSet emptied = new BitSet();
    private Consumer<List<Piece>> lineageArrived = _ -> {};
    private long nextTicket;

    public Keeper(Context context) {
        this.context = context;
        state = context.state();
        store = context.ports().pieces();
        absenteeCopies = new AbsenteeCopies(context, this::store);
        lineageDisk = new DiskWatch(context);
        checkpointDisk = new DiskWatch(context);
        cleanedFor = new Checkpoints[state.partitions()];
        cleanedIn = new Placement[state.partitions()];
    }

    /** @param arrived gets lineage as it comes, before it is synced and before its epoch commits */
    public void onLineage(Consumer<List<Piece>> arrived) {
        lineageArrived = lineageArrived.andThen(arrived);
    }

    /** Sends each piece to its partition's trio. It calls back once all are synced, and never if a member is lost first. */
    public void replicate(List<Piece> pieces, Runnable synced) {
        Map<Peer, List<Piece>> byPeer = new LinkedHashMap<>();
        for (Piece piece : pieces) {
            for (Peer peer : state.placement(piece.id().partition()).assigned().peers())
                byPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(piece);
        }
        Runnable oneSynced = afterAll(byPeer.size() + 1, synced);
        byPeer.forEach((peer, share) -> store(peer, share, oneSynced));
        absenteeCopies.send(pieces);
        oneSynced.run();
    }

    private void store(Peer peer, List<Piece> pieces, Runnable synced) {
        List<List<Piece>> batches = Batches.of(pieces, Piece::bytes, MESSAGE_BYTES);
        Runnable oneSynced = afterAll(batches.size(), synced);
        for (List<Piece> batch : batches) {
            Lane lane = batch.getFirst().id().kind() == PieceId.Kind.LINEAGE ? Lane.EPOCH : Lane.BULK;
            call(
                    peer,
                    lane,
                    ticket -> new ToKeeper.Store(ticket, batch),
                    response -> response.ifPresent(_ -> oneSynced.run()));
        }
    }

    private static Runnable afterAll(int count, Runnable then) {
        int[] left = {count};
        return () -> {
            if (--left[0] == 0) then.run();
        };
    }

    /** What a member holds of a partition; nothing if it is lost first. */
    void list(Peer peer, int partition, Consumer<List<PieceStore.Held>> then) {
        call(
                peer,
                Lane.BULK,
                ticket -> new ToKeeper.ListPieces(ticket, partition),
                response -> then.accept(
                        response.map(r -> ((ToKeeper.Inventory) r).held()).orElse(List.of())));
    }

    /** Those of the pieces that a member can give. */
    void fetch(Peer peer, List<PieceId> ids, Consumer<List<Piece>> then) {
        if (peer.equals(context.self())) {
            store.read(ids, then);
            return;
        }
        call(
                peer,
                Lane.BULK,
                ticket -> new ToKeeper.Fetch(ticket, ids),
                response -> then.accept(
                        response.map(r -> ((ToKeeper.Fetched) r).pieces()).orElse(List.of())));
    }

    private void call(
            Peer peer, Lane lane, LongFunction<ToKeeper> request, Consumer<Optional<ToKeeper.Response>> then) {
        if (!state.isMember(peer)) {
            context.host().execute(() -> then.accept(Optional.empty()));
            return;
        }
        ToKeeper message = request.apply(nextTicket);
        boolean abandonable = message instanceof ToKeeper.Fetch && !state.passedOver(peer.name());
        calls.put(nextTicket++, new Call(peer, abandonable, then));
        context.send(peer, lane, message);
    }

    public void receive(Peer from, ToKeeper message) {
        switch (message) {
            case ToKeeper.Store(long ticket, List<Piece> pieces) -> {
                pieces.forEach(piece -> noLongerEmpty(piece.id().partition()));
                DiskWatch disk = pieces.getFirst().id().kind() == PieceId.Kind.LINEAGE ? lineageDisk : checkpointDisk;
                store.put(unpurged(pieces), disk.watching(() -> {
                    pieces.forEach(piece -> stored(piece.id()));
                    context.send(from, Lane.PROMPT, new ToKeeper.Stored(ticket));
                }));
                if (pieces.getFirst().id().kind() == PieceId.Kind.LINEAGE) lineageArrived.accept(pieces);
            }
            case ToKeeper.ListPieces(long ticket, int partition) ->
                context.send(from, Lane.BULK, new ToKeeper.Inventory(ticket, store.inventory(partition)));
            case ToKeeper.Fetch(long ticket, List<PieceId> ids) ->
                store.read(ids, pieces -> context.send(from, Lane.BULK, new ToKeeper.Fetched(ticket, pieces)));
            case ToKeeper.Response response -> {
                Call call = calls.remove(response.ticket());
                if (call != null) call.then.accept(Optional.of(response));
            }
        }
    }

    /** A deposed owner's piece may arrive after the last cleaning that its partition will ever have. */
    private void stored(PieceId id) {
        int partition = id.partition();
        noLongerEmpty(partition);
        // The end of that epoch is a decision, after which all partitions are cleaned.
        if (id.kind() == PieceId.Kind.LINEAGE && id.to() == state.nextEpoch()) return;
        if (state.checkpoints(partition).cover(id) || purged(id)) store.drop(partition, id::equals);
        clean(partition);
    }

    /** A piece that comes late would bring back the bytes that a purge has removed. */
    private List<Piece> unpurged(List<Piece> pieces) {
        if (state.purges().rebased() == 0) return pieces;
        return pieces.stream().filter(piece -> !purged(piece.id())).toList();
    }

    /** The lineage of an aborted epoch may lie beyond its partition's head, where no checkpoint covers it. */
    private boolean purged(PieceId id) {
        long rebased = state.purges().rebased();
        return id.kind() == PieceId.Kind.LINEAGE
                ? id.to() <= rebased
                : id.from() < rebased && state.checkpoints(id.partition()).cover(id);
    }

    void dropPurged() {
        for (int partition = 0; partition < cleanedFor.length; partition++) store.drop(partition, this::purged);
    }

    private void noLongerEmpty(int partition) {
        if (emptied.get(partition)) cleanedIn[partition] = null;
        emptied.clear(partition);
    }

    List<History.Copy> own(int partition) {
        return History.copies(store.inventory(partition), context.self());
    }

    /** Whether this disk alone can rebuild the partition. */
    boolean holdsWhole(int partition) {
        return History.chain(own(partition), state.checkpoints(partition), 0, state.head(partition), context.self())
                .isPresent();
    }

    public long diskWaitNanos() {
        return Math.max(lineageDisk.waitNanos(), checkpointDisk.waitNanos());
    }

    public void reconcile() {
        for (Iterator<Call> open = calls.values().iterator(); open.hasNext(); ) {
            Call call = open.next();
            if (state.isMember(call.peer) && !(call.abandonable && state.passedOver(call.peer.name()))) continue;
            open.remove();
            context.host().execute(() -> call.then.accept(Optional.empty()));
        }
        for (int partition = 0; partition < cleanedFor.length; partition++) clean(partition);
    }

    /** R14: drops what recorded checkpoints cover. A replaced or passed-over heir keeps the rest until the new trio is whole. */
    @SuppressWarnings("ReferenceEquality") // Spares each decision a cache miss for every partition.
    private void clean(int partition) {
        if (emptied.get(partition)) return;
        Placement placement = state.placement(partition);
        Checkpoints recorded = state.checkpoints(partition);
        if (placement == cleanedIn[partition] && recorded == cleanedFor[partition]) return;
        cleanedIn[partition] = placement;
        if (placement.complete() && !placement.whole().contains(context.self().name())) {
            store.drop(partition, _ -> true);
            emptied.set(partition);
        } else if (!recorded.equals(cleanedFor[partition])) {
            store.drop(partition, recorded::cover);
            cleanedFor[partition] = recorded;
        }
    }
}
