package io.tidetable.core.replica;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The order in which this node's partitions are due for a checkpoint, as one pass over them found it:
 *
 * <ol>
 *   <li>those that need a repair, once this node has verified its files, or whose transfer target needs an accepted replay's rows
 *   <li>those that a purge waits for
 *   <li>those that have shrunk
 *   <li>while the node's replay debt is over a limit, those that owe the most
 *   <li>those whose lineage is too old, or needs a replaced job version
 * </ol>
 */
final class CheckpointQueue {

    /** The debt is copied, so that a search for the deepest fetches no replica from memory. */
    private static final class Candidate {
        final Replica replica;
        final long nanos;
        final long bytes;
        final long growthBytes;
        boolean taken;

        Candidate(Replica replica) {
            this.replica = replica;
            nanos = replica.debt.nanos();
            bytes = replica.debt.bytes();
            growthBytes = replica.debt.growthBytes();
        }
    }

    private final Tuning tuning;
    private final Deque<Candidate> urgent = new ArrayDeque<>();
    private final List<Candidate> unpurged = new ArrayList<>();
    private final Deque<Candidate> shrunk = new ArrayDeque<>();
    private final List<Candidate> indebted = new ArrayList<>();
    private final Deque<Candidate> aged = new ArrayDeque<>();
    private long debtNanos;
    private long debtBytes;
    private long excessGrowthBytes;

    /** @param writing whether the replica has a checkpoint under way */
    CheckpointQueue(
            Context context,
            List<Replica> serving,
            ReplayDebt.Total debt,
            Duration mostAge,
            Predicate<Replica> writing,
            Predicate<Replica> hasShrunk) {
        ClusterState state = context.state();
        tuning = context.tuning();
        debtNanos = debt.nanos();
        debtBytes = debt.bytes();
        excessGrowthBytes = debt.growthBytes() - debt.mostGrowthBytes(tuning);
        long now = context.now();
        long committed = state.committed();
        long wholeEpoch = state.wholeEpoch();
        long mostAgeNanos = mostAge.toNanos();

        boolean settled = state.layout().settled();
        boolean verified = context.ports().scrubber().hasVerifiedAll();
        for (Replica replica : serving) {
            int partition = replica.partition();
            var candidate = new Candidate(replica);
            // An accepted replay's head is above every committed epoch, and has its base already.
            if (replica.head == 0 || replica.head > committed || writing.test(replica)) continue;
            if (verified && state.needsRepair(partition) && state.settled(partition)) urgent.addLast(candidate);
            // Whoever loads a partial epoch's checkpoint has no rows for the one epoch that can be read.
            if (!settled || replica.head > wholeEpoch) continue;
            Placement placement = state.placement(partition);
            long newest = state.checkpoints(partition).newest();
            if (placement.hasTransferTarget()) {
                // It needs the lineage that a checkpoint would cover, unless that may replay to other rows.
                if (replica.head != newest && newest < state.acceptedEpoch()) urgent.addLast(candidate);
                continue;
            }
            if (state.purgeAwaits(partition)) unpurged.add(candidate);
            if (hasShrunk.test(replica)) shrunk.addFirst(candidate);
            // An heir's first checkpoint is a base, which would also take the absentee's place away.
            if (replica.head == newest || now < replica.coversUntilNanos) continue;
            indebted.add(candidate);
            if (replica.debt.ageNanos(now) > mostAgeNanos || state.needsReplacedJob(partition))
                aged.addFirst(candidate);
        }
    }

    /** The caller must start its checkpoint. */
    Optional<Replica> take() {
        Optional<Candidate> next = first(urgent)
                .or(() -> deepest(unpurged, candidate -> candidate.nanos))
                .or(() -> first(shrunk))
                .or(this::forDebt);
        next.ifPresent(candidate -> {
            candidate.taken = true;
            debtNanos -= candidate.nanos;
            debtBytes -= candidate.bytes;
            excessGrowthBytes -= candidate.growthBytes;
        });
        return next.map(candidate -> candidate.replica);
    }

    private Optional<Candidate> forDebt() {
        if (debtNanos > tuning.replayDebt().toNanos()) return deepest(indebted, candidate -> candidate.nanos);
        if (excessGrowthBytes > 0) return deepest(indebted, candidate -> candidate.growthBytes);
        return debtBytes > tuning.lineageBytes() ? deepest(indebted, candidate -> candidate.bytes) : first(aged);
    }

    private static Optional<Candidate> first(Deque<Candidate> candidates) {
        while (!candidates.isEmpty() && candidates.getFirst().taken) candidates.removeFirst();
        return Optional.ofNullable(candidates.peekFirst());
    }

    private static Optional<Candidate> deepest(List<Candidate> candidates, ToLongFunction<Candidate> debt) {
        Candidate deepest = null;
        for (Candidate candidate : candidates)
            if (!candidate.taken && (deepest == null || debt.applyAsLong(candidate) > debt.applyAsLong(deepest)))
                deepest = candidate;
        return Optional.ofNullable(deepest);
    }
}
