package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.SECOND;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/** How old each epoch's input gets before the next epoch replaces it: the time from its tick to the next commit. */
public final class ReadAges implements Watcher {
    public record Summary(long medianNanos, long p99Nanos, double epochsPerSecond) {}

    private final World world;
    private final ClusterState state;
    private final Map<Long, Long> nanosByTick = new HashMap<>();
    private final Map<Long, Long> tickByEpoch = new HashMap<>();
    private final Samples ages = new Samples();
    private final long startNanos;
    private long epoch;
    private int commits;

    /** @param state one that is brought up to date by an earlier watcher */
    public ReadAges(World world, ClusterState state) {
        this.world = world;
        this.state = state;
        startNanos = world.now();
        epoch = state.committed();
    }

    public Summary summary() {
        return new Summary(
                ages.percentile(50), ages.percentile(99), (double) commits * SECOND / (world.now() - startNanos));
    }

    @Override
    public void sent(Server from, Server to, Message message) {
        if (message instanceof ToExecutor.Tick tick) nanosByTick.putIfAbsent(tick.tick(), world.now());
        if (message instanceof ToExecutor.Opening opening)
            tickByEpoch.put(opening.epoch().epoch(), opening.tick());
    }

    @Override
    public void committed(byte[] controlRecord) {
        if (state.committed() == epoch) return;
        Long tickNanos = nanosByTick.get(tickByEpoch.get(epoch));
        if (tickNanos != null) ages.add(world.now(), world.now() - tickNanos);
        epoch = state.committed();
        commits++;
    }
}
