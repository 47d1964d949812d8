package io.tidetable.core.wal;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import org.jspecify.annotations.Nullable;

/** A logged update whose epoch has not committed, and the callers that wait for it to be saved. */
final class PendingUpdate {
    private record Waiter(
            Caller caller,
            long id,
            long keysKnownSinceMillis,
            @Nullable Waiter next) {}

    final LogEntry entry;
    /** Copied from the entry, so that a pass over all updates touches one object for each. */
    final int partition;

    /** The members of its replica set that have synced its append, less one while its segment is not active. */
    int copies;

    /** The term in which it was appended, if that was not active yet; else 0. */
    private long earlyTerm;

    /** Whether a caller is told that it is saved without waiting for its verdict. */
    boolean promised;

    private @Nullable Waiter waiters;
    private boolean saved;

    PendingUpdate(LogEntry entry) {
        this.entry = entry;
        partition = entry.partition();
    }

    /** R8: a segment that never becomes active is lost to the next owner, so three syncs are not enough. */
    void appendEarly(long term) {
        earlyTerm = term;
        copies--;
    }

    boolean awaitsActivation(long term) {
        return earlyTerm == term;
    }

    /** Answers once the update is on three disks. */
    void await(Caller caller, long id, long keysKnownSinceMillis) {
        promised = true;
        waiters = new Waiter(caller, id, keysKnownSinceMillis, waiters);
        if (saved) save();
    }

    void save() {
        saved = true;
        for (; waiters != null; waiters = waiters.next)
            waiters.caller.reply(new Reply.Saved(
                    waiters.id,
                    entry.stamp(),
                    entry.position(),
                    entry.expires() - entry.stamp(),
                    waiters.keysKnownSinceMillis));
    }

    /** R7: once logged, it is never refused. */
    void abandon() {
        for (; waiters != null; waiters = waiters.next)
            waiters.caller.reply(new Reply.Unknown(waiters.id, "the partition moved before the update was saved"));
    }
}
