package io.tidetable.consensus.net;

import io.tidetable.wire.upgrade.Release;
import java.net.ProtocolException;

/** The peer runs a release that this node cannot work with. */
final class OtherReleaseException extends ProtocolException {
    OtherReleaseException(int peerProtocol) {
        super(Release.mismatch(peerProtocol));
    }
}
