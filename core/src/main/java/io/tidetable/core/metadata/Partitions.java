package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The part of {@link ClusterState} that says where each partition lives, and how far its history goes. */
final class Partitions {
    final Placement[] placements;
    final Checkpoints[] checkpoints;
    final long[] heads;
    final TemporaryReplicas temporaryReplicas = new TemporaryReplicas();
    final Moves moves = new Moves();

    Partitions(int count) {
        placements = Collections.nCopies(count, Placement.NONE).toArray(Placement[]::new);
        checkpoints = Collections.nCopies(count, Checkpoints.NONE).toArray(Checkpoints[]::new);
        heads = new long[count];
    }

    Partitions(StateImage image) {
        placements = image.placements().toArray(Placement[]::new);
        checkpoints = image.checkpoints().toArray(Checkpoints[]::new);
        heads = image.heads().stream().mapToLong(Long::longValue).toArray();
        temporaryReplicas.restore(image.temporaryReplicas());
        moves.restore(image);
    }

    /** Starts the partition's next term. */
    void assign(int partition, List<Peer> peers, Nodes nodes) {
        Placement old = placements[partition];
        temporaryReplicas.assign(partition, old, peers, nodes);
        moves.assign(partition, old, peers, nodes);
        List<String> inSync = new ArrayList<>(ReplicaSet.SIZE);
        for (Peer peer : peers)
            if (old.inSync().contains(peer.name()) && old.assigned().peers().contains(peer)) inSync.add(peer.name());
        placements[partition] =
                new Placement(new ReplicaSet(old.assigned().term() + 1, peers), old.active(), inSync, "");
    }

    void nameTransferTarget(Decision.PrepareTransfer named) {
        Placement old = placements[named.partition()];
        placements[named.partition()] =
                new Placement(old.assigned(), old.active(), old.inSync(), named.transferTarget());
    }

    /** Returns whether it took effect, which it does not for a deposed owner or a second time. */
    boolean activate(Decision.Activate activate) {
        Placement old = placements[activate.partition()];
        if (old.assigned().term() != activate.term() || old.activated()) return false;
        // An accepted replay's base may have reached all three without their knowing yet that it counts.
        // A repair would write that base again under the same name, and mix the parts of the two.
        boolean basedInTerm = checkpoints[activate.partition()].baseTerm() == activate.term();
        List<String> inSync = basedInTerm ? old.assigned().names() : activate.inSync();
        placements[activate.partition()] = new Placement(old.assigned(), old.assigned(), inSync, old.transferTarget());
        temporaryReplicas.nowInSync(activate.partition(), inSync);
        moves.endIfComplete(activate.partition(), placements[activate.partition()]);
        return true;
    }

    void checkpoint(Decision.Checkpoint done) {
        int partition = done.partition();
        Placement placement = placements[partition];
        Checkpoints old = checkpoints[partition];
        if (placement.assigned().term() != done.term() || done.epoch() < old.newest()) return;
        checkpoints[partition] = done.base()
                ? new Checkpoints(done.epoch(), done.term(), done.epoch(), done.term())
                : new Checkpoints(old.base(), old.baseTerm(), done.epoch(), done.term());
        // Only an accepted replay is checkpointed above the head.
        heads[partition] = Math.max(heads[partition], done.epoch());
        if (done.base()) allInSync(partition);
    }

    void copied(Decision.Copied done) {
        if (placements[done.partition()].assigned().term() == done.term()) allInSync(done.partition());
    }

    private void allInSync(int partition) {
        Placement placement = placements[partition];
        if (placement.fullyCopied()) return;
        List<String> names = placement.assigned().names();
        placements[partition] =
                new Placement(placement.assigned(), placement.active(), names, placement.transferTarget());
        temporaryReplicas.nowInSync(partition, names);
        moves.endIfComplete(partition, placements[partition]);
    }

    void commit(long epoch, BitSet touched) {
        touched.stream().forEach(partition -> heads[partition] = epoch);
    }

    boolean noLineageBefore(long epoch) {
        return IntStream.range(0, heads.length).allMatch(partition -> noLineageBefore(partition, epoch));
    }

    boolean noLineageBefore(int partition, long epoch) {
        return checkpoints[partition].newest() >= Math.min(heads[partition], epoch - 1);
    }

    List<Long> headList() {
        return LongStream.of(heads).boxed().toList();
    }
}
