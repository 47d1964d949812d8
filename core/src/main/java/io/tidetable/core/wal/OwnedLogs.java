package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Spread;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.wal.format.EncodedTails;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdateReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the update logs of this node's partitions through their terms (R8, R12); see {@link OwnedLog}. */
public final class OwnedLogs {
    private final Context context;
    private final ClusterState state;
    private final Replicas replicas;
    private final @Nullable OwnedLog[] logs;
    private final Set<OwnedLog> inactive = new LinkedHashSet<>();
    private final Acknowledgements acknowledgements;
    private final PendingUpdates pending;
    private final PendingRows rows;
    private final SumRisks sums;
    private @Nullable Layout seen;
    private long toldTakeover;

    public OwnedLogs(Context context, Spread spread, Replicas replicas) {
        this.context = context;
        this.state = context.state();
        this.replicas = replicas;
        logs = new OwnedLog[state.partitions()];
        acknowledgements = new Acknowledgements(context, spread);
        pending = new PendingUpdates(
                state.partitions(), context.ports().controlLog().copies(), acknowledgements);
        rows = new PendingRows(state.partitions());
        sums = new SumRisks(state, context.ports().engine());
        toldTakeover = state.takeovers();
    }

    @SuppressWarnings("ReferenceEquality")
    public void reconcile() {
        if (seen != state.layout()) {
            seen = state.layout();
            BitSet activated = new BitSet();
            BitSet lost = new BitSet();
            for (int partition = 0; partition < logs.length; partition++) {
                Placement placement = state.placement(partition);
                acknowledgements.follow(partition, placement.assigned());
                if (activates(logs[partition], placement)) activated.set(partition);
                if (loses(partition, placement)) lost.set(partition);
            }
            pending.activated(
                    activated, partition -> state.placement(partition).active().term());
            pending.abandon(lost);
        }
        pending.commit(state.wholeEpoch());
        sums.committed(state.wholeEpoch());
        advance();
        if (toldTakeover != state.takeovers()) {
            toldTakeover = state.takeovers();
            activate(inactive.stream()
                    .filter(log -> log.phase == OwnedLog.Phase.ACTIVATING)
                    .toList());
        }
    }

    /** Makes the log active if the control log has switched to its segment. */
    private boolean activates(@Nullable OwnedLog log, Placement placement) {
        if (log == null
                || log.phase != OwnedLog.Phase.ACTIVATING
                || placement.active().term() != log.term) return false;
        log.phase = OwnedLog.Phase.ACTIVE;
        log.source = log.replicaSet;
        log.asked.clear();
        inactive.remove(log);
        return true;
    }

    /** Follows a new term, and says whether the updates that this node holds for the partition are void in it. */
    private boolean loses(int partition, Placement placement) {
        OwnedLog log = logs[partition];
        if (log != null && log.term == placement.assigned().term()) return false;
        boolean owned = placement.assigned().ownedBy(context.self());
        if (log != null
                && owned
                && log.phase != OwnedLog.Phase.FENCING
                && log.source.term() == placement.active().term()) {
            log.renew(placement.assigned());
            inactive.add(log);
            return false;
        }
        inactive.remove(log);
        OwnedLog next = owned ? new OwnedLog(partition, placement, state.nextEpoch()) : null;
        logs[partition] = next;
        rows.setComplete(partition, next != null && next.phase != OwnedLog.Phase.FENCING);
        if (next != null) inactive.add(next);
        return log != null;
    }

