package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Fetches the chunks that this node has missed while it was away, for the partitions whose places it is to get back. So a restart
 * copies what it missed, where a repair would write each partition anew on three disks. This only saves work: the start of the
 * next term looks at the disk again (R13). See journal/coming-back.md.
 */
public final class CatchUp {
    private static final int MAX_PARTITIONS = 64;

    /** Each look walks a partition's history, on the protocol thread. So a beat walks about this many chunks at most. */
    private static final int CHUNKS_PER_BEAT = 1 << 18;

    /** After a fence, this node asks for all its places at once if it is ready for them within so many intervals. */
    private static final int SETTLING_INTERVALS = 2;

    private final Context context;
    private final ClusterState state;
    private final HistoryReplicator replicator;
    private final IntPredicate level;
    private final IntPredicate hasRows;
    private final BitSet fetching = new BitSet();
    private final BitSet whole = new BitSet();
    private final BitSet claims = new BitSet();
    private long claimsRoutingVersion;
    private int turn;
    private long paidUntilNanos;
    private long reportedNanos;
    private long fencedNanos;
    private boolean wasFenced;

    /**
     * @param hasRows whether this node has a partition's rows in memory
     * @param level whether it could also take over
     */
    public CatchUp(Context context, HistoryReplicator replicator, IntPredicate hasRows, IntPredicate level) {
        this.hasRows = hasRows;
        this.context = context;
        this.state = context.state();
        this.replicator = replicator;
        this.level = level;
        paidUntilNanos = context.now();
        reportedNanos = context.now();
        fencedNanos = Lease.never(context.now());
    }

    /** Call after each change of the state. The end of a fence does not wait for the next beat. */
    public void reconcile() {
        boolean fenced = state.nodes().fenced().contains(context.self().name());
        if (fenced || wasFenced) beat();
        wasFenced = fenced;
    }

    /** Call several times a second. */
    public void beat() {
        if (!replicator.isVerified()) return;
        // A fenced node gets no place back. Walking its histories again and again would only keep it from showing that
        // it is well.
        if (state.nodes().fenced().contains(context.self().name())) {
            whole.clear();
            fencedNanos = context.now();
            return;
        }
        // What a fenced node lacks is mostly on its way, and it has rows that are about to be level.
        boolean settling = context.now() - fencedNanos < SETTLING_INTERVALS * state.intervalNanos();
        BitSet claimed = claimed();
        whole.and(claimed);
        claimed.andNot(whole);
        claimed.andNot(fetching);
        for (int chunks = 0;
                chunks < CHUNKS_PER_BEAT && !claimed.isEmpty() && fetching.cardinality() < MAX_PARTITIONS; ) {
            turn = claimed.nextSetBit(turn + 1) >= 0 ? claimed.nextSetBit(turn + 1) : claimed.nextSetBit(0);
            claimed.clear(turn);
            List<ChunkStore.Held> held = replicator.lasting(turn);
            chunks += held.size();
            if (History.isWhole(held, state.checkpoints(turn), state.head(turn))) whole.set(turn);
            else if (!settling) begin(turn);
        }
        if (whole.isEmpty() || context.now() - reportedNanos < state.intervalNanos() / 2) return;
        BitSet levelled = new BitSet();
        whole.stream().filter(level).forEach(levelled::set);
        if (settling && !(whole.equals(claims) && whole.stream().filter(hasRows).allMatch(levelled::get))) return;
        reportedNanos = context.now();
        context.tellController(new ToController.CaughtUp(whole.toByteArray(), levelled.toByteArray()));
    }

    /** Claims arise only with new terms, so a node that has none need not look at the partitions between those. */
    private BitSet claimed() {
        if (claimsRoutingVersion != state.routingVersion())
            state.withTemporaryReplicas().forEach(claims::set);
        claimsRoutingVersion = state.routingVersion();
        for (int partition : claims.stream().toArray())
            claims.set(partition, state.hasClaim(partition, context.self()));
        return (BitSet) claims.clone();
    }

    /** The temporary replica is asked first, since it holds just what this node has missed. It is the last of its replica set. */
    private void begin(int partition) {
        fetching.set(partition);
        ask(partition, state.placement(partition).assigned().peers().reversed().iterator());
    }

    private void ask(int partition, Iterator<Peer> holders) {
        if (!holders.hasNext()) {
            fetching.clear(partition);
            return;
        }
        Peer holder = holders.next();
        replicator.list(holder, partition, held -> {
            List<History.Copy> copies = new ArrayList<>(History.copies(replicator.lasting(partition), context.self()));
            copies.addAll(History.copies(History.lasting(held, state.checkpoints(partition)), holder));
            History.chain(copies, state.checkpoints(partition), 0, state.head(partition), context.self())
                    .ifPresentOrElse(
                            chain -> fetch(
                                    partition,
                                    holder,
                                    chain.stream()
                                            .filter(copy -> copy.holder().equals(holder))
                                            .collect(Collectors.toCollection(ArrayDeque::new))),
                            () -> ask(partition, holders));
        });
    }

    /** One message's worth at a time, and all partitions together within the bulk rate. */
    private void fetch(int partition, Peer holder, Deque<History.Copy> lacking) {
        if (lacking.isEmpty() || !state.hasClaim(partition, context.self())) {
            fetching.clear(partition);
            return;
        }
        ChunkId.Kind kind = lacking.getFirst().id().kind();
        List<ChunkId> ids = new ArrayList<>();
        long bytes = 0;
        while (!lacking.isEmpty()
                && lacking.getFirst().id().kind() == kind
                && bytes < context.tuning().chunkBytes()) {
            bytes += lacking.getFirst().held().bytes();
            ids.add(lacking.removeFirst().id());
        }
        long startNanos = Math.max(paidUntilNanos, context.now());
        paidUntilNanos =
                startNanos + TimeUnit.SECONDS.toNanos(bytes) / context.tuning().bulkBytesPerSecond();
        context.host()
                .after(
                        startNanos - context.now(),
                        () -> replicator.fetch(holder, ids, chunks -> {
                            if (chunks.size() < ids.size()) fetching.clear(partition);
                            else
                                replicator.store(
                                        context.self(),
                                        List.of(ChunkBatch.of(chunks)),
                                        () -> fetch(partition, holder, lacking));
                        }));
    }
}
