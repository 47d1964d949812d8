package io.tidetable.core;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.port.Caller;
import io.tidetable.core.port.ControlLog;
import io.tidetable.core.port.Peer;
import io.tidetable.core.port.Ports;
import io.tidetable.wire.Request;

/** One incarnation of a node: the protocol's roles, wired together. */
public final class Node {
    public Node(NodeConfig config, Ports ports) {}

    /** What each voter applies the control log to. */
    public static ControlLog.Machine newMachine() {
        throw new UnsupportedOperationException();
    }

    /** On the protocol thread. */
    public void start() {}

    /** On the protocol thread. */
    public void receive(Peer from, Envelope envelope) {}

    /** Takes any request but a hello, on any thread. A read that need not wait is answered before this returns. */
    public void handle(Request request, Caller caller) {}

    /** Whether this node is a member with a lease, and serves all that it owns. Any thread. */
    public boolean ready() {
        return false;
    }
}
