package io.tidetable.simulator.weather;

import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.World;
import io.tidetable.wire.ReadOptions;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** Plain Redis reads of an account that may update, through a port that no fault strikes. A read is bad if it is refused or slow. */
final class PoolProbe {
    static final long SLOW_NANOS = 50 * MILLI;
    private static final long RETRY_NANOS = 20 * MILLI;
    private static final ReadOptions OPTIONS =
            new ReadOptions(ReadOptions.Copy.STANDBY, ReadOptions.Updates.OWN, true, "pool");

    final Samples bad = new Samples();

    private final World world;
    private final Access access;
    private long announced;
    private long revealed;

    PoolProbe(World world, Access access) {
        this.world = world;
        this.access = access;
    }

    /** @param sick the machines on which the port is not */
    void read(byte[] key, List<Server> sick) {
        Server informant = world.servers.stream()
                .filter(server -> server.awake() && server.ready() && !sick.contains(server))
                .findFirst()
                .orElse(access.holderOf(key));
        access.ask(informant, OPTIONS.account(), new Request.AwaitEpoch(0, announced + 1, 100, true), reply -> {
            if (!(reply instanceof Reply.AtEpoch at)) return;
            announced = Math.max(announced, at.epoch());
            world.timeline.after(at.revealedInNanos(), () -> revealed = Math.max(revealed, at.epoch()));
        });
        long began = world.now();
        List<Reply.Row> rows = new ArrayList<>();
        var read = new Request.Read(0, 0, Ledger.ACCOUNTS, key, 0, false, 100).with(OPTIONS);
        for (long after = 0; after < SLOW_NANOS; after += RETRY_NANOS)
            world.timeline.after(after, () -> {
                if (!rows.isEmpty()) return;
                access.ask(access.holderOf(key), OPTIONS.account(), read, reply -> {
                    if (reply instanceof Reply.Row row) rows.add(row);
                });
            });
        world.timeline.after(
                SLOW_NANOS,
                () -> bad.add(
                        began,
                        rows.isEmpty()
                                || rows.getFirst().stale()
                                || rows.getFirst().epoch() > revealed));
    }
}
