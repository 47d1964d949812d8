package io.tidetable.simulator.world;

import io.tidetable.core.message.Message;
import io.tidetable.wire.codec.Format;

/** Sees what no client can. Invariants use it to judge, and faults to aim. */
public interface Watcher {
    /** Also for each copy of a message that its sender wraps in mail. */
    default void sent(Server from, Server to, Message message) {}

    /** Only for what a link carries as one message. */
    default void carried(Server from, Server to, Message message) {}

    default void sentIn(Server from, Format format) {}

    default void received(Server to, Message message) {}

    default void proposed(byte[] controlRecord) {}

    default void committed(byte[] controlRecord) {}

    /** These bytes would now survive a power cut. */
    default void synced(Server server, byte[] bytes) {}
}
