package io.tidetable.core.epoch;

import io.tidetable.core.history.Lineage;
import io.tidetable.core.history.Replica;
import io.tidetable.core.history.RequestLedger;
import io.tidetable.core.message.LogEntry;
import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
import io.tidetable.core.state.CommittedEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One node's lineage for one epoch. It is put together on a worker, since updates would wait for the protocol thread. */
record EpochLineage(CommittedEpoch epoch, int jobVersion, Map<Integer, List<LogEntry>> updates) {
    /** Each piece takes a read of its own, which under light load is most of a replay. */
    private static final long PIECE_NANOS = 50_000;

    /** A partition that the epoch changed, as it stood before. */
    record Change(Replica replica, long term, long head, EpochRun.Outcome outcome) {}

    /** @param busyNanos what replaying it is likely to take */
    record Written(Replica replica, Piece piece, RequestLedger.Applied updates, long busyNanos) {}

    List<Written> write(List<Change> changes) {
        double nanosPerRecord = nanosPerRecord(changes);
        List<Written> written = new ArrayList<>(changes.size());
        for (Change change : changes) {
            EpochRun.Outcome outcome = change.outcome;
            List<LogEntry> applied = updates.getOrDefault(outcome.partition(), List.of());
            var id = new PieceId(
                    outcome.partition(), change.term, PieceId.Kind.LINEAGE, change.head, epoch.epoch(), 0, true);
            Piece piece = new Lineage(jobVersion, epoch.timeMillis(), applied, outcome.digests())
                    .toPiece(id, outcome.inputs());
            written.add(new Written(
                    change.replica,
                    piece,
                    RequestLedger.Applied.of(applied),
                    PIECE_NANOS + (long) (nanosPerRecord * (outcome.records() + 1))));
        }
        return written;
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
