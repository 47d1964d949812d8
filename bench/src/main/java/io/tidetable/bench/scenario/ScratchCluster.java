package io.tidetable.bench.scenario;

import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A local cluster for the length of one command. Its processes and its folder go when it is closed, or on Ctrl-C. */
public final class ScratchCluster implements AutoCloseable {
    private final Path dir;
    private final List<String> launcher;
    private final Thread onExit = new Thread(this::remove, "scratch-cluster-removal");
    private boolean removed;

    /** @param cores a list for {@code taskset}, to which the nodes are kept */
    public ScratchCluster(Path parent, Optional<String> cores) throws IOException {
        this.dir = Files.createTempDirectory(Files.createDirectories(parent), "tidetable-")
                .toRealPath();
        // A JVM sizes its threads by the cores that it starts on.
        launcher = cores.map(list -> List.of("taskset", "-c", list)).orElse(List.of());
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    public static Path defaultParent() {
        return Path.of(System.getProperty("java.io.tmpdir"));
    }

    public Path dir() {
        return dir;
    }

    public LocalCluster cluster() throws IOException {
        return LocalCluster.open(dir, launcher);
    }

    /** Starts the nodes that are not running, and returns once the cluster serves. */
    public LocalCluster start(LocalCluster.Options options) throws IOException {
        return LocalCluster.start(dir, options, launcher);
    }

    /** Starts one node, and does not wait for it. */
    public void launch(String id) throws IOException {
        cluster().launch(id);
    }

    void deleteData(Collection<String> ids) {
        try {
            for (String id : ids) delete(cluster().node(id).dir());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        remove();
    }

    /** Another thread may still be starting nodes. Moving the folder away first makes that fail. */
    private synchronized void remove() {
        if (removed) return;
        removed = true;
        try {
            Path doomed = Files.move(dir, dir.resolveSibling(dir.getFileName() + "-removed"));
            List<ProcessHandle> nodes =
                    ProcessHandle.current().children().filter(this::isNode).toList();
            nodes.forEach(ProcessHandle::destroyForcibly);
            nodes.forEach(node -> node.onExit().join());
            delete(doomed);
            delete(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isNode(ProcessHandle child) {
        return child.info().commandLine().orElse("").contains(dir.toString());
    }

    private static void delete(Path folder) throws IOException {
        if (!Files.exists(folder)) return;
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
    }
}
