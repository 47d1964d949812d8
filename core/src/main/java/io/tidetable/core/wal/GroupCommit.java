package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends new log entries to their replica sets, and counts the syncs. An entry is encoded once, and each node gets one journal
 * record for each commit group, with the entries of all the replica sets that it is in.
 */
public final class GroupCommit {
    /** Where the entries for one node gather. This node has one for itself too. */
    static final class Outlet {
        private final Peer peer;
        private final EncodedEntries entries = new EncodedEntries();
        /** A node answers its appends in order. */
        private final Deque<List<PendingUpdate>> unsynced = new ArrayDeque<>();

        private List<PendingUpdate> updates = new ArrayList<>();
        private long newestStamp;

        private Outlet(Peer peer) {
            this.peer = peer;
        }
    }

    private final Context context;
    private final Map<Peer, Outlet> outlets = new HashMap<>();
    /** The partitions of a replica set share one array, which therefore stays in the cache. */
    private final Map<Set<Peer>, Outlet[]> replicaSets = new HashMap<>();

    private final List<Outlet> gathering = new ArrayList<>();
    private final EncodedEntries entry = new EncodedEntries();

    public GroupCommit(Context context) {
        this.context = context;
    }

    void add(OwnedLog log, PendingUpdate update) {
        if (log.outlets == null) log.outlets = outletsOf(log.replicaSet);
        entry.clear().add(new ToLog.Appended(log.term, update.entry));
        for (Outlet outlet : log.outlets) {
            if (outlet.updates.isEmpty()) gathering.add(outlet);
            outlet.entries.addAll(entry);
            outlet.updates.add(update);
            outlet.newestStamp = Math.max(outlet.newestStamp, update.entry.stamp());
        }
    }

    private Outlet[] outletsOf(ReplicaSet replicaSet) {
        return replicaSets.computeIfAbsent(
                Set.copyOf(replicaSet.peers()),
                _ -> replicaSet.peers().stream()
                        .map(peer -> outlets.computeIfAbsent(peer, Outlet::new))
                        .toArray(Outlet[]::new));
    }

    /** @param commitGroupNanos as in {@link ToLog.Append} */
    void flush(long commitGroupNanos) {
        for (Outlet outlet : gathering) {
            context.send(
                    outlet.peer,
                    TrafficClass.PROMPT,
                    new ToLog.Append(outlet.newestStamp, commitGroupNanos, outlet.entries.toRecord()));
            outlet.entries.clear();
            outlet.unsynced.add(outlet.updates);
            outlet.updates = new ArrayList<>(2 * outlet.updates.size());
        }
        gathering.clear();
    }

    /** Whether an append has yet to be answered. */
    boolean busy() {
        for (Outlet outlet : outlets.values()) if (!outlet.unsynced.isEmpty()) return true;
        return false;
    }

    public void synced(Peer from, ToLog.Synced answer) {
        Outlet outlet = outlets.get(from);
        if (outlet == null || !context.state().isMember(from)) return;
        Set<Integer> fenced = answer.fenced().isEmpty() ? Set.of() : new HashSet<>(answer.fenced());
        for (PendingUpdate update : outlet.unsynced.removeFirst())
            if (!fenced.contains(update.partition) && ++update.copies == ReplicaSet.SIZE) update.save();
    }

    public void reconcile() {
        if (outlets.keySet().removeIf(peer -> !context.state().isMember(peer))) replicaSets.clear();
    }
}
