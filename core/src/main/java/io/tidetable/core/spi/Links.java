package io.tidetable.core.spi;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.util.function.Consumer;

/** Messages between nodes. They arrive at {@code Node.receive}. A sent message must not be changed afterwards. */
public interface Links {
    /**
     * Delivers exactly once and in order within a traffic class, to that incarnation alone, however often connections break, for
     * as long as both incarnations live. A node may send to itself.
     */
    void send(Peer to, TrafficClass trafficClass, Envelope message);

    /** Has a message that came through other nodes arrive, as if its sender's link had brought it now. */
    void deliver(Peer from, Envelope message);

    /** Has the prompt traffic class's messages leave now, and not after the protocol thread's waiting tasks. It changes only how long they take. */
    default void flush() {}

    /** One try at whoever listens at the address, this node included. It may be lost, repeated or overtaken. */
    void sendDiscovery(String address, Envelope message);

    /** Connects the traffic classes that an epoch waits for ahead of need. It changes only how long the first message takes. */
    default void prepare(Peer peer) {}

    /** For how long something sent to the peer has been waiting with no sign of progress; 0 if nothing waits. */
    long stalledNanos(Peer peer);

    /** Whether the peer's address has refused a connection or answered as another incarnation. A hint only. */
    boolean gone(Peer peer);

    /** Has the listener told, on the protocol thread, as soon as a peer is found {@link #gone}. It may be told again, or never. */
    void onGone(Consumer<Peer> listener);

    /** Drops what is queued for the peer, and all later sends to it. */
    void forget(Peer peer);
}
