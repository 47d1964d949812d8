package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;

/** Takes the time from protocol threads that real ones lose to failover records and to their hosts. Otherwise a fence would be free. */
public final class HostCosts implements Watcher {
    private static final long MEAN_STALL_NANOS = 40 * MILLI;

    private final World world;
    private final Climate climate;

    private HostCosts(World world, Climate climate) {
        this.world = world;
        this.climate = climate;
    }

    public static void charge(World world, Climate climate) {
        var costs = new HostCosts(world, climate);
        world.watch(costs);
        if (climate.stallPercent() > 0) world.servers.forEach(costs::stallLater);
    }

    @Override
    public void received(Server to, Message message) {
        Incarnation node = to.incarnation();
        if (node != null
                && message instanceof ToMember.Decided decided
                && decided.proposal().decisions().stream().anyMatch(HostCosts::isFailover))
            node.holdUp(climate.recordMillis() * MILLI * world.dice.between(50, 150) / 100);
    }

    private static boolean isFailover(Decision decision) {
        return decision instanceof Decision.FenceKeepingHistory
                || decision instanceof Decision.Remove
                || decision instanceof Decision.Takeover;
    }

    /** Stalls are independent of each other, so the time between two is exponential. */
    private void stallLater(Server server) {
        double meanNanos = 100.0 * MEAN_STALL_NANOS / climate.stallPercent();
        world.timeline.after((long) (-meanNanos * StrictMath.log(world.dice.between(1, 9999) / 1e4)), () -> {
            Incarnation node = server.incarnation();
            if (node != null) node.waitForCore(MEAN_STALL_NANOS + world.dice.between(-10, 10) * MILLI);
            stallLater(server);
        });
    }
}
