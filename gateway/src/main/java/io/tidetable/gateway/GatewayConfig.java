package io.tidetable.gateway;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.tidetable.client.HomeNode;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.net.auth.Accounts;
import io.tidetable.net.transport.Gathering;
import io.tidetable.net.transport.Sockets;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * @param http where HTTP listens; port 0 picks a free one
 * @param resp where the Redis protocol listens
 * @param node this node, from which the gateway learns the cluster
 * @param ready whether this node serves; called on network threads, so it must not block
 * @param registry the node's meters, to which the gateway adds its own and the cluster's; served at /metrics
 * @param loops the threads that serve the node's other clients too, and outlive the gateway
 * @param connections the most for each port
 * @param gathering says when a thread sleeps between its turns
 */
public record GatewayConfig(
        InetSocketAddress http,
        InetSocketAddress resp,
        HomeNode node,
        BooleanSupplier ready,
        PrometheusMeterRegistry registry,
        Optional<Tls> tls,
        Accounts accounts,
        Sockets sockets,
        EventLoopGroup loops,
        int connections,
        GatewayLimits.Memory memory,
        Gathering gathering) {

    /**
     * @param server for the gateway's two ports; it should not demand client certificates
     * @param client for the gateway's calls to the nodes' client ports
     */
    public record Tls(SslContext server, SslContext client) {}
}
