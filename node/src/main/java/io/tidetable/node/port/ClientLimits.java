package io.tidetable.node.port;

import io.tidetable.gateway.limits.GatewayLimits;

/**
 * What clients may ask of one node.
 *
 * @param gatewayConnections for the HTTP port, and as many for the Redis port
 * @param inFlight unanswered requests on one connection
 * @param bufferBytes for all connections together: once for large requests that are arriving, once for unread replies
 */
public record ClientLimits(int connections, int gatewayConnections, int inFlight, long bufferBytes) {
    public static final ClientLimits DEFAULTS = new ClientLimits(10_000, GatewayLimits.CONNECTIONS, 65_536, 256L << 20);
}
