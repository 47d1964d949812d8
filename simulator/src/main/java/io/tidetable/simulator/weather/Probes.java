package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.stream.LongStream;

/** The users of a measured cluster. Each second they make 200 Java reads, 200 Redis reads and 200 updates, of evenly spread keys. */
public final class Probes {
    private static final long GAP_NANOS = 5 * MILLI;

    /** The promised time of an update. A cluster that is slower even when calm is allowed twice its calm 99th percentile. */
    private static final long UPDATE_NANOS = 20 * MILLI;

    private final World world;
    private final Access access;
    private final Samples stale = new Samples();
    private final PoolProbe pool;
    private final UpdateProbe updates;

    public Probes(World world, ClusterState state) {
        this.world = world;
        access = new Access(world, state);
        pool = new PoolProbe(world, access);
        updates = new UpdateProbe(world, state, access);
    }

    public void runUntil(long end, List<Server> sick) {
        for (; world.now() < end; world.timeline.runFor(GAP_NANOS)) {
            byte[] key = new Ledger.Key(Ledger.ACCOUNTS, "probe" + world.dice.between(0, 9999)).bytes();
            pool.read(key, sick);
            read(key);
            updates.update(key);
        }
    }

    public long unansweredUpdates() {
        return updates.unanswered();
    }

    /** Call once all updates are answered. The calls before the first fault show how the calm cluster does. */
    public Service service(List<Long> faultTimes, long end) {
        long start = faultTimes.getFirst();
        long slowNanos =
                Math.max(UPDATE_NANOS, 2 * updates.nanos.between(0, start).percentile(99));
        long[] misses = LongStream.concat(
                        LongStream.concat(stale.missesOfLevel(bad -> bad > 0), pool.bad.missesOfLevel(bad -> bad > 0)),
                        updates.nanos.missesOfLevel(nanos -> nanos > slowNanos))
                .toArray();
        Samples updateNanos = updates.nanos.between(start, end);
        return new Service(
                stale.between(start, end).badPercent(),
                pool.bad.between(start, end).badPercent(),
                updateNanos.percentile(99) / MILLI,
                updateNanos.percentile(100) / MILLI,
                Service.recoveryNanos(faultTimes, end, misses));
    }

    /** As the Java client does, which asks the standby if the owner does not answer. */
    private void read(byte[] key) {
        long began = world.now();
        var read = new Request.Read(0, 0, Ledger.ACCOUNTS, key, 0, false, 0).from(ReadOptions.Copy.STANDBY);
        access.ask(access.holderOf(key), "", read, reply -> {
            if (reply instanceof Reply.Row row) stale.add(began, row.stale());
        });
    }
}
