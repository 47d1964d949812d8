package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.simulator.time.Dice;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import java.util.List;

/** Each {@link Sickness}, from mild to severe. A dead link is among the {@link NetworkFaults}. */
final class SickFaults {
    private final World world;
    private final Dice dice;
    private final Losses losses;
    private final Sickness sickness;

    SickFaults(World world, Losses losses) {
        this.world = world;
        this.dice = world.dice;
        this.losses = losses;
        this.sickness = new Sickness(world);
    }

    List<Fault> all() {
        return List.of(
                new Fault("lost packets", (victim, _) -> sickness.losePackets(victim, dice.between(2, 30) / 100.0)),
                new Fault("slow links", (victim, _) -> sickness.slowLinks(victim, delay())),
                new Fault(
                        "slow links of the controller",
                        (victim, _) -> sickness.slowLinks(world.control.leader().orElse(victim), delay())),
                new Fault("one slow link", (victim, _) -> sickness.slowLink(victim, another(victim), delay())),
                new Fault(
                        "stuttering disk",
                        (victim, _) -> sickness.stutterDisk(victim, (int) dice.spread(2, 50), delay())),
                new Fault("little processor time", (victim, _) -> sickness.starve(victim, dice.between(2, 10))),
                new Fault("crash loop", this::crashLoop));
    }

    /** A fault lasts for seconds only, so the crashes come close enough to hit the node's start and admission. */
    private Runnable crashLoop(Server victim, long forNanos) {
        long period = Math.max(100 * MILLI, forNanos / dice.between(2, 6));
        return sickness.crashLoop(victim, period, dice.spread(MILLI, period / 2), losses::revive);
    }

    private long delay() {
        return dice.spread(20 * MILLI, 1000 * MILLI);
    }

    private Server another(Server victim) {
        return dice.pick(
                world.servers.stream().filter(server -> !server.equals(victim)).toList());
    }
}
