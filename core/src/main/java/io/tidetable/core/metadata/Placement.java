package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;
import java.util.List;

/**
 * Where a partition lives.
 *
 * @param assigned the replica set of the newest term
 * @param active the replica set of the newest log segment. It trails {@code assigned} until the owner has copied the log's tail.
 * @param inSync the members of the assigned replica set that hold the partition's whole history
 * @param transferTarget the follower that is to swap with the owner once it is a level standby, or empty
 */
public record Placement(ReplicaSet assigned, ReplicaSet active, List<String> inSync, String transferTarget) {
    static final Placement NONE = new Placement(ReplicaSet.NONE, ReplicaSet.NONE, List.of(), "");

    public boolean activated() {
        return assigned.term() > 0 && assigned.term() == active.term();
    }

    public boolean fullyCopied() {
        return assigned.term() > 0 && inSync.size() == assigned.peers().size();
    }

    /** Whether the assigned replica set holds both the update log and the whole history, so that no other node's copy is needed. */
    public boolean complete() {
        return activated() && fullyCopied();
    }

    /** Whether that incarnation is the owner or the transfer target, which need the rows in memory. */
    public boolean loadedOn(Peer node) {
        return assigned.ownedBy(node)
                || (transferTarget.equals(node.name()) && assigned.peers().contains(node));
    }

    /** The first follower. Where standbys are kept, it has the rows in memory, and is the one to take over. */
    public Peer standby() {
        return assigned.peers().get(1);
    }

    public boolean hasStandby(Peer node) {
        return assigned.peers().size() > 1 && standby().incarnation() == node.incarnation();
    }

    public boolean hasTransferTarget() {
        return !transferTarget.isEmpty();
    }
}
