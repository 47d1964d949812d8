package io.tidetable.core.state;

import io.tidetable.core.port.Peer;
import java.util.List;

/**
 * Where a partition lives.
 *
 * @param assigned the trio of the newest term
 * @param active the trio of the newest log segment. It trails {@code assigned} until the owner has copied the log's tail.
 * @param whole the members of the assigned trio that hold the partition's whole history
 * @param successor the heir that is to swap with the owner once it is a level standby, or empty
 */
public record Placement(Trio assigned, Trio active, List<String> whole, String successor) {
    static final Placement NONE = new Placement(Trio.NONE, Trio.NONE, List.of(), "");

    public boolean activated() {
        return assigned.term() > 0 && assigned.term() == active.term();
    }

    public boolean fullyCopied() {
        return whole.size() == Trio.SIZE;
    }

    /** Whether the assigned trio holds both the update log and the whole history, so that no other node's copy is needed. */
    public boolean complete() {
        return activated() && fullyCopied();
    }

    /** Whether that incarnation is the owner or the successor, which need the rows in memory. */
    public boolean loadedOn(Peer node) {
        return assigned.ownedBy(node)
                || (successor.equals(node.name()) && assigned.peers().contains(node));
    }

    /** The first heir. Where standbys are kept, it has the rows in memory, and is the one to take over. */
    public Peer standby() {
        return assigned.peers().get(1);
    }

    public boolean hasStandby(Peer node) {
        return assigned.term() > 0 && standby().incarnation() == node.incarnation();
    }

    public boolean hasSuccessor() {
        return !successor.isEmpty();
    }
}
