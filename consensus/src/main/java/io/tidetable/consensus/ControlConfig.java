package io.tidetable.consensus;

import io.tidetable.consensus.net.Sockets;
import io.tidetable.consensus.voters.VoterSet;
import io.tidetable.core.spi.storage.DamageLog;
import io.tidetable.wire.jobs.JobDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * What a node's control log is told at start.
 *
 * @param node the node's name, which outlives restarts
 * @param folder holds the control log and nothing else; it is made if missing
 * @param address the node's advertised base address, as {@code host:port}
 * @param seeds base addresses, five or more, the same list on every node; the first five found a new cluster
 * @param objectionToFounding why this node could not be the first controller of a new cluster, if it could not
 * @param onFatal called once, from any thread, when the node must stop; the message names the cause
 */
public record ControlConfig(
        String node,
        Path folder,
        String bindHost,
        String address,
        List<String> seeds,
        Optional<Tls> tls,
        Supplier<Optional<String>> objectionToFounding,
        DamageLog damage,
        Consumer<Throwable> onFatal) {
    /**
     * Mutual TLS.
     *
     * @param job the number of the job whose control log this is, since all jobs of a cluster share the certificate
     */
    public record Tls(SSLContext context, long job) {
        public Tls(SSLContext context) {
            this(context, JobDirectory.MAIN_NUMBER);
        }

        public Tls ofJob(long number) {
            return new Tls(context, number);
        }
    }

    public ControlConfig {
        seeds = List.copyOf(seeds);
        Sockets.controlPort(address);
        seeds.forEach(Sockets::controlPort);
        if (seeds.size() < VoterSet.VOTERS || Set.copyOf(seeds).size() < seeds.size())
            throw new IllegalArgumentException("a cluster needs five or more different seeds, not " + seeds);
    }

    static Sockets sockets(Optional<Tls> tls) {
        return tls.map(each -> Sockets.mutualTls(each.context()).ofJob(each.job()))
                .orElse(Sockets.PLAIN);
    }
}
