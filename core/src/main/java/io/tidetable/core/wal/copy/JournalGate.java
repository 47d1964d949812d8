package io.tidetable.core.wal.copy;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.Journal;
import io.tidetable.core.wal.GroupCommit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The way into the journal. Owners start their commit groups together, so their appends reach a follower within a moment of each
 * other. The first waits for those that are due, but only for that moment, and one sync takes them all.
 */
final class JournalGate {
    /** The moment, as a part of a commit group. */
    private static final int COMMIT_GROUP_DIVISOR = 4;

    private final Context context;
    private final Journal journal;
    private final List<Journal.Write> waiting = new ArrayList<>();

    /** By incarnation, the wall time at which each owner that has promised another append begins its next commit group. */
    private final Map<Long, Long> dueNanos = new HashMap<>();

    private long openings;

    JournalGate(Context context) {
        this.context = context;
        journal = context.ports().journal();
    }

    /** @param commitGroupNanos as in {@link io.tidetable.core.message.ToLog.Append} */
    void append(Peer owner, long commitGroupNanos, byte[] record, Runnable synced) {
        long now = context.host().wallNanos();
        // The owner's clock may be a little ahead.
        long sent = now + commitGroupNanos / (2 * COMMIT_GROUP_DIVISOR);
        if (commitGroupNanos > 0)
            dueNanos.put(owner.incarnation(), sent + GroupCommit.untilNext(sent, commitGroupNanos));
        else dueNanos.remove(owner.incarnation());
        waiting.add(new Journal.Write(record, synced));
        long momentNanos =
                context.tuning().updateLinger().toNanos() / context.host().lingerDivisor() / COMMIT_GROUP_DIVISOR;
        long waitNanos = waitNanos(now, momentNanos);
        if (waitNanos == 0) {
            open();
        } else if (waiting.size() == 1) {
            long opening = openings;
            context.host().urgentlyAfter(waitNanos, () -> {
                if (openings == opening) open();
            });
        }
    }

    /** For how much longer an owner that is due is waited for. After that it has had nothing to send, or is late. */
    private long waitNanos(long now, long momentNanos) {
        dueNanos.values().removeIf(due -> now - due >= momentNanos);
        long longest = 0;
        for (long due : dueNanos.values()) if (due <= now) longest = Math.max(longest, due + momentNanos - now);
        return longest;
    }

    /** Replaces all that came before, what still waits included. */
    void snapshot(byte[] record) {
        open();
        journal.snapshot(record);
    }

    private void open() {
        openings++;
        if (waiting.isEmpty()) return;
        waiting.set(0, timed(waiting.getFirst()));
        journal.append(waiting);
        waiting.clear();
    }

    private Journal.Write timed(Journal.Write write) {
        long askedNanos = context.now();
        return new Journal.Write(write.record(), () -> {
            context.syncTimes().synced(askedNanos, context.now());
            write.synced().run();
        });
    }
}
