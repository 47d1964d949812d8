package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** Partitions of every shape. */
final class NetworkFaults {
    private final World world;

    NetworkFaults(World world) {
        this.world = world;
    }

    List<Fault> all() {
        return List.of(
                new Fault("isolate", (victim, _) -> split(List.of(victim))),
                new Fault("minority", (victim, _) -> split(sideOf(victim))),
                new Fault("mute", (victim, _) -> cut(List.of(victim), others(List.of(victim)))),
                new Fault("deaf", (victim, _) -> cut(others(List.of(victim)), List.of(victim))),
                new Fault("one link", (victim, _) -> sever(List.of(victim), oneOther(victim))),
                new Fault("one link one way", (victim, _) -> cut(List.of(victim), oneOther(victim))),
                new Fault("no news from the controller", (victim, _) -> cutFromLeader(victim)),
                new Fault("rejecting firewall", (victim, _) -> reject(victim)),
                new Fault("flapping", this::flap),
                new Fault("congested lane", this::congest),
                new Fault(
                        "false refusal of connections",
                        (victim, _) -> Fault.toggle(on -> victim.handicaps.slandered = on)));
    }

    /** The node is removed at once, as a dead one is, and hears nothing of that while its lease still runs. */
    private Runnable reject(Server victim) {
        Runnable mend = split(List.of(victim));
        victim.handicaps.rejects = true;
        return () -> {
            victim.handicaps.rejects = false;
            mend.run();
        };
    }

    private Runnable flap(Server victim, long forNanos) {
        List<Server> side = sideOf(victim);
        for (long at = 0; at < forNanos; ) {
            long downNanos = world.dice.spread(20 * MILLI, 1500 * MILLI);
            world.timeline.after(at, () -> world.timeline.after(downNanos, split(side)));
            at += downNanos + world.dice.spread(5 * MILLI, 700 * MILLI);
        }
        return Fault.NOTHING_TO_UNDO;
    }

    private Runnable cutFromLeader(Server victim) {
        return cut(
                world.control.leader().filter(leader -> !leader.equals(victim)).stream()
                        .toList(),
                List.of(victim));
    }

    private Runnable congest(Server victim, long forNanos) {
        int trafficClass = world.dice.between(0, TrafficClass.values().length - 1);
        return Fault.toggle(on -> victim.handicaps.trafficClassDelayNanos[trafficClass] = on ? forNanos / 2 : 0);
    }

    private List<Server> sideOf(Server victim) {
        List<Server> side = new ArrayList<>(List.of(victim));
        side.addAll(world.dice.shuffled(others(side)).subList(0, world.dice.between(0, world.servers.size() / 2)));
        return side;
    }

    private List<Server> oneOther(Server victim) {
        return List.of(world.dice.pick(others(List.of(victim))));
    }

    private List<Server> others(List<Server> side) {
        return world.servers.stream().filter(server -> !side.contains(server)).toList();
    }

    private Runnable split(List<Server> side) {
        return sever(side, others(side));
    }

    private Runnable sever(List<Server> one, List<Server> other) {
        List<Runnable> mends = List.of(cut(one, other), cut(other, one));
        return () -> mends.forEach(Runnable::run);
    }

    private Runnable cut(List<Server> senders, List<Server> receivers) {
        world.trace.note("cut from " + senders + " to " + receivers);
        for (Server from : senders) for (Server to : receivers) world.network.cut(from, to);
        return () -> {
            world.trace.note("mended from " + senders + " to " + receivers);
            for (Server from : senders) for (Server to : receivers) world.network.mend(from, to);
        };
    }
}
