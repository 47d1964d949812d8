package io.tidetable.core.replica;

import io.tidetable.core.history.Batches;
import io.tidetable.core.history.History;
import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.lineage.Sections;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.Checkpoints;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One try at bringing a replica to its partition's head: from this disk if that is enough, else with what any member
 * holds. The next chunks are read while the last are applied.
 */
final class Load {
    private static final double NEARLY_ITS_SHARE = 0.9;

    enum Result {
        DONE,
        /** Nobody holds a chain to the head. The replica is untouched. */
        NO_CHAIN,
        /** A chunk was lost on the way, or the partition is no longer wanted here. The replica is half made. */
        BROKEN
    }

    record Cost(long checkpointBytes, long checkpointNanos, long lineageBytes, long lineageNanos) {

        static final Cost NONE = new Cost(0, 0, 0, 0);

        Cost plus(Cost other) {
            return new Cost(
                    checkpointBytes + other.checkpointBytes,
                    checkpointNanos + other.checkpointNanos,
                    lineageBytes + other.lineageBytes,
                    lineageNanos + other.lineageNanos);
        }

        long nanos() {
            return checkpointNanos + lineageNanos;
        }
    }

    private final Context context;
    private final HistoryReplicator replicator;
    private final LoadBudget room;
    private final Sections sections;
    private final LoadTasks tasks;
    private final int width;
    private final Replica replica;

    private final long head;
    private final Checkpoints recorded;
    private final List<History.Copy> copies;
    private final boolean local;
    private final long heldBytes;
    private final Deque<List<History.Copy>> unread = new ArrayDeque<>();
    private final Deque<HistoryChunk> ready = new ArrayDeque<>();
    private Cost cost = Cost.NONE;
    private Consumer<Result> done = _ -> {};
    private boolean reading;
    private int applying;
    private boolean broken;

    /** @param width the most workers to use */
    Load(
            Context context,
            HistoryReplicator replicator,
            LoadBudget room,
            Replica replica,
            Replay replay,
            Optional<Expired> expired,
            int width) {
        this.room = room;
        this.context = context;
        this.replicator = replicator;
        this.width = width;
        sections = new Sections(context.ports().spillFiles(), context.tuning().shuffleBytes());
        boolean owned = replica.duty(context) == Duty.OWNER;
        Supplier<MemoryGuard> guards = () -> new MemoryGuard(context, owned).withoutFirstLook();
        tasks = new LoadTasks(replica, replay, expired, width, sections, room::isLeft, guards);
        this.replica = replica;
        head = context.state().head(replica.partition());
        recorded = context.state().checkpoints(replica.partition());
        copies = new ArrayList<>(replicator.own(replica.partition()));
        local = plan();
        heldBytes = !local
                ? batchBytes()
                : unread.stream()
                        .limit(2)
                        .flatMap(List::stream)
                        .mapToLong(copy -> copy.held().bytes())
                        .sum();
    }

    /** About the most bytes of chunks that it holds at a time. */
    long heldBytes() {
        return heldBytes;
    }

    Cost cost() {
        return cost;
    }

    void start(Consumer<Result> then) {
        done = then;
        if (local) context.host().execute(this::advance);
        else if (behindCheckpoint()) context.host().execute(() -> done.accept(Result.NO_CHAIN));
        else askOthers();
    }

    /** Only lineage can continue a replica that has rows, and no member replays lineage that a checkpoint covers. */
    private boolean behindCheckpoint() {
        return replica.head > 0 && replica.head < recorded.newest();
    }

    private long batchBytes() {
        return 4L * width * context.tuning().chunkBytes();
    }

    /** Goes on as soon as the answers so far are enough, so that a silent member costs nothing. */
    private void askOthers() {
        Set<Peer> awaited = new LinkedHashSet<>();
        context.state().members().forEach(member -> awaited.add(member.peer()));
        for (Peer peer : List.copyOf(awaited)) {
            replicator.list(peer, replica.partition(), inventory -> {
                if (!awaited.remove(peer)) return;
                copies.addAll(History.copies(inventory, peer));
                if (!inventory.isEmpty() && follow()) awaited.clear();
                else if (awaited.isEmpty()) done.accept(Result.NO_CHAIN);
            });
        }
    }

