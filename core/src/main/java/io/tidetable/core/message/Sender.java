package io.tidetable.core.message;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.cluster.Peer;
import java.util.List;

/**
 * Whoever sends a stream's live events through a member.
 *
 * @param reports whether it is a producer that gives progress reports
 */
public record Sender(StreamId stream, boolean reports) {
    /**
     * @param members those that name the sender, in the order in which it turned to them
     * @param missing whether the member that it turned to last has been lost or fenced. That member may be back by now.
     */
    public record Whereabouts(Sender sender, List<Peer> members, boolean missing) {}
}
