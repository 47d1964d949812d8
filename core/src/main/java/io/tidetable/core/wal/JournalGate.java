package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.storage.Journal;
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

    private record Write(byte[] record, Runnable synced) {}

    private final Context context;
    private final Journal journal;
    private final long momentNanos;
    private final List<Write> waiting = new ArrayList<>();
    /** When the next append should come, for the owners that are in commit groups. */
    private final Map<Peer, Long> dueNanos = new HashMap<>();

    private long openings;

    JournalGate(Context context) {
        this.context = context;
        journal = context.ports().journal();
        momentNanos = context.tuning().updateLinger().toNanos() / COMMIT_GROUP_DIVISOR;
    }

    /** @param commitGroupNanos when the owner's next append should follow, or 0 if that is not known */
    void append(Peer owner, long commitGroupNanos, byte[] record, Runnable synced) {
        long now = context.now();
        if (commitGroupNanos > 0) dueNanos.put(owner, now + commitGroupNanos);
        else dueNanos.remove(owner);
        waiting.add(new Write(record, synced));
        if (!anyDue(now)) {
            open();
        } else if (waiting.size() == 1) {
            long opening = openings;
            context.host().after(momentNanos, () -> {
                if (openings == opening) open();
            });
        }
    }

    /** An owner that is overdue by more than the moment has had nothing to send, or is late. */
    private boolean anyDue(long now) {
        dueNanos.values().removeIf(due -> now - due > momentNanos);
        for (long due : dueNanos.values()) if (due - now <= momentNanos) return true;
        return false;
    }

    /** Replaces all that came before, what still waits included. */
    void snapshot(byte[] record) {
        open();
        journal.snapshot(record);
    }

    private void open() {
        openings++;
        waiting.forEach(write -> journal.append(write.record, write.synced));
        waiting.clear();
    }
}
