package io.tidetable.client.internal.net;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.frame.RemoteClock;

/** A request that a {@link Link} carries. It gets one reply or one loss, unless it is withdrawn first. Event loop only. */
public interface Exchange {
    Request request(long id);

    /** The same, for a request that names a moment by its node's clock, which may not be known. */
    default Request request(long id, RemoteClock nodeClock) {
        return request(id);
    }

    void onReply(Reply reply);

    /** @param written whether the node may have got the request */
    void onLost(boolean written, String why);

    /** Whether the reply is overdue, given how long it has been awaited. */
    boolean late(long waitedNanos);

    /**
     * Told now and then, while it waits.
     *
     * @param overtaken whether its node has answered a request that was sent after it
     */
    default void waits(long waitedNanos, boolean overtaken) {}

    /** Asked now and then. If so, the link withdraws the request and reports it lost. */
    boolean abandons(long now, boolean late);

    /** Whether a request that has not been written yet need not be. */
    default boolean superseded() {
        return false;
    }
}
