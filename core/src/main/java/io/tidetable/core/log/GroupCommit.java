package io.tidetable.core.log;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.Trio;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sends new log entries to their trios, one message a peer for all partitions, and counts the syncs. */
public final class GroupCommit {
    private static final class Batch {
        final List<ToLog.Appended> entries = new ArrayList<>();
        final List<PendingUpdate> updates = new ArrayList<>();
    }

    private final Context context;
    private final Map<Peer, Batch> gathering = new LinkedHashMap<>();
    private final Map<Peer, Deque<List<PendingUpdate>>> unsynced = new LinkedHashMap<>();

    public GroupCommit(Context context) {
        this.context = context;
    }

    void add(Trio trio, PendingUpdate update) {
        var appended = new ToLog.Appended(trio.term(), update.entry);
        for (Peer peer : trio.peers()) {
            Batch batch = gathering.computeIfAbsent(peer, _ -> new Batch());
            batch.entries.add(appended);
            batch.updates.add(update);
        }
    }

    void flush() {
        gathering.forEach((peer, batch) -> {
            unsynced.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(batch.updates);
            context.send(peer, Lane.PROMPT, new ToLog.Append(batch.entries));
        });
        gathering.clear();
    }

    public void synced(Peer from, ToLog.Synced answer) {
        Deque<List<PendingUpdate>> batches = unsynced.get(from);
        if (batches == null || !context.state().isMember(from)) return;
        Set<Integer> fenced = answer.fenced().isEmpty() ? Set.of() : new HashSet<>(answer.fenced());
        for (PendingUpdate update : batches.removeFirst()) {
            if (!fenced.contains(update.entry.partition())) update.synced();
        }
    }

    public void reconcile() {
        unsynced.keySet().removeIf(peer -> !context.state().isMember(peer));
    }
}
