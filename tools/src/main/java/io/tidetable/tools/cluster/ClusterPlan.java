package io.tidetable.tools.cluster;

import io.tidetable.node.security.PrivateFiles;
import io.tidetable.storage.io.Presence;
import io.tidetable.tools.settings.ClusterSize;
import io.tidetable.tools.settings.Settings;
import io.tidetable.tools.settings.SharedSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a cluster's folder into line with what is asked for. Nothing is written unless all of it is valid. */
final class ClusterPlan {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterPlan.class);
    private static final List<String> FOUNDING = List.of("partitions", "interval", "job", "empty-main", "param");
    private static final int MAX_NODES = 100;
    /** A process that was killed a moment ago may still hold its ports. */
    private static final Duration PORTS_FREED = Duration.ofSeconds(3);

    private ClusterPlan() {}

    /** The checks to make before the folder is touched. */
    static void check(LocalCluster.Options options, boolean isNew) throws IOException {
        int count = options.nodes().orElse(ClusterSize.MIN_NODES);
        ClusterSize.checkClusterSize(count, "--nodes");
        if (count > MAX_NODES) throw new IllegalArgumentException("one machine runs at most " + MAX_NODES + " nodes");
        options.basePort().ifPresent(base -> List.of(0, count).forEach(node -> PortBlocks.address(base, node)));
        options.settings()
                .applyTo(new SharedSettings(), "the cluster's settings")
                .check(isNew);
    }

    static void found(ClusterFolder folder, LocalCluster.Options options) throws IOException {
        int count = options.nodes().orElse(ClusterSize.MIN_NODES);
        if (Presence.exists(folder.job())
                && options.settings().get("job").isPresent()
                && Files.mismatch(Path.of(options.settings().get("job").get()), folder.job()) >= 0)
            throw new IOException(folder.job() + " is another jar, and would be overwritten: name another folder");
        int base = options.basePort().isPresent() ? options.basePort().getAsInt() : PortBlocks.findFree(count);
        List<LocalNode> nodes = extend(folder, List.of(), base, count);
        folder.createSecrets();
        Settings settings = options.settings()
                .with(
                        "seeds",
                        nodes.stream().map(node -> node.address().toString()).collect(Collectors.joining(",")));
        Optional<String> job = settings.get("job");
        if (job.isPresent()) {
            PrivateFiles.write(folder.job(), Files.readAllBytes(Path.of(job.get())));
            settings = settings.with("job", folder.job().getFileName());
        }
        PrivateFiles.write(folder.unfounded(), "");
        folder.save(settings);
        folder.save(nodes);
    }

    static void amend(ClusterFolder folder, LocalCluster.Options options) throws IOException {
        List<LocalNode> known = folder.nodes();
        if (Files.notExists(folder.unfounded()) && known.stream().allMatch(node -> Files.notExists(node.dir())))
            throw new IOException("the data folders of all nodes are gone from " + folder.dir()
                    + ": put them back, or delete that folder to start a new, empty cluster");
        int base = known.getFirst().address().port();
        if (options.basePort().orElse(base) != base)
            throw new IllegalArgumentException("the cluster in " + folder.dir() + " has the base port " + base);
        Settings kept = folder.settings();
        Settings asked = options.settings();
        for (String name : FOUNDING)
            if (asked.get(name).isPresent() && !isKept(folder, name, asked, kept))
                LOG.warn("--{} counts only for a new cluster, and {} holds one already", name, folder.dir());
        Settings next = Settings.over(asked.without(FOUNDING), kept);
        boolean running = known.stream().anyMatch(node -> node.process().isPresent());
        if (running && next.get("tls").filter(Boolean::parseBoolean).isPresent() != folder.usesTls())
            throw new IllegalArgumentException("stop the cluster before you turn TLS on or off");
        List<LocalNode> nodes = extend(folder, known, base, options.nodes().orElse(0));
        folder.save(next);
        folder.save(nodes);
    }

    static void awaitPorts(LocalNode node) throws IOException {
        Await.until(
                node.pid() == 0 ? Duration.ZERO : PORTS_FREED,
                () -> node.busyPort().isEmpty());
        OptionalInt busy = node.busyPort();
        if (busy.isPresent())
            throw new IOException("port " + busy.getAsInt() + ", which node " + node.id() + " needs, is in use"
                    + (node.pid() == 0 ? ": free it, or choose another --base-port" : ""));
    }

    private static boolean isKept(ClusterFolder folder, String name, Settings asked, Settings kept) throws IOException {
        if (!name.equals("job"))
            return Objects.equals(asked.values().get(name), kept.values().get(name));
        return kept.get(name).isPresent()
                && Files.mismatch(Path.of(asked.get(name).orElseThrow()), folder.job()) < 0;
    }

    private static List<LocalNode> extend(ClusterFolder folder, List<LocalNode> known, int base, int count)
            throws IOException {
        List<LocalNode> nodes = new ArrayList<>(known);
        for (int i = known.size(); i < count; i++) {
            nodes.add(folder.node(i, PortBlocks.address(base, i), 0));
            awaitPorts(nodes.getLast());
        }
        return nodes;
    }
}
