package io.tidetable.core.wal.copy;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.DiskWatch;
import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.Journal;
import io.tidetable.core.wal.PendingRows;
import io.tidetable.core.wal.format.EncodedEntries;
import io.tidetable.core.wal.format.EncodedTails;
import io.tidetable.core.wal.format.JournalRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's copies of update logs, as a member of replica sets, its own included. A copy answers only for the entries that no
 * committed epoch is known to hold, since lineage keeps the rest.
 *
 * <p>Appends go to the journal as they came, and nearly all are committed before anyone asks for them. So they are sorted
 * into their segments only on demand. A segment's end may then trail its log's, but only by committed entries.
 */
public final class LogCopies {
    /** Its methods are written out, since the quick compiler does not inline a record's own. */
    private record SegmentId(int partition, long term) {
        @Override
        public boolean equals(Object other) {
            return other instanceof SegmentId id && partition == id.partition && term == id.term;
        }

        @Override
        public int hashCode() {
            return partition;
        }
    }

    private static final ToLog.Synced NONE_FENCED = new ToLog.Synced(List.of());

    private final Context context;
    private final ClusterState state;
    private final Journal journal;
    private final JournalGate gate;
    private final IntPredicate holdsWhole;
    private final DiskWatch disk;
    private final Map<SegmentId, SegmentCopy> segments = new LinkedHashMap<>();
    private final List<ToLog.Append> unsorted = new ArrayList<>();
    private final LineageUpdates inLineage = new LineageUpdates();
    private long trimmedFor = -1;
    private @Nullable Layout droppedFor;

    /** @param holdsWhole whether this disk has a partition's whole history */
    public LogCopies(Context context, IntPredicate holdsWhole) {
        this.context = context;
        this.holdsWhole = holdsWhole;
        state = context.state();
        journal = context.ports().journal();
        gate = new JournalGate(context);
        disk = new DiskWatch(context);
        // R12: these segments get no more appends, which are addressed to the incarnation that began them.
        journal.recover().forEach(record -> take(JournalRecord.CODEC.decode(record)));
    }

    private void take(JournalRecord record) {
        switch (record) {
            case JournalRecord.Segments(List<Tail> tails) -> tails.forEach(this::begin);
            case JournalRecord.Summary(List<byte[]> records) ->
                records.forEach(part -> take(JournalRecord.CODEC.decode(part)));
            case JournalRecord.Entries(List<ToLog.Appended> entries) -> {
                for (ToLog.Appended appended : entries)
                    append(
                            appended.term(),
                            FlatEntries.of(List.of(appended.entry())).open(0, new FlatEntry()));
            }
        }
    }

    private void begin(Tail tail) {
        segments.put(new SegmentId(tail.partition(), tail.term()), new SegmentCopy(tail));
    }

    private void append(long term, FlatEntry entry) {
        Objects.requireNonNull(segments.get(new SegmentId(entry.partition(), term)))
                .append(entry);
    }

    public static List<ToLog.Appended> entriesOf(ToLog.Append append) {
        return ((JournalRecord.Entries) JournalRecord.CODEC.decode(append.record())).entries();
    }

    private void sort() {
        unsorted.forEach(append -> EncodedEntries.forEach(append.record(), this::append));
        unsorted.clear();
    }

    /** @param routingVersion the sender's, which every new term raises */
    public void receive(Peer from, long routingVersion, ToLog.ToCopy message) {
        if (message instanceof ToLog.Append append
                && routingVersion == state.routingVersion()
                && !purged(append.newestStamp())) {
            unsorted.add(append);
            write(append.record(), from, append.commitGroupNanos(), NONE_FENCED);
            return;
        }
        sort();
        switch (message) {
            case ToLog.Append append -> appendUnfenced(from, append.record());
            case ToLog.Start start -> start(from, start.record());
            case ToLog.Fence fence -> fence(from, fence.takeovers());
        }
    }

    /**
     * The fence is the control log's term. A message is held back until this node knows its sender's routing version, so
     * by the time that it answers a new owner it refuses the old one.
     */
    private boolean fenced(int partition, long term) {
        return term < state.placement(partition).assigned().term();
    }

    /** An entry that comes this late is committed, and writing it would bring back the bytes that a purge has removed. */
    private boolean purged(long stamp) {
        return stamp <= Math.min(state.purges().rebased(), state.wholeEpoch());
    }

