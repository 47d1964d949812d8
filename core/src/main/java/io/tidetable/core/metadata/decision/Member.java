package io.tidetable.core.metadata.decision;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.upgrade.Build;

/** A live incarnation that the control log has admitted. */
public record Member(
        Peer peer,
        double weight,
        String domain,
        boolean draining,
        @Since(Format.V8) Build build) {
    public Member(Peer peer, double weight, String domain, boolean draining) {
        this(peer, weight, domain, draining, Build.THIS);
    }

    public String name() {
        return peer.name();
    }
}
