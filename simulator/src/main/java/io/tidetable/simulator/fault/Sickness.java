package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.function.Consumer;

/** Ways in which a machine works badly, but works on. Each method returns the cure. Seeds draw the amounts, and measurements fix them. */
public final class Sickness {
    /** For how long a thread runs before it gives its core to another. */
    private static final long SLICE_NANOS = 10 * MILLI;

    private final World world;

    public Sickness(World world) {
        this.world = world;
    }

    /** It loses that share of the packets that it sends, and of those sent to it. */
    public Runnable losePackets(Server victim, double share) {
        return Fault.toggle(on -> victim.handicaps.packetLoss = on ? share : 0);
    }

    /** All that it sends to other machines takes so much longer. */
    public Runnable slowLinks(Server victim, long nanos) {
        return Fault.toggle(on -> victim.handicaps.sendDelayNanos = on ? nanos : 0);
    }

    /** The same for what it sends to one other machine. */
    public Runnable slowLink(Server from, Server to, long nanos) {
        return Fault.toggle(on -> {
            for (TrafficClass trafficClass : TrafficClass.values())
                world.network.delay(from, to, trafficClass, on ? nanos : 0);
        });
    }

    public Runnable deadLink(Server one, Server other) {
        world.network.cut(one, other);
        world.network.cut(other, one);
        return () -> {
            world.network.mend(one, other);
            world.network.mend(other, one);
        };
    }

    /** One sync in so many takes so much longer, trial syncs included. */
    public Runnable stutterDisk(Server victim, int oneIn, long nanos) {
        return Fault.toggle(on -> {
            victim.handicaps.slowSyncShare = on ? 1.0 / oneIn : 0;
            victim.handicaps.slowSyncNanos = nanos;
        });
    }

    /** Other programs take its cores, and leave it one slice of time in so many. */
    public Runnable starve(Server victim, int oneIn) {
        Runnable endWaits = repeat(oneIn * SLICE_NANOS, () -> {
            Incarnation running = victim.incarnation();
            if (running != null) running.starveFor((oneIn - 1) * SLICE_NANOS);
        });
        return Fault.toggle(on -> {
            victim.handicaps.workSlowdown = on ? oneIn : 1;
            if (!on) endWaits.run();
        });
    }

    /** Its process dies now and after each period, and is started again after each death. */
    public Runnable crashLoop(Server victim, long periodNanos, long downNanos, Consumer<Server> start) {
        return repeat(periodNanos, () -> {
            victim.kill();
            world.timeline.after(downNanos, () -> start.accept(victim));
        });
    }

    private Runnable repeat(long periodNanos, Runnable action) {
        var repetition = new Repetition(periodNanos, action);
        repetition.run();
        return () -> repetition.ended = true;
    }

    private final class Repetition implements Runnable {
        private final long periodNanos;
        private final Runnable action;
        boolean ended;

        Repetition(long periodNanos, Runnable action) {
            this.periodNanos = periodNanos;
            this.action = action;
        }

        @Override
        public void run() {
            if (ended) return;
            action.run();
            world.timeline.after(periodNanos, this);
        }
    }
}
