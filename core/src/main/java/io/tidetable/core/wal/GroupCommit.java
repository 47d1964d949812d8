package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends new log entries to their replica sets, and counts the syncs. An entry is encoded once, and each node gets one journal
 * record for each commit group, with the entries of all the replica sets that it is in.
 */
public final class GroupCommit {
    /** The updates of one append. */
    private record Sent(EpochUpdates updates, int[] numbers) {}

    /** Where the entries for one node gather. This node has one for itself too. */
    static final class Outlet {
        private final Peer peer;
        private final EncodedEntries entries = new EncodedEntries();
        /** A node answers its appends in order. */
        private final Deque<Sent> unsynced = new ArrayDeque<>();

        private int[] numbers = new int[16];
        private int count;

        private Outlet(Peer peer) {
            this.peer = peer;
        }
    }

    private final Context context;
    private final Map<Peer, Outlet> outlets = new HashMap<>();
    /** The partitions of a replica set share one array, which therefore stays in the cache. */
    private final Map<Set<Peer>, Outlet[]> replicaSets = new HashMap<>();

    private final List<Outlet> gathering = new ArrayList<>();

    /** The updates that are gathering are among these. */
    private @Nullable EpochUpdates stamped;

    public GroupCommit(Context context) {
        this.context = context;
    }

    void add(OwnedLog log, EpochUpdates updates, int number, FlatEntry entry) {
        if (!updates.equals(stamped)) {
            flush(0);
            stamped = updates;
        }
        if (log.outlets == null) log.outlets = outletsOf(log.replicaSet);
        for (Outlet outlet : log.outlets) {
            if (outlet.count == 0) gathering.add(outlet);
            if (outlet.count == outlet.numbers.length) outlet.numbers = Arrays.copyOf(outlet.numbers, 2 * outlet.count);
            outlet.numbers[outlet.count++] = number;
            outlet.entries.add(log.term, entry);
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
        EpochUpdates updates = stamped;
        if (updates == null) return;
        stamped = null;
        for (Outlet outlet : gathering) {
            context.send(
                    outlet.peer,
                    TrafficClass.PROMPT,
                    new ToLog.Append(updates.stamp, commitGroupNanos, outlet.entries.toRecord()));
            outlet.entries.clear();
            outlet.unsynced.add(new Sent(updates, Arrays.copyOf(outlet.numbers, outlet.count)));
            outlet.count = 0;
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
        Sent sent = outlet.unsynced.removeFirst();
        for (int number : sent.numbers)
            if (fenced.isEmpty() || !fenced.contains(sent.updates.partition(number))) sent.updates.copied(number);
    }

    public void reconcile() {
        if (outlets.keySet().removeIf(peer -> !context.state().isMember(peer))) replicaSets.clear();
    }
}
