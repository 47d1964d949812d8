package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.simulator.disk.Mount;
import io.tidetable.simulator.disk.SpillArea;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An incarnation's workers and disk threads. Each task takes a time of its own, so they finish in any order. */
final class SideThreads implements Workers {
    final Server server;
    private final World world;
    private final ProtocolThread protocol;
    private final SpillArea spill;
    private final int count;
    private final Set<Runnable> diskTasks = new LinkedHashSet<>();
    private long waitedNanos;

    SideThreads(Server server, ProtocolThread protocol, SpillArea spill) {
        this.spill = spill;
        this.server = server;
        this.world = server.world;
        this.protocol = protocol;
        this.count = world.dice.between(1, 3);
    }

    @Override
    public int count() {
        return count;
    }

    void waitForCores(long nanos) {
        waitedNanos += nanos;
    }

    @Override
    public long waitedForCoresNanos() {
        return waitedNanos;
    }

    @Override
    public void holdBackground(long nanos) {
        server.backgroundHeldUntil = world.now() + nanos;
    }

    @Override
    public void hurry() {
        server.hurried();
    }

    @Override
    public <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then) {
        long typical = world.setup.delays().workNanos() * server.handicaps.workSlowdown;
        // Background work often outlasts an epoch, so that checkpoints and loads overlap everything else.
        if (urgency == Urgency.BACKGROUND && world.dice.chance(0.1)) typical += world.setup.intervalNanos() / 2;
        if (urgency == Urgency.STANDBY) typical += server.handicaps.standbyDelayNanos;
        long half = typical / 2;
        later(world.dice.around(half), () -> {
            try {
                T result = work.get();
                later(world.dice.around(half), () -> protocol.execute(() -> then.accept(result)));
            } catch (ColdRows.DamageError e) {
                if (!spill.isDamaged()) throw new IllegalStateException("a spill file failed by itself", e);
                world.trace.count("damaged spill files found", 1);
                protocol.restart("its spill file is damaged");
            }
        });
    }

    void readDisk(Runnable task) {
        onDisk(0, task);
    }

    /** Such a task is taken to hold one sync. */
    void writeDisk(Runnable task) {
        double share = server.handicaps.slowSyncShare;
        onDisk(share > 0 && world.dice.chance(share) ? server.handicaps.slowSyncNanos : 0, task);
    }

    private void onDisk(long extraNanos, Runnable task) {
        // Storage may hand over one object twice, and each time counts.
        Runnable once = new Runnable() {
            @Override
            public void run() {
                diskTasks.remove(this);
                task.run();
            }
        };
        diskTasks.add(once);
        later(
                world.dice.around(world.setup.delays().diskNanos() * server.handicaps.diskSlowdown)
                        + server.handicaps.diskDelayNanos
                        + extraNanos,
                once);
    }

    /** The disk tasks that a crash finds under way get a few calls further. */
    void interrupt(Mount mount) {
        for (Runnable task : world.dice.shuffled(diskTasks)) {
            mount.endAfter(world.dice.between(0, 4));
            task.run();
        }
        mount.close();
    }

    private void later(long nanos, Runnable task) {
        world.timeline.after(nanos, () -> {
            if (protocol.ended()) return;
            if (server.awake()) task.run();
            else server.onWake(() -> later(world.dice.around(MILLI), task));
        });
    }
}
