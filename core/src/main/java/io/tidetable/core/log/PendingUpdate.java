package io.tidetable.core.log;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.port.Caller;
import io.tidetable.core.state.Trio;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;

/** A logged update whose epoch has not committed. */
final class PendingUpdate {
    private record Waiter(Caller caller, long id) {}

    final LogEntry entry;

    // Copied from the entry, so that a commit's pass over all updates touches one object for each.
    final long stamp;
    final int weight;

    private List<Waiter> waiters = List.of();
    private boolean saved;
    private int copies;

    PendingUpdate(LogEntry entry) {
        this.entry = entry;
        stamp = entry.stamp();
        weight = entry.weight();
    }

    /** Answers once the update is on three disks. */
    void await(Caller caller, long id) {
        if (waiters.isEmpty()) waiters = new ArrayList<>(1);
        waiters.add(new Waiter(caller, id));
        if (saved) save();
    }

    /** One more member of the trio that it was first logged for has synced it. */
    void synced() {
        if (++copies == Trio.SIZE) save();
    }

    void save() {
        saved = true;
        for (Waiter waiter : waiters) waiter.caller.saved(waiter.id, stamp, entry.position(), entry.expires() - stamp);
        waiters = List.of();
    }

    /** R7: once logged, it is never refused. */
    void abandon() {
        for (Waiter waiter : waiters)
            waiter.caller.reply(new Reply.Unknown(waiter.id, "the partition moved before the update was saved"));
        waiters = List.of();
    }
}
