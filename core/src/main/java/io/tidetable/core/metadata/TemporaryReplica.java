package io.tidetable.core.metadata;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;

/**
 * R14: who holds a partition's third copy while a member of its replica set is fenced or restarts. The absentee keeps all history
 * from before, and the temporary replica gets all that is new. So while the absentee lives, each chunk is still on three disks.
 *
 * @param place the one that the absentee had in the replica set, from 0 for the owner
 */
public record TemporaryReplica(
        int partition,
        Peer absentee,
        Peer temporaryReplica,
        @Since(Format.V6) int place) {
    /** Whether that is the absentee, or a later incarnation of it. */
    public boolean standsInFor(Peer node) {
        return absentee.name().equals(node.name());
    }
}