    private boolean follow() {
        boolean found = plan();
        if (found) context.host().execute(this::advance);
        return found;
    }

    private boolean plan() {
        Optional<List<History.Copy>> chain = History.chain(copies, recorded, replica.head, head, context.self());
        if (chain.isEmpty()) return false;

        for (History.Copy copy : chain.get())
            if (copy.id().kind() == ChunkId.Kind.CHECKPOINT)
                replica.restoredAt = copy.id().to();
        for (List<History.Copy> batch :
                Batches.of(chain.get(), copy -> copy.held().bytes(), batchBytes())) {
            for (int from = 0, to = 1; to <= batch.size(); to++) {
                if (to < batch.size()
                        && batch.get(to).holder().equals(batch.get(from).holder())) continue;
                unread.add(batch.subList(from, to));
                from = to;
            }
        }
        return true;
    }

    private void advance() {
        broken |= replica.spoiled;
        if (!ready.isEmpty() && applying == 0 && !broken)
            tasks.next(ready, !reading && unread.isEmpty()).forEach(this::run);
        if (ready.isEmpty() && !reading && !broken && !unread.isEmpty()) read(unread.removeFirst());
        if (reading || applying > 0) return;
        sections.clear();
        if (!broken) replica.head = head;
        done.accept(broken ? Result.BROKEN : Result.DONE);
    }

    private void read(List<History.Copy> batch) {
        reading = true;
        replicator.fetch(
                batch.getFirst().holder(),
                batch.stream().map(History.Copy::id).toList(),
                chunks -> context.host().execute(() -> {
                    reading = false;
                    broken |= chunks.size() != batch.size();
                    ready.addAll(chunks);
                    advance();
                }));
    }

    private void run(Supplier<LoadTasks.Outcome> task) {
        applying++;
        context.workers().run(urgency(), task, outcome -> applied(task, outcome));
    }

    /** Background work waits while epochs are late. A node that lacks its share has time then, and its loads end the lateness. */
    private Workers.Urgency urgency() {
        Duty duty = replica.duty(context);
        if (duty == Duty.OWNER) return Workers.Urgency.RECOVERY;
        return duty == Duty.TRANSFER_TARGET && lacksItsShare() ? Workers.Urgency.STANDBY : Workers.Urgency.BACKGROUND;
    }

    private boolean lacksItsShare() {
        ClusterState state = context.state();
        Member self = state.member(context.self().name());
        if (self == null) return false;
        int index = state.layout().owners().indexOf(context.self());
        long owned = IntStream.of(state.layout().routing().nodeOfPartition())
                .filter(node -> node == index)
                .count();
        double weight =
                state.nodes().fitMembers().stream().mapToDouble(Member::weight).sum();
        return owned < NEARLY_ITS_SHARE * state.partitions() * self.weight() / weight;
    }

    private void putOff(Supplier<LoadTasks.Outcome> task) {
        room.await(replica, () -> {
            applying--;
            if (replica.spoiled) advance();
            else run(task);
        });
    }

    private void applied(Supplier<LoadTasks.Outcome> task, LoadTasks.Outcome outcome) {
        broken |= outcome.broken();
        cost = cost.plus(outcome.cost());
        replica.debt.follow(recorded.newest());
        replica.debt.add(outcome.cost().lineageNanos, outcome.cost().lineageBytes, context.now());
        if (!replica.diverged && outcome.differing().isPresent()) {
            replica.diverged = true;
            replica.differedAt = outcome.differing().get().epoch();
            replica.problem = outcome.differing().get().divergence();
        }
        if (outcome.paused()) {
            putOff(task);
            return;
        }
        applying--;
        advance();
    }
}
