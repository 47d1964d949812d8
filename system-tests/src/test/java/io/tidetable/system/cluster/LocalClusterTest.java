package io.tidetable.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.Main;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.tools.cluster.PortBlocks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The launcher and the node command, on real processes. */
@Timeout(300)
class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void aClusterWithTlsOutlivesALostDiskGrowsAndLetsANodeLeave() throws Exception {
        LocalCluster.Options options =
                LocalCluster.Options.DEFAULTS.with("partitions", 16).with("tls", true);
        try (LocalCluster cluster = LocalCluster.start(dir, options);
                Tidetable client = cluster.connect()) {
            client.session().update(Update.of("viewers", "ann").add("strikes", 3));
            ClientOptions anonymous = cluster.clientOptions().withCredentials("", "");
            assertThatThrownBy(() -> Tidetable.connect(anonymous))
                    .isInstanceOf(TidetableException.class)
                    .hasMessageContaining("needs credentials");

            List<LocalNode> before = cluster.nodes();
            cluster.node("n2").kill();
            Files.move(cluster.node("n2").dir(), dir.resolve("lost"));
            assertThat(run("cluster", "start", "--dir", dir.toString(), "--nodes", "6"))
                    .isEmpty();
            assertThat(cluster.nodes())
                    .hasSize(6)
                    .filteredOn(before::contains)
                    .extracting(LocalNode::id)
                    .containsExactly("n1", "n3", "n4", "n5");

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.status().join().healthy());
            LocalNode leaving = cluster.node("n3");
            leaving.process().orElseThrow().destroy();
            await().atMost(Duration.ofMinutes(1)).until(() -> leaving.process().isEmpty());
            assertThat(leaving.log()).content().contains("handed all partitions over");
            assertThat(client.session().get("viewers", "ann").row().getLong("strikes"))
                    .isEqualTo(3);

            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> client.admin().retire("n3"));
            cluster.revive();
            assertThat(cluster.node("n3").process()).isEmpty();
            String secret = cluster.clientOptions().credentials().secret();
            String logs = "";
            for (LocalNode node : cluster.nodes()) logs += Files.readString(node.log());
            assertThat(logs)
                    .containsPattern("account 'admin' from .*: retire n3")
                    .doesNotContain(secret);
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(leaving.log())))
                    .isEqualTo("rw-------");
            assertThat(run("found", "--config", dir.resolve("n1.conf").toString()))
                    .contains("nothing was founded");

            // Without a usable folder, the retired node ends before the others have a controller.
            cluster.stop();
            PathUtils.deleteDirectory(leaving.dir());
            Files.createFile(leaving.dir());
            cluster.revive();
            assertThat(cluster.node("n3").process()).isEmpty();
        }
        assertThat(LocalCluster.open(dir).nodes())
                .allMatch(node -> node.process().isEmpty());

        for (LocalNode node : LocalCluster.open(dir).nodes()) Files.move(node.dir(), dir.resolve("away-" + node.id()));
        assertThat(run("cluster", "start", "--dir", dir.toString())).contains("data folders of all nodes are gone");
    }

    @Test
    void aClusterWhoseBrokerIsSilentStartsAndSaysSo() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            LocalCluster.Options options = LocalCluster.Options.DEFAULTS
                    .with("partitions", 16)
                    .with("param", "kafka.events.topic=clicks")
                    .with("param", "kafka.events.bootstrap.servers=127.0.0.1:" + silent.getLocalPort());
            try (LocalCluster cluster = LocalCluster.start(dir, options, List.of(), Duration.ofSeconds(1));
                    Tidetable client = cluster.connect()) {
                assertThat(cluster.whyStale()).anyMatch(problem -> problem.contains("marked stale"));
                assertThat(client.session().get("viewers", "ann").stale()).isTrue();
            }
        }
    }

    @Test
    void stopSparesAProcessThatHasComeByANodesId() throws Exception {
        Process other = new ProcessBuilder("sleep", "60").start();
        try {
            ClusterFolder folder = new ClusterFolder(dir);
            folder.save(List.of(folder.node(0, PortBlocks.address(PortBlocks.findFree(1), 0), other.pid())));
            assertThat(LocalCluster.open(dir).stop()).isZero();
            assertThat(other.isAlive()).isTrue();
        } finally {
            other.destroy();
        }
    }

    @Test
    void whatCannotWorkIsRefusedBeforeAnyNodeStarts() throws IOException {
        String folder = dir.resolve("cluster").toString();
        Path jar = Files.writeString(dir.resolve("job.jar"), "no jar");
        assertThat(run("cluster", "start", "--dir", folder, "--nodes", "3")).contains("at least 5 nodes");
        assertThat(run("cluster", "start", "--dir", folder, "--job", jar.toString()))
                .contains("cannot run the job");
        assertThat(run("cluster", "start", "--dir", folder, "--job", jar + "x")).contains("no such file");
        assertThat(run("cluster", "start", "--dir", folder, "--param", "nonsense=1"))
                .contains("nonsense");
        assertThat(run("cluster", "stop", "--dir", folder)).contains("no cluster");
        int base = PortBlocks.findFree(5);
        try (ServerSocket taken = new ServerSocket(base + 23, 1, InetAddress.getLoopbackAddress())) {
            assertThat(run("cluster", "start", "--dir", folder, "--base-port", "" + base))
                    .contains("port " + taken.getLocalPort() + ", which node n3 needs, is in use");
        }
        assertThat(new ClusterFolder(Path.of(folder)).isUsed()).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStartInMemorySaysSo() throws IOException {
        Path folder = Files.createTempDirectory(Path.of("/dev/shm"), "tidetable-");
        PrintStream usual = System.err;
        var log = new ByteArrayOutputStream();
        int base = PortBlocks.findFree(5);
        // The taken port ends the start before any node runs.
        try (ServerSocket _ = new ServerSocket(base, 1, InetAddress.getLoopbackAddress())) {
            System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
            run("cluster", "start", "--dir", folder.toString(), "--base-port", "" + base);
        } finally {
            System.setErr(usual);
            PathUtils.deleteDirectory(folder);
        }
        assertThat(log.toString(StandardCharsets.UTF_8)).contains(folder + " is in memory");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStartInMemoryIsRefusedUnlessTheFolderIsATemporaryOneOrThatIsAskedFor() throws IOException {
        Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "tidetable-");
        // The same folder, by a name that does not say so.
        String folder = "/proc/self/root" + memory + "/cluster";
        int base = PortBlocks.findFree(5);
        try (ServerSocket _ = new ServerSocket(base, 1, InetAddress.getLoopbackAddress())) {
            assertThat(run("cluster", "start", "--dir", folder, "--base-port", "" + base))
                    .contains("is in memory", "--data-in-memory");
            assertThat(memory).isEmptyDirectory();
            assertThat(run("cluster", "start", "--dir", folder, "--base-port", "" + base, "--data-in-memory"))
                    .contains("" + base);
        } finally {
            PathUtils.deleteDirectory(memory);
        }
    }

    @Test
    void aNodeDoesNotStartWithoutItsSecretsOrWithOnesThatOthersCanRead() throws IOException {
        Path secrets = dir.resolve("secrets");
        String seeds = IntStream.range(0, 5)
                .mapToObj(i -> PortBlocks.address(20_000, i).toString())
                .collect(Collectors.joining(","));
        String[] node = {"node", "--id=n1", "--data=" + dir, "--secrets=" + secrets, "--seeds=" + seeds};
        assertThat(run(node)).contains("tidetable secrets create");
        assertThat(run("secrets", "create", secrets.toString(), "--hosts", "*.example.com,192.0.2.1"))
                .isEmpty();
        assertThat(run("secrets", "create", secrets.toString())).contains("already");
        Files.setPosixFilePermissions(secrets.resolve("node.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThat(run(node)).contains("node.key is open to other users");
    }

    /** Gives the error message, which is there just when the command failed. */
    private static String run(String... arguments) {
        StringWriter errors = new StringWriter();
        int exit = Main.commandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        assertThat(exit == 0).as(errors.toString()).isEqualTo(errors.toString().isEmpty());
        return errors.toString();
    }
}
