package io.tidetable.core.log;

import io.tidetable.core.history.Replicas;
import io.tidetable.core.member.Context;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.port.Lane;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Layout;
import io.tidetable.core.state.Member;
import io.tidetable.core.state.Placement;
import io.tidetable.wire.RowUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the update logs of this node's partitions through their terms (R8, R12); see {@link OwnedLog}. */
public final class OwnedLogs {
    private final Context context;
    private final ClusterState state;
    private final Replicas replicas;
    private final @Nullable OwnedLog[] logs;
    private final Set<OwnedLog> inactive = new LinkedHashSet<>();
    private final Set<OwnedLog> nonEmpty = new LinkedHashSet<>();
    private final PendingIds ids = new PendingIds();
    private final PendingRows rows;
    private @Nullable Layout seen;
    private long toldTakeover;
    private long pendingBytes;

    public OwnedLogs(Context context, Replicas replicas) {
        this.context = context;
        this.state = context.state();
        this.replicas = replicas;
        logs = new OwnedLog[state.partitions()];
        rows = new PendingRows(state.partitions());
        toldTakeover = state.takeovers();
    }

    @SuppressWarnings("ReferenceEquality")
    public void reconcile() {
        if (seen != state.layout()) {
            seen = state.layout();
            for (int partition = 0; partition < logs.length; partition++) follow(partition, state.placement(partition));
        }
        nonEmpty.removeIf(this::dropCommitted);
        ids.forgetUpTo(state.committed());
        advance();
        if (toldTakeover != state.takeovers()) {
            toldTakeover = state.takeovers();
            activate(inactive.stream()
                    .filter(log -> log.phase == OwnedLog.Phase.ACTIVATING)
                    .toList());
        }
    }

    private void follow(int partition, Placement placement) {
        OwnedLog log = logs[partition];
        boolean owned = placement.assigned().ownedBy(context.self());
        if (log != null
                && log.phase == OwnedLog.Phase.ACTIVATING
                && placement.active().term() == log.trio.term()) {
            log.phase = OwnedLog.Phase.ACTIVE;
            log.source = log.trio;
            log.pending.forEach(PendingUpdate::save);
            inactive.remove(log);
        }
        if (log != null && log.trio.term() == placement.assigned().term()) return;
        if (log != null
                && owned
                && log.phase != OwnedLog.Phase.FENCING
                && log.source.term() == placement.active().term()) {
            log.renew(placement.assigned());
        } else {
            if (log != null) abandon(log);
            log = owned ? new OwnedLog(partition, placement) : null;
            logs[partition] = log;
            rows.setComplete(partition, log != null && log.phase != OwnedLog.Phase.FENCING);
        }
        if (log != null) inactive.add(log);
    }

    private void abandon(OwnedLog log) {
        for (PendingUpdate update : log.pending) {
            update.abandon();
            ids.remove(update);
            pendingBytes -= update.weight;
        }
        inactive.remove(log);
        nonEmpty.remove(log);
    }

    /** An update that its epoch's lineage holds is on three disks, whatever became of its append. */
    private boolean dropCommitted(OwnedLog log) {
        while (!log.pending.isEmpty() && log.pending.getFirst().stamp <= state.committed()) {
            PendingUpdate update = log.pending.removeFirst();
            update.save();
            pendingBytes -= update.weight;
        }
        return log.pending.isEmpty();
    }

    private void advance() {
        Map<Peer, List<ToLog.Takeover>> fences = new LinkedHashMap<>();
        Map<Peer, List<Tail>> starts = new LinkedHashMap<>();
        for (OwnedLog log : inactive) {
            if (log.phase == OwnedLog.Phase.FENCING)
                log.longestOfAll(state.retired()).ifPresent(tail -> adopt(log, tail));
            if (log.phase == OwnedLog.Phase.FENCING) {
                for (String name : log.awaited(state.retired())) {
                    Member member = state.member(name);
                    if (member != null && log.asked.add(member.peer()))
                        fences.computeIfAbsent(member.peer(), _ -> new ArrayList<>())
                                .add(log.takeover());
                }
            } else if (log.phase == OwnedLog.Phase.LOADING && replicas.serving(log.partition) != null) {
                Tail tail = log.start();
                log.trio
                        .peers()
                        .forEach(peer -> starts.computeIfAbsent(peer, _ -> new ArrayList<>())
                                .add(tail));
            }
        }
        fences.forEach((peer, takeovers) -> context.send(peer, Lane.PROMPT, new ToLog.Fence(takeovers)));
        starts.forEach((peer, tails) -> context.send(peer, Lane.PROMPT, new ToLog.Start(tails)));
    }

