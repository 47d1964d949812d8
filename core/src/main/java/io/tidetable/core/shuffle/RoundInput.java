package io.tidetable.core.shuffle;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.Parcel;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;

/**
 * Brings together one round's input on one owner. The round's tasks are known in advance: the manifest's attempts, or
 * every owner. So each node can tell what it has to wait for.
 *
 * <pre>
 * awaiting the tasks that it relays for -> awaiting its column's relays -> awaiting large blocks -> complete
 * </pre>
 */
public final class RoundInput {
    /** A task whose blocks are input to the round. */
    private record Task(long node, Staging.Key key) {}

    private final Context context;
    private final Grid grid;
    private final long tick;
    final long epoch;
    final int round;
    private final List<Task> tasks;
    private final int self;
    private final Queue<Integer> awaitedTasks = new ArrayDeque<>();
    private final BitSet awaitedRelays = new BitSet();
    /** For each relay's place, how many of the first round's tasks it relays for. */
    private final Map<Integer, Integer> taskCounts = new HashMap<>();
    /** In the first round, the index of each attempt that has not been heard of early. */
    private final Map<Staging.Key, Integer> unheard = new HashMap<>();

    private final Queue<Integer> awaitedLarge = new ArrayDeque<>();
    /** By the owner's place. */
    private final Map<Integer, Parcel> toPassOn = new HashMap<>();
    /** By the task's index, which is the order of R4. */
    private final byte[][] blocks;

    private boolean passedOn;
    private long passedOnNanos;

    /** R2: the first round takes the admitted attempts, and nothing else. */
    public static RoundInput first(Context context, Grid grid, ToExecutor.Open open) {
        long epoch = open.epoch().epoch();
        List<Task> tasks = open.manifest().stream()
                .map(id -> new Task(id.reader(), new Staging.OfAttempt(id)))
                .toList();
        return new RoundInput(context, grid, open.tick(), epoch, 0, tasks);
    }

    public int round() {
        return round;
    }

    public RoundInput next(List<Peer> senders) {
        List<Task> all = senders.stream()
                .map(owner -> new Task(owner.incarnation(), new Staging.OfRound(owner.incarnation(), epoch, round + 1)))
                .toList();
        return new RoundInput(context, grid, tick, epoch, round + 1, all);
    }

    private RoundInput(Context context, Grid grid, long tick, long epoch, int round, List<Task> tasks) {
        this.tick = tick;
        this.context = context;
        this.grid = grid;
        this.epoch = epoch;
        this.round = round;
        this.tasks = tasks;
        blocks = new byte[tasks.size()][];
        Arrays.fill(blocks, new byte[0]);
        self = grid.placeOf(context.self().incarnation());
        for (int task = 0; task < tasks.size(); task++) {
            int relay = grid.relay(grid.placeOf(tasks.get(task).node), grid.columnOf(self));
            awaitedRelays.set(relay);
            if (relay == self) awaitedTasks.add(task);
            if (round > 0) continue;
            taskCounts.merge(relay, 1, Integer::sum);
            unheard.put(tasks.get(task).key, task);
        }
    }

    /** Takes what has arrived. Gives a block for each task, once none is still to come. */
    public Optional<List<byte[]>> take(Staging staging, LargeBlocks large) {
        return relay(staging) && hearRelays(staging) && takeLarge(staging, large)
                ? Optional.of(Arrays.asList(blocks))
                : Optional.empty();
    }

    /** For how long this node has had nothing to do but wait for other owners. */
    public long waitedNanos() {
        return context.now() - passedOnNanos;
    }

    private boolean relay(Staging staging) {
        if (passedOn) return true;
        hearEarly(self, staging);
        for (; !awaitedTasks.isEmpty(); awaitedTasks.remove()) {
            int task = awaitedTasks.element();
            Parcel parcel = staging.takeToRelay(tasks.get(task).key);
            if (round == 0 && !unheard.containsKey(tasks.get(task).key)) continue;
            if (parcel == null) return false;
            parcel.deal(task, toPassOn);
        }
        if (awaitedRelays.get(self)) {
            for (int owner : grid.column(grid.columnOf(self), self)) {
                if (owner == self) unpack(self, parcelFor(self));
                else
                    context.send(
                            grid.owners().get(owner),
                            TrafficClass.EPOCH,
                            new ToExecutor.Relayed(epoch, round, parcelFor(owner)));
            }
        }
        passedOn = true;
        passedOnNanos = context.now();
        return true;
    }

    private boolean hearRelays(Staging staging) {
        for (int relay; (relay = awaitedRelays.nextSetBit(0)) >= 0; ) {
            // What a relay has sent early came before the rest, on the same link.
            hearEarly(relay, staging);
            if (!awaitedRelays.get(relay)) continue;
            long sender = grid.owners().get(relay).incarnation();
            Parcel parcel = staging.takeRelayed(new Staging.OfRound(sender, epoch, round));
            if (parcel == null) return false;
            unpack(relay, parcel);
        }
        return true;
    }

    /** R2: takes the admitted attempts among those relayed early. If they are all that the relay has to pass on, it sends no more. */
    private void hearEarly(int relay, Staging staging) {
        if (round > 0) return;
        staging.takeRelayedEarly(grid.owners().get(relay).incarnation(), tick).ifPresent(early -> {
            int[] taskOf = early.unpack(grid.owners()).stream()
                    .mapToInt(attempt -> Objects.requireNonNullElse(unheard.remove(new Staging.OfAttempt(attempt)), -1))
                    .toArray();
            for (Parcel.Block block : early.parcel().blocks()) {
                if (taskOf[block.index()] < 0) continue;
                blocks[taskOf[block.index()]] = block.records();
                if (relay != self) staging.count(epoch, round, block.records().length);
            }
            for (int index : early.parcel().direct()) if (taskOf[index] >= 0) awaitedLarge.add(taskOf[index]);
            long admitted = Arrays.stream(taskOf).filter(task -> task >= 0).count();
            if (admitted == taskCounts.getOrDefault(relay, 0)) awaitedRelays.clear(relay);
        });
    }

    private boolean takeLarge(Staging staging, LargeBlocks large) {
        for (; !awaitedLarge.isEmpty(); awaitedLarge.remove()) {
            int task = awaitedLarge.element();
            byte[] records = switch (tasks.get(task).key) {
                case Staging.OfAttempt(ToExecutor.AttemptId attempt) -> large.recordsOf(attempt);
                case Staging.OfRound key -> staging.takeDirect(key);
            };
            if (records == null) return false;
            blocks[task] = records;
        }
        return true;
    }

    private void unpack(int relay, Parcel parcel) {
        for (Parcel.Block block : parcel.blocks()) blocks[block.index()] = block.records();
        awaitedLarge.addAll(parcel.direct());
        awaitedRelays.clear(relay);
    }

    private Parcel parcelFor(int owner) {
        return toPassOn.computeIfAbsent(owner, _ -> Parcel.empty());
    }
}
