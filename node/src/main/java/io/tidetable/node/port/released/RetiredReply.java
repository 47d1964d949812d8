package io.tidetable.node.port.released;

import io.tidetable.wire.Reply;
import io.tidetable.wire.codec.Tag;

/** The replies that only the clients of release 0.6.0 get. */
sealed interface RetiredReply {
    /** The map of a node that is cut off. */
    @Tag(0x22c6)
    record LastMap(Reply.ClusterMap map) implements RetiredReply {}
}
