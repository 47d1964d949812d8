package io.tidetable.simulator.fault;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.client.Operator;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.Build;
import java.util.List;

/** An operator who restarts nodes, upgrades them, takes them back and finalizes, in any order and without waiting for anything. */
public final class Upgrades {
    public static final Build NEXT = new Build("next", Format.CURRENT.number(), Format.NEXT.number());

    private final World world;
    private final Losses losses;
    private final Operator operator;

    Upgrades(World world, ClusterState state, Losses losses, Operator operator) {
        this.world = world;
        this.losses = losses;
        this.operator = operator;
        // A node that went back too late is refused, and the operator does what the refusal says.
        world.timeline.every(500 * MILLI, () -> {
            for (Server server : world.servers)
                if (!server.build.writes(state.format()) && server.haltedFor().contains("finalized")) {
                    server.build = NEXT;
                    losses.revive(server);
                }
        });
    }

    List<Fault> all() {
        return List.of(
                new Fault("change of release", (victim, _) -> {
                    operator.finalizeUpgrade();
                    return install(victim, victim.build.equals(NEXT) ? Build.THIS : NEXT);
                }),
                new Fault("planned restart", this::restart),
                new Fault("rolling upgrade", this::roll));
    }

    /** As at SIGUSR1, with a short handover-limit. It stays away until the fault ends. */
    private Runnable restart(Server victim, long nanos) {
        boolean[] over = {false};
        operator.handOverForRestart(victim);
        world.timeline.after(nanos * 2 / 3, () -> {
            if (!over[0]) victim.kill();
        });
        return () -> {
            over[0] = true;
            install(victim, victim.build).run();
        };
    }

    /** All nodes get the next release within the fault's time. One may go back just as the upgrade is finalized. */
    private Runnable roll(Server victim, long nanos) {
        boolean[] over = {false};
        long at = 0;
        for (Server server : world.dice.shuffled(world.servers)) {
            at += world.dice.spread(MILLI, Math.max(2 * MILLI, nanos / world.servers.size()));
            world.timeline.after(at, () -> {
                if (!over[0] && !server.build.equals(NEXT))
                    install(server, NEXT).run();
            });
        }
        for (long ask = 0; ask < at + 4 * SECOND; ask += world.dice.spread(50 * MILLI, SECOND))
            world.timeline.after(ask, operator::finalizeUpgrade);
        if (world.dice.chance(0.5))
            world.timeline.after(at + world.dice.spread(100 * MILLI, 3 * SECOND), () -> {
                if (!over[0]) install(victim, Build.THIS).run();
            });
        return () -> over[0] = true;
    }

    private Runnable install(Server server, Build build) {
        server.kill();
        server.build = build;
        return () -> world.timeline.after(world.dice.spread(MILLI, 300 * MILLI), () -> losses.revive(server));
    }
}
