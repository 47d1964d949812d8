package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.fault.Sickness;
import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** The faults of one {@link Kind}. They have dice of their own, so that two versions of the product meet them at the same times. */
public final class Strikes {
    private final World world;
    private final ClusterState state;
    private final Kind kind;
    private final Dice dice;
    private final Sickness sickness;
    private final List<Long> times = new ArrayList<>();
    private List<Server> sick = List.of();
    private Runnable cure = () -> {};

    public Strikes(World world, ClusterState state, Kind kind, long seed) {
        this.world = world;
        this.state = state;
        this.kind = kind;
        this.dice = new Dice(~seed);
        this.sickness = new Sickness(world);
    }

    /** Strikes now. A fault that recurs does so at uneven times, to meet every phase of the beat, and leaves the last one its full time. */
    public void strikeUntil(long end) {
        times.add(world.now());
        strike();
        if (kind.everyMillis == 0) return;
        long gap = (kind.everyMillis + dice.between(-500, 500)) * MILLI;
        if (world.now() + gap + (kind.everyMillis - 500) * MILLI <= end)
            world.timeline.after(gap, () -> strikeUntil(end));
    }

    public List<Long> times() {
        return times;
    }

    /** The machines with a lasting sickness. */
    public List<Server> sick() {
        return sick;
    }

    public void cure() {
        cure.run();
    }

    private void strike() {
        Server controller = world.serverAt(state.controller().address());
        List<Server> others = dice.shuffled(world.servers).stream()
                .filter(server -> !server.equals(controller))
                .toList();
        Server victim = others.getFirst();
        Server peer = others.getLast();
        switch (kind) {
            case CALM -> {}
            case KILLS, QUICK_KILLS -> bounce(victim);
            case CONTROLLER -> bounce(controller);
            case PAUSES -> pause(dice.pick(world.servers), dice.between(200, 900) * MILLI);
            case FREEZES -> pause(victim, 5 * SECOND);
            case FROZEN_CONTROLLER -> pause(controller, 5 * SECOND);
            case LOSSY_NODE -> lasts(sickness.losePackets(victim, 0.1), victim);
            case LOSSY_CONTROLLER -> lasts(sickness.losePackets(controller, 0.1), controller);
            case STUTTERING_DISK -> lasts(sickness.stutterDisk(victim, 50, 400 * MILLI), victim);
            case SLOW_CONTROLLER -> lasts(sickness.slowLinks(controller, 200 * MILLI), controller);
            case SLOW_LINK -> lasts(sickness.slowLink(victim, peer, 100 * MILLI), victim, peer);
            case DEAD_LINK -> lasts(sickness.deadLink(victim, peer), victim, peer);
            case STARVED_NODE -> lasts(sickness.starve(victim, 3), victim);
            case CRASH_LOOP -> lasts(sickness.crashLoop(victim, 6 * SECOND, SECOND, Server::start), victim);
        }
    }

    private void lasts(Runnable until, Server... victims) {
        cure = until;
        sick = List.of(victims);
    }

    private void bounce(Server victim) {
        victim.kill();
        world.timeline.after(SECOND, victim::start);
    }

    private void pause(Server victim, long nanos) {
        victim.setPaused(true);
        world.timeline.after(nanos, () -> victim.setPaused(false));
    }
}
