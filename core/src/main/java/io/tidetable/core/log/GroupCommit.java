package io.tidetable.core.log;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.Trio;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends new log entries to their trios, and counts the syncs. All partitions with the same trio share one journal record. */
public final class GroupCommit {
    /** Where the entries for one set of three nodes gather. */
    static final class Outlet {
        private final List<Peer> peers;
        private Round gathering = new Round(0);

        private Outlet(List<Peer> peers) {
            this.peers = peers;
        }
    }

    /** The entries of one record. */
    private static final class Round {
        final List<ToLog.Appended> entries;
        final List<PendingUpdate> updates;
        /** Partitions whose entries a member has refused. */
        final BitSet fenced = new BitSet(0);

        long newestStamp;
        int copies;

        Round(int likelySize) {
            entries = new ArrayList<>(likelySize);
            updates = new ArrayList<>(likelySize);
        }
    }

    private final Context context;
    private final Map<Set<Peer>, Outlet> outlets = new HashMap<>();
    private final List<Outlet> gathering = new ArrayList<>();
    /** A member answers its appends in order. */
    private final Map<Peer, Deque<Round>> unsynced = new HashMap<>();

    public GroupCommit(Context context) {
        this.context = context;
    }

    void add(OwnedLog log, PendingUpdate update) {
        if (log.outlet == null)
            log.outlet = outlets.computeIfAbsent(Set.copyOf(log.trio.peers()), _ -> new Outlet(log.trio.peers()));
        Round round = log.outlet.gathering;
        if (round.entries.isEmpty()) gathering.add(log.outlet);
        round.entries.add(new ToLog.Appended(log.term, update.entry));
        round.updates.add(update);
        round.newestStamp = Math.max(round.newestStamp, update.entry.stamp());
    }

    void flush() {
        for (Outlet outlet : gathering) {
            Round round = outlet.gathering;
            outlet.gathering = new Round(2 * round.entries.size());
            var append = new ToLog.Append(
                    round.newestStamp, JournalRecord.CODEC.encode(new JournalRecord.Entries(round.entries)));
            for (Peer peer : outlet.peers) {
                unsynced.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(round);
                context.send(peer, Lane.PROMPT, append);
            }
        }
        gathering.clear();
    }

    public void synced(Peer from, ToLog.Synced answer) {
        Deque<Round> rounds = unsynced.get(from);
        if (rounds == null || !context.state().isMember(from)) return;
        Round round = rounds.removeFirst();
        answer.fenced().forEach(round.fenced::set);
        if (++round.copies < Trio.SIZE) return;
        for (PendingUpdate update : round.updates) if (!round.fenced.get(update.partition)) update.save();
    }

    public void reconcile() {
        unsynced.keySet().removeIf(peer -> !context.state().isMember(peer));
        outlets.keySet().removeIf(peers -> !peers.stream().allMatch(context.state()::isMember));
    }
}
