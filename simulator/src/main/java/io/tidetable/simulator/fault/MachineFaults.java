package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Faults that stop, slow or mislead machines, and lose nothing that was synced. */
final class MachineFaults {
    private static final long HOUR_MILLIS = 3_600_000;

    private final World world;
    private final Losses losses;

    MachineFaults(World world, Losses losses) {
        this.world = world;
        this.losses = losses;
    }

    List<Fault> all() {
        return List.of(
                new Fault("kill", (victim, _) -> stop(List.of(victim), Server::kill)),
                new Fault("kill two", (victim, _) -> stop(withOthers(victim, 1), Server::kill)),
                new Fault("kill three voters", (_, _) -> stop(threeVoters(), Server::kill)),
                new Fault("kill all", (_, _) -> stop(world.servers, Server::kill)),
                new Fault("power cut", (victim, _) -> stop(List.of(victim), Server::cutPower)),
                new Fault("power cut of two", (victim, _) -> stop(withOthers(victim, 1), Server::cutPower)),
                new Fault("power cut of all", (_, _) -> stop(world.servers, Server::cutPower)),
                new Fault("pause", (victim, _) -> Fault.toggle(victim::setPaused)),
                new Fault("pause of two", (victim, _) -> each(withOthers(victim, 1), Server::setPaused)),
                new Fault("stutter", this::stutter),
                new Fault("protocol thread held up", MachineFaults::holdUp),
                new Fault("slow workers", (victim, _) -> slow(by -> victim.handicaps.workSlowdown = by)),
                new Fault("slow disk", (victim, _) -> slow(by -> victim.handicaps.diskSlowdown = by)),
                new Fault(
                        "failed sync",
                        (victim, _) -> Fault.toggle(on -> victim.drive().failSyncs(on ? 1 : 0))),
                new Fault("bad blocks", this::badBlocks),
                new Fault("full disk", (victim, _) -> Fault.toggle(victim.drive()::setFull)),
                new Fault(
                        "all disks full",
                        (_, _) -> each(
                                world.servers, (server, on) -> server.drive().setFull(on))),
                new Fault(
                        "full memory", (victim, _) -> Fault.toggle(on -> victim.handicaps.memoryPressure = on ? 1 : 0)),
                new Fault("clock step", (victim, _) -> stepClocks(List.of(victim))),
                new Fault("clock step of all", (_, _) -> stepClocks(world.servers)),
                new Fault("new leader", (_, _) -> once(world.control::depose)),
                new Fault("proposals in doubt", (_, _) -> once(world.control::confuse)),
                new Fault("control log stalled", (_, nanos) -> once(() -> world.control.stall(nanos))));
    }

    private List<Server> withOthers(Server victim, int others) {
        return Stream.concat(Stream.of(victim), world.dice.shuffled(world.servers).stream())
                .distinct()
                .limit(others + 1L)
                .toList();
    }

    private List<Server> threeVoters() {
        return world.dice.shuffled(world.control.voters()).stream().limit(3).toList();
    }

    /** They stop at one instant, and come back one by one. */
    private Runnable stop(List<Server> victims, Consumer<Server> how) {
        victims.forEach(how);
        return () -> victims.forEach(
                victim -> world.timeline.after(world.dice.spread(MILLI, 1000 * MILLI), () -> losses.revive(victim)));
    }

    /** It lasts longer than other faults, since the controller takes seconds to judge it. */
    private Runnable stutter(Server victim, long nanos) {
        long period = world.dice.spread(50 * MILLI, 1000 * MILLI);
        long pause = world.dice.spread(period / 10, period * 9 / 10);
        for (long at = 0; at < 2 * nanos; at += period) {
            world.timeline.after(at, () -> victim.setPaused(true));
            world.timeline.after(at + pause, () -> victim.setPaused(false));
        }
        return Fault.NOTHING_TO_UNDO;
    }

    /** The disk's trial writes go to other files, and succeed. */
    private Runnable badBlocks(Server victim, long nanos) {
        String files = world.dice.pick(List.of("journal-", "lineage-", "checkpoint-"));
        return Fault.toggle(on -> victim.drive().failWrites(on ? files : ""));
    }

    private static Runnable holdUp(Server victim, long nanos) {
        Incarnation incarnation = victim.incarnation();
        if (incarnation != null) incarnation.holdUp(nanos);
        return Fault.NOTHING_TO_UNDO;
    }

    private Runnable slow(IntConsumer slowdown) {
        slowdown.accept((int) world.dice.spread(10, 1000));
        return () -> slowdown.accept(1);
    }

    private static Runnable each(List<Server> victims, BiConsumer<Server, Boolean> state) {
        return Fault.toggle(on -> victims.forEach(victim -> state.accept(victim, on)));
    }

    private Runnable stepClocks(List<Server> victims) {
        long step = world.dice.chance(0.5) ? HOUR_MILLIS : -HOUR_MILLIS;
        return each(victims, (victim, on) -> victim.handicaps.wallStepMillis += on ? step : -step);
    }

    private static Runnable once(Runnable action) {
        action.run();
        return Fault.NOTHING_TO_UNDO;
    }
}
