package io.tidetable.tools.cluster;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.node.DataFolder;
import io.tidetable.node.security.PrivateFiles;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster on this machine, one process a node. All its state is in its folder, so the nodes outlive this object and
 * its JVM, unless it is closed.
 */
@SuppressWarnings("try") // the folder's lock only needs to be held
public final class LocalCluster implements AutoCloseable {
    /**
     * @param nodes five for a new cluster, unless given; a used folder keeps all the nodes that it has
     * @param basePort without one, a new cluster gets free ports
     * @param settings for every node, by the names of {@code cluster start}'s flags; a folder remembers them
     */
    public record Options(OptionalInt nodes, OptionalInt basePort, Settings settings, Duration timeout) {
        public static final Options DEFAULTS =
                new Options(OptionalInt.empty(), OptionalInt.empty(), Settings.NONE, Duration.ofMinutes(3));

        public Options withNodes(int count) {
            return new Options(OptionalInt.of(count), basePort, settings, timeout);
        }

        /** For example {@code with("partitions", 64).with("param", "N=8").with("checkpoint-age", "5s")}. */
        public Options with(String setting, Object value) {
            return new Options(nodes, basePort, settings.with(setting, value), timeout);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(LocalCluster.class);

    private final ClusterFolder folder;

    private final List<String> launcher;

    private List<String> whyStale = List.of();

    private LocalCluster(Path dir, List<String> launcher) throws IOException {
        new DataFolder(dir, true).refuseIfForDev();
        this.launcher = launcher;
        folder = new ClusterFolder(dir.toRealPath());
    }

    /** Starts the nodes that are not running, and returns once the cluster serves. A new cluster that fails is stopped. */
    public static LocalCluster start(Path dir, Options options) throws IOException {
        return start(dir, options, List.of());
    }

    /** @param launcher a command that becomes each node's JVM, such as {@code taskset -c 0-7} */
    public static LocalCluster start(Path dir, Options options, List<String> launcher) throws IOException {
        return start(dir, options, launcher, options.timeout);
    }

    /** @param catchUp how long to wait for fresh reads, which a source's backlog or broker may put off for ever */
    public static LocalCluster start(Path dir, Options options, List<String> launcher, Duration catchUp)
            throws IOException {
        ClusterPlan.check(options, !new ClusterFolder(dir).isUsed());
        Files.createDirectories(dir);
        DataFolder.inMemory(dir)
                .ifPresent(danger -> LOG.warn("{}: for data that lasts, name a folder on a disk", danger));
        LocalCluster cluster = new LocalCluster(dir, launcher);
        try (FileChannel lock = cluster.folder.lock()) {
            boolean used = cluster.folder.isUsed();
            if (used) ClusterPlan.amend(cluster.folder, options);
            else ClusterPlan.found(cluster.folder, options);
            try {
                cluster.serve(options.timeout, catchUp);
            } catch (IOException | RuntimeException e) {
                if (!used) cluster.killAll();
                throw e;
            }
        }
        return cluster;
    }

    /** The cluster in a used folder, whether or not it runs. */
    public static LocalCluster open(Path dir) throws IOException {
        return open(dir, List.of());
    }

    public static LocalCluster open(Path dir, List<String> launcher) throws IOException {
        if (!new ClusterFolder(dir).isUsed()) throw new IllegalArgumentException("there is no cluster in " + dir);
        return new LocalCluster(dir, launcher);
    }

    /** The cluster's problems, if its start ended with reads still stale. */
    public List<String> whyStale() {
        return whyStale;
    }

    public Path dir() {
        return folder.dir();
    }

    public List<LocalNode> nodes() {
        return folder.nodes();
    }

    public LocalNode node(String id) {
        return nodes().stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no node " + id + " in " + dir()));
    }

    /** With the admin's credentials. */
    public ClientOptions clientOptions() throws IOException {
        return folder.clientOptions();
    }

    public Tidetable connect() throws IOException {
        return Tidetable.connect(clientOptions());
    }

    /** Starts one node, unless it runs, and does not wait for it. */
    public synchronized void launch(String id) throws IOException {
        try (FileChannel lock = folder.lock()) {
            if (node(id).process().isEmpty()) spawn(node(id));
        }
    }

    /** Starts the nodes that are not running, and returns once the cluster serves. */
    public synchronized void revive() throws IOException {
        try (FileChannel lock = folder.lock()) {
            serve(Options.DEFAULTS.timeout, Options.DEFAULTS.timeout);
        }
    }

    /**
     * Kills all nodes. There is nobody to hand partitions to, and all that was acknowledged is on disk already.
     *
     * @return how many were running
     */
    public synchronized int stop() throws IOException {
        try (FileChannel lock = folder.lock()) {
            return killAll();
        }
    }

    /** Has the next start found a new cluster, if the caller has emptied all data folders by then. */
    public void foundAnew() throws IOException {
        PrivateFiles.write(folder.unfounded(), "");
    }

    @Override
    public void close() throws IOException {
        stop();
    }

    private int killAll() throws IOException {
        List<LocalNode> running =
                nodes().stream().filter(node -> node.process().isPresent()).toList();
        LocalNode.kill(running);
        return running.size();
    }

    private void serve(Duration timeout, Duration catchUp) throws IOException {
        Readiness readiness = new Readiness(folder);
        LocalFounding founding = new LocalFounding(folder);
        Map<String, Process> started = new HashMap<>();
        Set<String> retired = new HashSet<>();
        Await.Condition serving = () -> {
            List<LocalNode> wanted = nodes().stream()
                    .filter(node -> !retired.contains(node.id()))
                    .toList();
            for (LocalNode node : wanted) {
                Process process = started.get(node.id());
                // This looks again each time, since a node that was killed a moment ago may at first seem to run.
                if (process == null && node.process().isEmpty()) started.put(node.id(), spawn(node));
                if (process == null || process.isAlive()) continue;
                if (!readiness.isRetired(node))
                    throw new IOException(
                            "node " + node.id() + " stopped. " + node.log() + " ends:\n" + node.lastWords());
                retired.add(node.id());
            }
            return founding.advance() && readiness.serves(wanted, catchUp);
        };
        try (founding) {
            if (!Await.until(timeout, serving))
                throw new IOException("the cluster did not serve within " + timeout.toSeconds() + " s: "
                        + readiness.problems(nodes()) + ". The nodes' logs are in " + dir());
        }
        whyStale = readiness.whyStale();
    }

    private Process spawn(LocalNode node) throws IOException {
        ClusterPlan.awaitPorts(node);
        List<LocalNode> nodes = nodes();
        Settings fixed = Settings.NONE
                .with("secrets", folder.secrets().folder())
                .with("nodes-per-machine", nodes.size())
                .with("data-in-memory", DataFolder.inMemory(dir()).isPresent());
        Process process = node.spawn(Settings.over(folder.settings(), fixed), launcher);
        folder.save(nodes.stream()
                .map(other -> other.equals(node) ? node.withPid(process.pid()) : other)
                .toList());
        return process;
    }
}
