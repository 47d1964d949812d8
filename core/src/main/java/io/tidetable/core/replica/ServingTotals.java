package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import java.util.List;

/**
 * What heartbeats, the memory account and the pace of checkpoints need to know of all the replicas that serve.
 *
 * @param unrecordedNanos the debt, and what the checkpoints under way are to cover
 * @param epochBytes the size of their lineage for the last committed epoch
 * @param mostExcessBytes the largest {@link PeakRows#excessBytes}
 * @param keysKnownSinceMillis how far back all of them know callers' keys, or 0 if they have forgotten none
 */
record ServingTotals(
        long rows,
        ReplayDebt.Total debt,
        long unrecordedNanos,
        long epochBytes,
        long mostExcessBytes,
        long keysKnownSinceMillis) {
    static ServingTotals of(Context context, List<Replica> serving) {
        ReplayDebt.Total debt = ReplayDebt.total(serving, context.now());
        long unrecordedNanos = debt.nanos();
        long rows = 0;
        long epochBytes = 0;
        long committed = context.state().committed();
        long mostExcessBytes = 0;
        long keysKnownSinceMillis = 0;
        for (Replica replica : serving) {
            unrecordedNanos += replica.coveredNanos;
            if (replica.head == committed) epochBytes += replica.headBytes;
            rows += replica.rows.rowCount();
            mostExcessBytes = Math.max(mostExcessBytes, replica.peak.excessBytes());
            keysKnownSinceMillis = Math.max(keysKnownSinceMillis, replica.idempotency.knownSinceMillis(context));
        }
        return new ServingTotals(rows, debt, unrecordedNanos, epochBytes, mostExcessBytes, keysKnownSinceMillis);
    }
}
