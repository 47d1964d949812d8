package io.tidetable.node;

import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.net.transport.Address;
import io.tidetable.node.memory.MemoryLimits;
import io.tidetable.node.port.ClientLimits;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.threads.WorkerPriority;
import io.tidetable.storage.io.DiskIo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;

/**
 * Everything that one node's process is told.
 *
 * @param advertised the base address by which others reach it; its port is the one that is bound
 * @param tls whether to demand TLS and credentials on loopback too, as is always done beyond it
 */
public record ServerConfig(
        String id,
        DataFolder folder,
        DiskIo diskIo,
        String bindHost,
        Address advertised,
        SecretsFolder secrets,
        boolean tls,
        Threads threads,
        ClientLimits clients,
        Protocol protocol) {

    /**
     * @param sharing how many nodes share the machine
     * @param placed whether threads may be confined to some of the cores
     * @param network the threads that serve clients, and as many again for bulk traffic between nodes
     */
    public record Threads(
            int sharing,
            int workers,
            boolean placed,
            WorkerPriority workerPriority,
            int network,
            Duration gatewayRound) {
        /** A read through a gateway takes three turns: one to start, one at its owner, and one to be answered. */
        Duration turn() {
            return gatewayRound.dividedBy(3);
        }
    }

    /** What the protocol runs under, apart from the incarnation. */
    public record Protocol(
            List<String> seeds,
            double weight,
            String domain,
            MemoryLimits memory,
            NodeConfig.Founding founding,
            Tuning tuning) {
        NodeConfig forIncarnation(Peer self) {
            return new NodeConfig(self, seeds, weight, domain, founding, tuning);
        }
    }

    /** @throws IOException if the host is unknown */
    boolean isSecured() throws IOException {
        return tls || !InetAddress.getByName(bindHost).isLoopbackAddress();
    }

    InetSocketAddress bound(Address address) {
        return new InetSocketAddress(bindHost, address.port());
    }
}