    public void advance() {
        Map<Peer, List<ToLog.Takeover>> fences = new LinkedHashMap<>();
        Map<Peer, List<Tail>> starts = new LinkedHashMap<>();
        List<OwnedLog> loaded = new ArrayList<>();
        for (OwnedLog log : inactive) {
            if (log.phase == OwnedLog.Phase.FENCING)
                log.longestOfAll(state.retired()).ifPresent(tail -> adopt(log, tail));
            if (log.phase == OwnedLog.Phase.FENCING) {
                for (String name : log.awaited(state.retired())) {
                    Member member = state.member(name);
                    if (member != null) ask(log, member.peer(), fences);
                }
            } else if (log.phase == OwnedLog.Phase.LOADING && replicas.serving(log.partition) != null) {
                loaded.add(log);
            }
        }
        if (!loaded.isEmpty()) {
            Cut all = pending.upTo(Long.MAX_VALUE);
            for (OwnedLog log : loaded) {
                Tail tail = log.start(all.entries(log.partition));
                for (Peer peer : log.replicaSet.peers())
                    starts.computeIfAbsent(peer, _ -> new ArrayList<>()).add(tail);
            }
        }
        fences.forEach((peer, takeovers) -> context.send(peer, TrafficClass.PROMPT, new ToLog.Fence(takeovers)));
        starts.forEach((peer, tails) -> context.send(
                peer,
                TrafficClass.PROMPT,
                new ToLog.Start(EncodedTails.write(context.state().format(), tails))));
    }

    private static void ask(OwnedLog log, Peer member, Map<Peer, List<ToLog.Takeover>> fences) {
        if (log.asked.add(member))
            fences.computeIfAbsent(member, _ -> new ArrayList<>()).add(log.takeover());
    }

    private void adopt(OwnedLog log, Tail tail) {
        log.phase = OwnedLog.Phase.LOADING;
        log.nextPosition = tail.end();
        for (LogEntry entry : tail.entries()) if (entry.stamp() > state.wholeEpoch()) adopt(entry);
        rows.setComplete(log.partition, true);
    }

    private void adopt(LogEntry logged) {
        EpochUpdates stamped = pending.stamped(logged.stamp());
        byte[] account = logged.account().getBytes(StandardCharsets.UTF_8);
        FlatEntry entry = stamped.create(account, logged.body(), 0, logged.body().length);
        entry.setPlace(logged.partition(), logged.position(), logged.stamp());
        entry.setId(logged.requestHigh(), logged.requestLow(), logged.expires(), logged.idKind());
        long rowKey = PendingRows.key(logged.account(), RowUpdate.rowHash(logged.body()));
        var _ = stamped.add(rowKey);
        sums.logged(new RowUpdateReader().open(logged.body()), logged.stamp());
        rows.add(rowKey, logged.stamp());
    }

    public void fenced(Peer from, ToLog.Fenced answer) {
        List<Tail> tails = EncodedTails.read(answer.tails());
        for (int i = 0; i < tails.size(); i++) fenced(from, answer.held().get(i), tails.get(i));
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
            if (log != null && log.replicaSet.term() == ready.term() && log.started(from, ready.whole()))
                copied.add(log);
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

    PendingRows rows() {
        return rows;
    }

    /** Call after each lease. */
    public void renewed() {
        acknowledgements.release();
    }

    Acknowledgements acknowledgements() {
        return acknowledgements;
    }

    SumRisks sums() {
        return sums;
    }

    PendingUpdates pending() {
        return pending;
    }

    /** True only if that epoch holds all the account's updates of the row. It is seldom false otherwise. Any thread. */
    public boolean surelyHolds(long epoch, int partition, String account, long rowHash) {
        return rows.noneAfter(epoch, partition, PendingRows.key(account, rowHash));
    }

    public boolean owns(int partition) {
        return logs[partition] != null;
    }

    /** Whether this node owns the partition, and has yet to learn which updates the owner before it acknowledged. */
    public boolean lacksTail(int partition) {
        OwnedLog log = logs[partition];
        return log != null && log.phase == OwnedLog.Phase.FENCING;
    }

    /** R6, P6: whether every log takes updates. Until then an epoch would lack some that have reached this node or the owner before it. */
    public boolean allOpen() {
        for (OwnedLog log : inactive) if (!log.takesUpdates()) return false;
        return true;
    }

    /** The stamp of the account's last update of the row, or 0 if even the epoch before the newest holds that update. */
    public long lastStamp(String account, long rowHash) {
        return pending.lastStamp(PendingRows.key(account, rowHash));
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

    /** Whether an update of the table waits for its epoch here. */
    public boolean anyPendingIn(int table) {
        return pending().hasTable(table);
    }
}
