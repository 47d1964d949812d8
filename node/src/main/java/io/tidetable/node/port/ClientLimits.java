package io.tidetable.node.port;

/**
 * What clients may ask of one node.
 *
 * @param inFlight unanswered requests on one connection
 * @param bufferBytes for all connections together: once for large requests that are arriving, once for unread replies
 */
public record ClientLimits(int connections, int inFlight, long bufferBytes) {
    public static final ClientLimits DEFAULTS = new ClientLimits(10_000, 65_536, 256L << 20);
}
