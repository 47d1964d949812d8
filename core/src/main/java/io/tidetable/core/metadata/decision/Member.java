package io.tidetable.core.metadata.decision;

import io.tidetable.core.spi.cluster.Peer;

/** A live incarnation that the control log has admitted. */
public record Member(Peer peer, double weight, String domain, boolean draining) {
    public String name() {
        return peer.name();
    }
}