    private void appendUnfenced(Peer from, byte[] entries) {
        var accepted = new EncodedEntries();
        List<Integer> refused = new ArrayList<>(0);
        EncodedEntries.forEach(entries, (term, entry) -> {
            if (fenced(entry.partition(), term)) {
                refused.add(entry.partition());
            } else if (!purged(entry.stamp())) {
                accepted.add(term, entry);
                append(term, entry);
            }
        });
        write(accepted.toRecord(state.format()), from, 0, new ToLog.Synced(refused));
    }

    private void start(Peer from, byte[] record) {
        List<Tail> tails = EncodedTails.read(record);
        List<Tail> accepted = tails.stream()
                .filter(tail -> !fenced(tail.partition(), tail.term()))
                .toList();
        List<ToLog.Ready> ready = accepted.stream()
                .map(tail -> new ToLog.Ready(tail.partition(), tail.term(), holdsWhole.test(tail.partition())))
                .toList();
        accepted.forEach(this::begin);
        write(
                accepted.size() == tails.size() ? record : EncodedTails.write(state.format(), accepted),
                from,
                0,
                new ToLog.Started(ready));
    }

    private void write(byte[] record, Peer owner, long commitGroupNanos, ToLog.ToOwner answer) {
        long sinceNanos = context.now();
        context.waits().writes(record.length);
        gate.append(owner, commitGroupNanos, record, disk.watching(() -> {
            context.send(owner, TrafficClass.PROMPT, answer);
            context.waits().answered(context.self(), sinceNanos, context.now());
        }));
    }

    /** An epoch that holds all the account's acknowledged updates of the row that have not committed, if this node has the partition's active segment. */
    public OptionalLong epochHolding(int partition, String account, long rowHash) {
        Placement placement = state.placement(partition);
        SegmentCopy segment =
                segments.get(new SegmentId(partition, placement.active().term()));
        if (segment == null
                || !placement.activated()
                || !placement.active().peers().contains(context.self())) return OptionalLong.empty();
        sort();
        segment.dropUpTo(state.wholeEpoch());
        long rowKey = PendingRows.key(account, rowHash);
        long lastStamp = Math.max(segment.lastStamp(rowKey), inLineage.lastStamp(partition, rowKey));
        return OptionalLong.of(lastStamp);
    }

    /** Call with all lineage that reaches this node. */
    public void lineageArrived(List<ChunkBatch> lineage) {
        inLineage.arrived(lineage);
    }

    /** R12: the answer covers every append accepted, synced yet or not. */
    private void fence(Peer from, List<ToLog.Takeover> takeovers) {
        List<ToLog.Takeover> held = new ArrayList<>();
        List<Tail> tails = new ArrayList<>();
        List<ToLog.Takeover> lacking = new ArrayList<>();
        for (ToLog.Takeover takeover : takeovers) {
            SegmentId id = new SegmentId(takeover.partition(), takeover.activeTerm());
            SegmentCopy segment = segments.get(id);
            (segment == null ? lacking : held).add(takeover);
            if (segment != null) tails.add(segment.uncommitted(state.wholeEpoch()));
        }
        context.send(
                from, TrafficClass.PROMPT, new ToLog.Fenced(held, EncodedTails.write(state.format(), tails), lacking));
    }

    @SuppressWarnings("ReferenceEquality")
    public void reconcile() {
        if (droppedFor != state.layout()) {
            droppedFor = state.layout();
            sort();
            segments.keySet()
                    .removeIf(id ->
                            id.term < state.placement(id.partition).active().term());
        }
        inLineage.follow(state);
        long committed = state.wholeEpoch();
        if (trimmedFor == committed) return;
        trimmedFor = committed;
        unsorted.removeIf(append -> append.newestStamp() <= committed);
        // Just after a commit the tails are at their shortest.
        if (journal.wantsSnapshot() && !state.nodes().spares(context.self().name())) snapshot();
    }

    /** Replaces the journal with what it should hold. */
    public void snapshot() {
        List<byte[]> records = new ArrayList<>();
        records.add(EncodedTails.write(
                state.format(),
                segments.values().stream()
                        .map(segment -> segment.uncommitted(state.wholeEpoch()))
                        .toList()));
        unsorted.forEach(append -> records.add(append.record()));
        gate.snapshot(JournalRecord.CODEC.encode(state.format(), new JournalRecord.Summary(records)));
    }

    /** Leaves no committed update in the journal's files. */
    public void purge(Runnable done) {
        sort();
        journal.purgeAtNextSnapshot(done);
        snapshot();
    }

    public long diskWaitNanos() {
        return disk.waitNanos();
    }
}
