package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.ClusterState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one {@link Replica} at a time through its states, as its {@link Duty} and its partition's head demand. */
final class Lifecycle {

    private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

    private final Context context;
    private final ClusterState state;
    private final Loads loads;
    private final StandbyApplier standbyApplier;
    private final Consumer<Replica> departs;

    /** Set when a replica begins or ends to serve, or to be readable. */
    boolean rolesChanged;

    /** @param departs gets replicas that no worker has, and that are to be freed */
    Lifecycle(Context context, Loads loads, StandbyApplier standbyApplier, Consumer<Replica> departs) {
        this.context = context;
        this.state = context.state();
        this.loads = loads;
        this.standbyApplier = standbyApplier;
        this.departs = departs;
    }

    /** Gives the replica that the partition is to have from now on, and plans its load or its next fold. */
    @Nullable
    Replica next(int partition, @Nullable Replica current) {
        Duty duty = current == null ? Duty.of(context, partition, false) : current.duty(context);
        Replica replica = current;
        if (replica == null && duty == Duty.NONE) return null;
        if (replica == null) replica = new Replica(context, partition);
        if (replica.serving) {
            if (duty == Duty.OWNER && replica.head == state.head(partition)) return replica;
            replica.serving = false;
            // The rows go on noting what has changed, if this node has only paused and may soon own them again.
            if (duty != Duty.STANDBY
                    || !state.nodes().fencedForSilence(context.self().name())) replica.deltaFrom = 0;
            rolesChanged = true;
        }
        boolean inMemory = duty != Duty.NONE && follow(replica, duty);
        // A checkpoint is loaded in place, which rows that have had readers do not allow.
        replica.spoiled |= duty == Duty.NONE || (!inMemory && replica.head == 0 && replica.readable);
        if (replica.spoiled) {
            if (replica.busy()) return replica;
            return next(partition, replace(replica, duty));
        }
        if (!inMemory && (duty == Duty.OWNER || state.checkpoints(partition).newest() >= replica.differedAt))
            loads.add(replica, duty);
        if (duty == Duty.OWNER && readyToServe(replica)) serve(replica);
        return replica;
    }

    /** Returns false if the replica needs a load. */
    private boolean follow(Replica replica, Duty duty) {
        // R15: only an owner has nothing better to go on with than the rows that its replay gave.
        replica.spoiled |= replica.diverged && (duty != Duty.OWNER || replica.readable);
        if (replica.spoiled || (replica.diverged && replica.head == state.head(replica.partition()))) return true;
        boolean inMemory = standbyApplier.advance(replica, duty == Duty.OWNER);
        if (replica.spoiled || replica.diverged) return inMemory;
        boolean level = replica.head == state.head(replica.partition());
        if (level && !replica.readable) {
            // A checkpoint may have been read at any epoch since the head, and lacks the rows that had expired by then.
            replica.readableFrom = replica.restoredAt <= state.wholeEpoch() && replica.head <= state.committed()
                    ? state.wholeEpoch()
                    : Math.max(replica.head, state.committed());
            replica.readable = true;
            rolesChanged = true;
        }
        replica.readableUpTo(level ? state.committed() : Math.min(replica.head, state.committed()));
        return inMemory;
    }

    private boolean readyToServe(Replica replica) {
        return replica.readable
                && !replica.busy()
                && replica.ahead == null
                && replica.head == state.head(replica.partition());
    }

    private void serve(Replica replica) {
        standbyApplier.forget(replica);
        long checkpointed = state.checkpoints(replica.partition()).newest();
        replica.debt.follow(checkpointed);
        // R14: a delta must start where the recorded checkpoints end, and another owner may have added one.
        if (replica.deltaFrom != checkpointed) replica.deltaFrom = 0;
        // A checkpoint that was written but never recorded saves the replay, but frees nothing until another is.
        if (replica.head > checkpointed) replica.debt.add(0, 1, context.now());
        replica.noteWhomItCovers(context);
        replica.serving = true;
        rolesChanged = true;
    }

    /** Frees a spoiled replica's rows, and gives an empty one if the duty remains. */
    private @Nullable Replica replace(Replica spoiled, Duty duty) {
        standbyApplier.forget(spoiled);
        departs.accept(spoiled);
        rolesChanged |= spoiled.readable;
        if (duty == Duty.NONE) return null;
        Replica empty = new Replica(context, spoiled.partition());
        if (spoiled.problem.isEmpty() || spoiled.differedAt == 0 || duty == Duty.OWNER) return empty;
        empty.differedAt = spoiled.differedAt;
        empty.problem = spoiled.problem + "; its standby is dropped until the next checkpoint";
        LOG.warn(empty.problem);
        return empty;
    }

    /** Between decisions. Returns false if the replica needs {@link #next}. */
    boolean step(Replica replica) {
        Duty duty = replica.duty(context);
        return duty != Duty.NONE && follow(replica, duty) && !replica.spoiled && duty != Duty.OWNER;
    }
}
