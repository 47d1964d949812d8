package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.Host;
import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.view.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has rows spilled while this node is short of memory, one task at a time. The memory of rows that can be spilled counts as free wherever the
 * node decides what it can afford, so standbys go only when spilling no longer helps.
 */
public final class Spilling {
    /** A task frees this much at most, so that the next task knows the newest need. */
    private static final long MAX_TASK_BYTES = 16 << 20;

    /** About what a load adds between two looks at the memory. */
    private static final long LOAD_ROOM_BYTES = 64 << 20;

    /** From this pressure on, even the rows that have just been written go, if there are no others. */
    private static final double RECENT_FROM = 0.9;

    /** From this pressure on, rows come faster than one task spills them, so each writer spills its own. */
    private static final double WRITERS_FROM = 0.95;

    /** Below this pressure no decision depends on how much could be spilled, so that is not counted. */
    private static final double COUNT_FROM = 0.5;

    private static final Duration IDLE_PERIOD = Duration.ofSeconds(1);

    /** Rows can be spilled a few epochs after their last write. If none has gone in this many intervals more, none will. */
    private static final int STALL_INTERVALS = 6;

    private final Context context;
    private final ColdRows coldRows;
    private final Supplier<List<Replica>> loading;
    private final Supplier<List<Replica>> standbys;
    private ColdRows.Outcome last = new ColdRows.Outcome(0, 0, false, "");
    private boolean running;
    private boolean loadsLackRoom;
    /** Whether the last task was to free memory and freed none, and since when that has been so. */
    private boolean fruitless;

    private long fruitlessSinceNanos;
    private long endedNanos;
    /** When memory was last seen not to be full. */
    private long roomyNanos;

    /** @param loading the replicas that are being loaded */
    Spilling(Context context, Supplier<List<Replica>> loading, Supplier<List<Replica>> standbys) {
        this.context = context;
        this.loading = loading;
        this.standbys = standbys;
        coldRows = context.ports().engine().coldRows();
        coldRows.follow(this::writersSpill);
        roomyNanos = context.now();
        endedNanos = context.now() - IDLE_PERIOD.toNanos();
    }

    /** Call several times a second. */
    void tend() {
        followInput();
        if (running) return;
        long surplusBytes = context.host().surplusRowBytes();
        boolean concerned = surplusBytes > 0
                || context.host().memoryPressure() >= COUNT_FROM
                || coldRows.usage().fileBytes() > 0;
        boolean urgent = last.failure().isEmpty() && (last.compacting() || (surplusBytes > 0 && !isStalled()));
        if (!concerned) last = new ColdRows.Outcome(0, context.ports().engine().memoryBytes(), false, "");
        else if (urgent || context.now() - endedNanos >= IDLE_PERIOD.toNanos()) start(surplusBytes);
    }

    /** On a worker. Epochs wait for a load, so its rows stay for as long as they can. */
    private boolean writersSpill(boolean loading) {
        Host host = context.host();
        return host.surplusRowBytes() > 0
                && host.memoryPressure() >= WRITERS_FROM
                && (!loading || host.memoryLeftBytes() < LOAD_ROOM_BYTES);
    }

    /** Input is pushed back on only once memory has been full for two intervals, and so fills faster than the disk takes rows. */
    private void followInput() {
        if (context.host().memoryPressure() < 1) roomyNanos = context.now();
        boolean keepsUp = context.now() - roomyNanos < 2 * context.state().intervalNanos()
                && last.failure().isEmpty();
        context.inputPressure().countRowsUpTo(keepsUp && !isStalled() ? last.lastingBytes() : Long.MAX_VALUE);
    }

    private void start(long surplusBytes) {
        loadsLackRoom = (loadsLackRoom || fruitless) && context.host().memoryLeftBytes() < LOAD_ROOM_BYTES;
        var order = new ColdRows.Order(
                Math.clamp(dueBytes(surplusBytes), 0, MAX_TASK_BYTES),
                context.state().committed(),
                spared(fruitless && context.host().memoryPressure() >= 1),
                standbys.get().stream().map(Replica::rows).collect(Collectors.toSet()),
                context.host().memoryPressure() >= RECENT_FROM);
        running = true;
        context.workers().runOnDisk(() -> {
            ColdRows.Outcome outcome = coldRows.spill(order);
            context.host().execute(() -> ended(order, outcome));
        });
    }

    /** Epochs wait for an owner's load, and the load for the disk. So its rows count only once it has ended, or nears the memory limit itself. */
    private long dueBytes(long surplusBytes) {
        long loadedBytes = loading.get().stream()
                .filter(replica -> replica.duty(context) == Duty.OWNER)
                .mapToLong(replica -> replica.rows.bytes())
                .sum();
        long lackingBytes = LOAD_ROOM_BYTES - context.host().memoryLeftBytes();
        return Math.clamp(lackingBytes, surplusBytes - loadedBytes, surplusBytes);
    }

    /** A load's replay would fetch its rows back, so those go last: a standby's if they would stop input, and an owner's if they stop the load. */
    private Set<Rows> spared(boolean lastResort) {
        return loading.get().stream()
                .filter(replica -> replica.duty(context) == Duty.OWNER ? !loadsLackRoom : !lastResort)
                .map(Replica::rows)
                .collect(Collectors.toSet());
    }

    private void ended(ColdRows.Order order, ColdRows.Outcome outcome) {
        boolean wasFruitless = fruitless;
        running = false;
        last = outcome;
        endedNanos = context.now();
        fruitless = order.bytes() > 0 && outcome.freedBytes() == 0;
        if (!wasFruitless || (!order.spared().isEmpty() && outcome.failure().isEmpty()))
            fruitlessSinceNanos = endedNanos;
        if (order.bytes() > 0 && !(fruitless && wasFruitless) && context.host().surplusRowBytes() > 0) tend();
    }

    private boolean isStalled() {
        int intervals = context.tuning().readableEpochs() + STALL_INTERVALS;
        return fruitless
                && context.now() - fruitlessSinceNanos
                        > intervals * context.state().intervalNanos();
    }

    /** About how much memory spilling can still free. Rows that the last task has not counted are taken to be spillable. */
    long spillableBytes() {
        return isStalled() ? 0 : Math.max(0, context.ports().engine().memoryBytes() - last.lastingBytes());
    }

    /** Whether only old versions are left to free. Only epochs free them, so those must run even without input. */
    public boolean awaitsEpochs() {
        return fruitless
                && !isStalled()
                && context.memoryFull()
                && coldRows.usage().rows() > 0;
    }

    public Optional<Problem> problem() {
        return last.failure().isEmpty()
                ? Optional.empty()
                : Optional.of(Problem.Code.SPILL.fault("memory is short, and rows cannot be moved to disk: "
                        + last.failure() + ". Free some disk space, or add nodes"));
    }
}