    private void adopt(OwnedLog log, Tail tail) {
        log.phase = OwnedLog.Phase.LOADING;
        log.nextPosition = tail.end();
        for (LogEntry entry : tail.entries()) {
            if (entry.stamp() > state.committed()) add(log, new PendingUpdate(entry));
        }
        rows.setComplete(log.partition, true);
    }

    public void fenced(Peer from, ToLog.Fenced answer) {
        answer.held().forEach(held -> fenced(from, held.takeover(), held.tail()));
        answer.lacking().forEach(takeover -> fenced(from, takeover, null));
        advance();
    }

    private void fenced(Peer from, ToLog.Takeover takeover, @Nullable Tail tail) {
        OwnedLog log = logs[takeover.partition()];
        if (log != null && log.phase == OwnedLog.Phase.FENCING && log.takeover().equals(takeover))
            log.fenced(from, tail).ifPresent(whole -> adopt(log, whole));
    }

    public void started(Peer from, ToLog.Started answer) {
        List<OwnedLog> copied = new ArrayList<>();
        for (ToLog.Ready ready : answer.segments()) {
            OwnedLog log = logs[ready.partition()];
            if (log != null && log.trio.term() == ready.term() && log.started(from, ready.whole())) copied.add(log);
        }
        activate(copied);
    }

    private void activate(List<OwnedLog> copied) {
        if (!copied.isEmpty())
            context.tellController(new ToController.Activated(
                    copied.stream().map(OwnedLog::activation).toList()));
    }

    @Nullable
    OwnedLog log(int partition) {
        return logs[partition];
    }

    void add(OwnedLog log, PendingUpdate update) {
        if (log.pending.isEmpty()) nonEmpty.add(log);
        log.pending.add(update);
        ids.add(update);
        rows.add(update.entry.account(), RowUpdate.rowHash(update.entry.body()), update.stamp);
        pendingBytes += update.weight;
    }

    @Nullable
    PendingUpdate pending(int partition, RequestId id) {
        return ids.find(partition, id.high(), id.low());
    }

    /** True only if that epoch holds all the account's updates of the row. It is seldom false otherwise. Any thread. */
    public boolean surelyHolds(long epoch, int partition, String account, long rowHash) {
        return rows.noneAfter(epoch, partition, account, rowHash);
    }

    /** Whether this node owns the partition, and has yet to learn which updates the owner before it acknowledged. */
    public boolean lacksTail(int partition) {
        OwnedLog log = logs[partition];
        return log != null && log.phase == OwnedLog.Phase.FENCING;
    }

    /** The stamp of the account's last uncommitted update of the row, or 0. */
    public long lastStamp(int partition, String account, long rowHash) {
        OwnedLog log = logs[partition];
        if (log == null) return 0;
        for (PendingUpdate update : log.pending.reversed()) {
            if (update.entry.account().equals(account) && RowUpdate.rowHash(update.entry.body()) == rowHash)
                return update.stamp;
        }
        return 0;
    }

    public long pendingBytes() {
        return pendingBytes;
    }

    /** R6: a partition's uncommitted updates with a stamp up to that epoch, in order. */
    public List<LogEntry> upTo(int partition, long epoch) {
        OwnedLog log = Objects.requireNonNull(logs[partition]);
        if (log.pending.isEmpty()) return List.of();
        List<LogEntry> entries = new ArrayList<>(log.pending.size());
        for (PendingUpdate update : log.pending) {
            if (update.stamp <= epoch) entries.add(update.entry);
        }
        return entries;
    }

    public List<String> problems() {
        return inactive.stream()
                .filter(log -> log.phase == OwnedLog.Phase.FENCING
                        && log.awaited(state.retired()).isEmpty())
                .limit(8)
                .map(log -> "partition %d cannot be served: its update log is gone from all of %s"
                        .formatted(log.partition, log.source.names()))
                .toList();
    }
}
