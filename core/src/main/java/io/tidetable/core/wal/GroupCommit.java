package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.wal.format.EncodedEntries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends new log entries to their replica sets, and counts the syncs. An entry is encoded once, and each node gets one journal
 * record for each commit group, with the entries of all the replica sets that it is in.
 */
public final class GroupCommit {
    /** After an append of so many updates, the next commit group is unlikely to have none for the same node. */
    private static final int STEADY_UPDATES = 4;

    /**
     * The updates of one append.
     *
     * @param awaitedIn the number of its commit group if the other appends' answers wait for this one's, or else 0
     */
    private record Sent(EpochUpdates updates, int[] numbers, long awaitedIn, long nanos) {}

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

    /**
     * The answered appends whose copies have not been counted. A node that is short of time counts them when the last answer of their
     * commit group has come, so that each caller gets one packet. It does not wait beyond the next commit group, or for a peer that is behind.
     */
    private final List<Sent> uncounted = new ArrayList<>();

    private final AppendTimes times;
    private long commitGroups;
    private int awaited;

    public GroupCommit(Context context) {
        this.context = context;
        times = new AppendTimes(context.tuning().updateLinger().toNanos());
    }

    /** As {@link AppendTimes#stretchedNanos}, but a node with ample time has no need to spare packets. */
    long stretchedNanos() {
        return context.host().lingerDivisor() > 2 ? 0 : times.stretchedNanos();
    }

    /** Commit groups keep to the wall clock, so that where clocks agree a follower syncs its owners' commit groups together. */
    public static long untilNext(long wallNanos, long commitGroupNanos) {
        return commitGroupNanos - Math.floorMod(wallNanos, commitGroupNanos);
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
        countCopies();
        awaited = 0;
        EpochUpdates updates = stamped;
        if (updates == null) return;
        stamped = null;
        commitGroups++;
        long now = context.now();
        for (Outlet outlet : gathering) {
            boolean steady = commitGroupNanos > 0 && outlet.count >= STEADY_UPDATES;
            boolean isAwaited =
                    steady && outlet.unsynced.isEmpty() && context.host().lingerDivisor() == 1;
            if (isAwaited) awaited++;
            context.send(
                    outlet.peer,
                    TrafficClass.PROMPT,
                    new ToLog.Append(
                            updates.stamp,
                            steady ? commitGroupNanos : 0,
                            outlet.entries.toRecord(context.state().format())));
            outlet.entries.clear();
            outlet.unsynced.add(
                    new Sent(updates, Arrays.copyOf(outlet.numbers, outlet.count), isAwaited ? commitGroups : 0, now));
            outlet.count = 0;
        }
        gathering.clear();
    }

    /** Whether an append has yet to be answered. A fenced node may not answer for minutes. */
    boolean busy() {
        for (Outlet outlet : outlets.values())
            if (!outlet.unsynced.isEmpty() && !context.state().nodes().spares(outlet.peer.name())) return true;
        return false;
    }

    public void synced(Peer from, ToLog.Synced answer) {
        Outlet outlet = outlets.get(from);
        if (outlet == null || !context.state().isMember(from)) return;
        Sent sent = outlet.unsynced.removeFirst();
        context.waits().answered(from, sent.nanos, context.now());
        times.answered(context.now() - sent.nanos);
        uncounted.add(answer.fenced().isEmpty() ? sent : without(sent, Set.copyOf(answer.fenced())));
        if (awaited > 0 && sent.awaitedIn == commitGroups) awaited--;
        if (awaited == 0 || sent.awaitedIn != commitGroups) countCopies();
    }

    private static Sent without(Sent sent, Set<Integer> fenced) {
        int[] accepted = Arrays.stream(sent.numbers)
                .filter(number -> !fenced.contains(sent.updates.partition(number)))
                .toArray();
        return new Sent(sent.updates, accepted, sent.awaitedIn, sent.nanos);
    }

    private void countCopies() {
        for (Sent sent : uncounted) for (int number : sent.numbers) sent.updates.copied(number);
        uncounted.clear();
    }

    public void reconcile() {
        if (outlets.keySet().removeIf(peer -> !context.state().isMember(peer))) replicaSets.clear();
    }
}
