package io.tidetable.core.epoch;

import io.tidetable.core.idempotency.IdempotencyTable;
import io.tidetable.core.lineage.Lineage;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.replica.Replica;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.core.wal.Cut;
import java.util.ArrayList;
import java.util.List;

/** One node's lineage for one epoch. It is put together on a worker, since updates would wait for the protocol thread. */
record EpochLineage(CommittedEpoch epoch, int jobVersion, Cut updates) {
    /** Each chunk takes a read of its own, which under light load is most of a replay. */
    private static final long CHUNK_NANOS = 30_000;

    /** A partition that the epoch changed, as it stood before, and how many of its inputs have gone ahead as parts. */
    record Change(Replica replica, long term, long head, int earlyParts, EpochRun.Outcome outcome) {}

    /** @param busyNanos what replaying it is likely to take */
    record Written(Replica replica, HistoryChunk chunk, IdempotencyTable.Applied updates, long busyNanos, long bytes) {}

    List<Written> write(List<Change> changes) {
        double nanosPerRecord = nanosPerRecord(changes);
        List<Written> written = new ArrayList<>(changes.size());
        for (Change change : changes) {
            EpochRun.Outcome outcome = change.outcome;
            List<LogEntry> applied = withVerdicts(outcome);
            var id = new ChunkId(
                    outcome.partition(),
                    change.term,
                    ChunkId.Kind.LINEAGE,
                    change.head,
                    epoch.epoch(),
                    change.earlyParts,
                    true);
            HistoryChunk chunk = new Lineage(jobVersion, epoch.timeMillis(), applied, outcome.digests())
                    .toChunk(
                            id,
                            outcome.inputs()
                                    .subList(change.earlyParts, outcome.inputs().size()));
            long bytes = chunk.bytes()
                    + (change.earlyParts == 0 ? 0 : outcome.inputs().getFirst().length);
            long busyNanos = (1 + change.earlyParts) * CHUNK_NANOS + (long) (nanosPerRecord * (outcome.records() + 1));
            written.add(new Written(
                    change.replica, chunk, IdempotencyTable.Applied.of(applied, epoch.timeMillis()), busyNanos, bytes));
        }
        return written;
    }

    /** R7: lineage says which updates did not apply, so that whoever inherits the partition gives the same answers. */
    private List<LogEntry> withVerdicts(EpochRun.Outcome outcome) {
        List<LogEntry> entries = updates.entries(outcome.partition()).subList(0, outcome.updates());
        if (outcome.unapplied().isEmpty()) return entries;
        List<LogEntry> judged = new ArrayList<>(entries);
        for (int place : outcome.unapplied())
            judged.set(place, entries.get(place).unapplied());
        return judged;
    }

    /** The median over the partitions, because a task that lost its core for a while says nothing of what a replay would take. */
    private static double nanosPerRecord(List<Change> changes) {
        double[] rates = changes.stream()
                .mapToDouble(c -> c.outcome.busyNanos() / (c.outcome.records() + 1.0))
                .sorted()
                .toArray();
        return rates.length == 0 ? 0 : rates[(rates.length - 1) / 2];
    }
}
