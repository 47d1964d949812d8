package io.tidetable.tools.cluster;

import io.tidetable.consensus.NewCluster;
import io.tidetable.storage.io.Durably;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Founds a new folder's cluster while its nodes start. A start that was cut short leaves that to the next. */
final class LocalFounding implements AutoCloseable {
    private final Path unfounded;
    private final NewCluster cluster;

    LocalFounding(ClusterFolder folder) throws IOException {
        List<String> seeds =
                folder.nodes().stream().map(node -> node.address().toString()).toList();
        unfounded = folder.unfounded();
        cluster = new NewCluster(seeds, Optional.of(folder.secrets().controlTls()));
    }

    /** Takes one step, unless the cluster has been founded. Returns whether it has. */
    boolean advance() throws IOException {
        if (Files.notExists(unfounded)) return true;
        NewCluster.Outcome outcome = cluster.found(Duration.ZERO);
        if (outcome == NewCluster.Outcome.WAITING) return false;
        if (outcome == NewCluster.Outcome.REFUSED) throw new IOException(cluster.obstacle());
        Files.delete(unfounded);
        Durably.sync(unfounded.resolveSibling("."));
        return true;
    }

    @Override
    public void close() {
        cluster.close();
    }
}
