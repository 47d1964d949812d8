package io.tidetable.core.log;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.port.Caller;
import io.tidetable.wire.Reply;
import org.jspecify.annotations.Nullable;

/** A logged update whose epoch has not committed, and the callers that wait for it to be saved. */
final class PendingUpdate {
    private record Waiter(Caller caller, long id, @Nullable Waiter next) {}

    final LogEntry entry;
    /** Copied from the entry, so that a pass over all updates touches one object for each. */
    final int partition;

    /** The members of its trio that have synced its append. */
    int copies;

    private @Nullable Waiter waiters;
    private boolean saved;

    PendingUpdate(LogEntry entry) {
        this.entry = entry;
        partition = entry.partition();
    }

    /** Answers once the update is on three disks. */
    void await(Caller caller, long id) {
        waiters = new Waiter(caller, id, waiters);
        if (saved) save();
    }

    void save() {
        saved = true;
        for (; waiters != null; waiters = waiters.next)
            waiters.caller.saved(waiters.id, entry.stamp(), entry.position(), entry.expires() - entry.stamp());
    }

    /** R7: once logged, it is never refused. */
    void abandon() {
        for (; waiters != null; waiters = waiters.next)
            waiters.caller.reply(new Reply.Unknown(waiters.id, "the partition moved before the update was saved"));
    }
}
