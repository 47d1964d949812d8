package io.tidetable.simulator.check;

import io.tidetable.simulator.job.History;
import io.tidetable.simulator.job.Model;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;

/**
 * A session's read names the least epoch that it needs, the highest that it has read or its own stamp, and never gets a
 * lower one. A session that starts afresh gets an epoch that holds every write acknowledged so far. So does a pool that
 * has no token, for the row that it reads, whichever node answers and whether or not that marks the read stale.
 */
public final class P4Session implements Invariant {
    @Override
    public void answered(Server server, Request request, Reply reply) {
        if (request instanceof Request.Read read && reply instanceof Reply.Row row)
            require(
                    row.epoch() >= read.epoch(),
                    () -> server + " served epoch " + row.epoch() + " to a session that needs " + read.epoch());
    }

    @Override
    public void atEnd(History history, Model model) {
        for (Write.Update update : history.all(Write.Update.class)) {
            for (History.OwnRead read : history.ownReads)
                require(
                        update.acknowledgedAt >= read.sentAt()
                                || update.epoch <= read.epoch()
                                || !update.key.equals(read.key()),
                        () -> "a pool read epoch " + read.epoch() + ", which lacks its acknowledged " + update);
        }
        for (History.Sync sync : history.syncs) {
            for (Write write : history.writes)
                require(
                        write.acknowledgedAt >= sync.sentAt() || write.epoch <= sync.epoch(),
                        () -> "a sync gave epoch " + sync.epoch() + ", which lacks the acknowledged " + write);
        }
    }
}
