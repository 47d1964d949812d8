package io.tidetable.core.epoch;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.member.Context;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.core.wal.Cut;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.Format;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's lineage for one epoch. The worker that has run a partition writes its chunk at once, and notes in flat arrays
 * what the protocol thread needs to know after the last round.
 */
final class EpochLineage implements EpochRun.Listener {
    /** Each chunk takes a read of its own, which under light load is most of a replay. */
    private static final long CHUNK_NANOS = 30_000;

    /** The least input that goes ahead in a chunk of its own, as a part of {@code chunkBytes}. */
    private static final int EARLY_DIVISOR = 1024;

    private final CommittedEpoch epoch;
    private final Format format;
    private final int jobVersion;
    private final Catalog catalog;
    private final int rounds;
    private final int earlyBytes;
    private final long keptBytes;
    private final Cut updates;
    private final PartitionGroups groups;
    private final LineageSender sender;
    private final RowGrowth rows;

    // By the partition's place. The request ids are null for a partition that the epoch has not changed.
    private final IdempotencyTable.@Nullable Applied[] requestIds;
    private final int[] partitions;
    private final int[] earlyParts;
    private final long[] records;
    private final long[] busyNanos;
    private final long[] bytes;

    /** By place and then by round, how many of the early parts are that round's. */
    private final int[] earlySections;

    EpochLineage(
            Context context,
            CommittedEpoch epoch,
            int rounds,
            Cut updates,
            PartitionGroups groups,
            LineageSender sender,
            RowGrowth rows) {
        this.rounds = rounds;
        this.rows = rows;
        this.epoch = epoch;
        format = context.state().format();
        this.updates = updates;
        this.groups = groups;
        this.sender = sender;
        jobVersion = context.state().job().number();
        catalog = context.state().job().catalog();
        earlyBytes = context.tuning().chunkBytes() / EARLY_DIVISOR;
        int places = groups.replicas().size();
        requestIds = new IdempotencyTable.Applied[places];
        partitions = new int[places];
        earlyParts = new int[places];
        earlySections = new int[places * rounds];
        keptBytes = context.tuning().shuffleBytes() / Math.max(1, places);
        records = new long[places];
        busyNanos = new long[places];
        bytes = new long[places];
    }

    @Override
    public void cut(int partition, int round, byte[] section) {
        int place = groups.placeOf(partition);
        send(place, new HistoryChunk(nextId(partition, place, false), List.of(section)));
        earlyParts[place]++;
        earlySections[place * rounds + round]++;
    }

    /**
     * The first round's input is most of the lineage, so it is written while the later rounds run. A later round's waits for the
     * last, unless all partitions together could then fill the memory.
     */
    @Override
    public boolean ranRound(int partition, int round, byte[] section) {
        if (section.length <= (round == 0 ? Math.min(earlyBytes, keptBytes) : keptBytes)) return false;
        cut(partition, round, section);
        return true;
    }

    @Override
    public boolean hasRoom() {
        return rows.hasRoom();
    }

    @Override
    public void finished(EpochRun.Outcome outcome) {
        int place = groups.placeOf(outcome.partition());
        List<LogEntry> applied = withVerdicts(outcome);
        List<byte[]> unsent = new ArrayList<>();
        List<Integer> inputRounds = new ArrayList<>();
        for (int round = 0; round < outcome.inputs().size(); round++) {
            byte[] input = outcome.inputs().get(round);
            for (int sent = earlySections[place * rounds + round]; sent > 0; sent--) inputRounds.add(round);
            if (input.length > 0) unsent.add(input);
        }
        for (int round = 0; round < outcome.inputs().size(); round++) {
            if (outcome.inputs().get(round).length > 0) inputRounds.add(round);
        }
        var lineage = new Lineage(jobVersion, epoch.timeMillis(), applied, outcome.digests(), inputRounds);
        send(place, lineage.toChunk(format, nextId(outcome.partition(), place, true), unsent));
        requestIds[place] = IdempotencyTable.Applied.of(applied, epoch.timeMillis(), catalog);
        partitions[place] = outcome.partition();
        records[place] = outcome.records();
        busyNanos[place] = outcome.busyNanos();
    }

    private ChunkId nextId(int partition, int place, boolean last) {
        long head = groups.replicas().get(place).head();
        return new ChunkId(
                partition, groups.term(place), ChunkId.Kind.LINEAGE, head, epoch.epoch(), earlyParts[place], last);
    }

    private void send(int place, HistoryChunk chunk) {
        bytes[place] += chunk.bytes();
        sender.add(groups.group(place), chunk);
    }

    /** R7: lineage says which updates did not apply, so that whoever inherits the partition gives the same answers. */
    private List<LogEntry> withVerdicts(EpochRun.Outcome outcome) {
        List<LogEntry> entries = updates.entries(outcome.partition());
        if (outcome.unapplied().isEmpty()) return entries;
        List<LogEntry> judged = new ArrayList<>(entries);
        for (int place : outcome.unapplied())
            judged.set(place, entries.get(place).unapplied());
        return judged;
    }

    /** The partitions that the epoch has changed. */
    List<ToController.Touched> touched() {
        List<ToController.Touched> touched = new ArrayList<>(partitions.length);
        for (int place = 0; place < partitions.length; place++)
            if (requestIds[place] != null) touched.add(new ToController.Touched(partitions[place], records[place]));
        return touched;
    }

    /** Call when the epoch has committed. It moves the heads of the replicas that it changed. */
    void committed(long now) {
        double nanosPerRecord = nanosPerRecord();
        for (int place = 0; place < partitions.length; place++) {
            IdempotencyTable.Applied ids = requestIds[place];
            if (ids == null) continue;
            long replayNanos = (1 + earlyParts[place]) * CHUNK_NANOS + (long) (nanosPerRecord * (records[place] + 1));
            groups.replicas().get(place).committed(epoch.epoch(), ids, replayNanos, bytes[place], now);
        }
    }

    /** The median over the partitions, because a task that lost its core for a while says nothing of what a replay would take. */
    private double nanosPerRecord() {
        double[] rates = new double[partitions.length];
        int count = 0;
        for (int place = 0; place < partitions.length; place++)
            if (requestIds[place] != null) rates[count++] = busyNanos[place] / (records[place] + 1.0);
        Arrays.sort(rates, 0, count);
        return count == 0 ? 0 : rates[(count - 1) / 2];
    }
}
