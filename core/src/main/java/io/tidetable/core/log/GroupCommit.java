package io.tidetable.core.log;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends new log entries to their trios, one message a peer for all partitions, and counts the syncs. */
public final class GroupCommit {
    /** What goes to one member of trios. */
    static final class Outlet {
        private final Peer peer;
        private final List<ToLog.Appended> entries = new ArrayList<>();
        private final Deque<List<PendingUpdate>> unsynced = new ArrayDeque<>();
        private List<PendingUpdate> updates = new ArrayList<>();
        private long newestStamp;

        private Outlet(Peer peer) {
            this.peer = peer;
        }
    }

    private final Context context;
    private final Map<Peer, Outlet> outlets = new HashMap<>();
    private final List<Outlet> gathering = new ArrayList<>();

    public GroupCommit(Context context) {
        this.context = context;
    }

    void add(OwnedLog log, PendingUpdate update) {
        if (log.outlets.length == 0)
            log.outlets = log.trio.peers().stream()
                    .map(peer -> outlets.computeIfAbsent(peer, Outlet::new))
                    .toArray(Outlet[]::new);
        var appended = new ToLog.Appended(log.trio.term(), update.entry);
        for (Outlet outlet : log.outlets) {
            if (outlet.entries.isEmpty()) gathering.add(outlet);
            outlet.entries.add(appended);
            outlet.updates.add(update);
            outlet.newestStamp = Math.max(outlet.newestStamp, update.stamp);
        }
    }

    void flush() {
        for (Outlet outlet : gathering) {
            byte[] record = JournalRecord.CODEC.encode(new JournalRecord.Entries(outlet.entries));
            outlet.unsynced.add(outlet.updates);
            outlet.updates = new ArrayList<>(outlet.entries.size());
            outlet.entries.clear();
            context.send(outlet.peer, Lane.PROMPT, new ToLog.Append(outlet.newestStamp, record));
        }
        gathering.clear();
    }

    public void synced(Peer from, ToLog.Synced answer) {
        Outlet outlet = outlets.get(from);
        if (outlet == null || !context.state().isMember(from)) return;
        Set<Integer> fenced = new HashSet<>(answer.fenced());
        for (PendingUpdate update : outlet.unsynced.removeFirst()) {
            if (fenced.isEmpty() || !fenced.contains(update.entry.partition())) update.synced();
        }
    }

    public void reconcile() {
        outlets.keySet().removeIf(peer -> !context.state().isMember(peer));
    }
}
