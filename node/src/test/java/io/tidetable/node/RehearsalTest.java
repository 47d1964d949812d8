package io.tidetable.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.core.config.NodeConfig;
import io.tidetable.core.config.Tuning;
import io.tidetable.engine.jar.EmptyJob;
import io.tidetable.net.transport.Address;
import io.tidetable.node.memory.MemoryLimits;
import io.tidetable.node.port.ClientLimits;
import io.tidetable.node.rehearsal.Rehearsal;
import io.tidetable.node.security.SecretsFolder;
import io.tidetable.node.threads.WorkerPriority;
import io.tidetable.storage.io.DiskIo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    @TempDir
    Path root;

    private final CompletableFuture<ClientOptions> opened = new CompletableFuture<>();

    @Test
    void itCommitsEventsAndLeavesNoFileNoPortAndNoLogLine() {
        PrintStream log = System.err;
        var lines = new ByteArrayOutputStream();
        System.setErr(new PrintStream(lines, true, StandardCharsets.UTF_8));
        Rehearsal.Outcome outcome;
        try {
            outcome = rehearse(stage(), 400, () -> false).join();
        } finally {
            System.setErr(log);
        }

        assertThat(outcome.whole()).isTrue();
        assertThat(outcome.answers()).isPositive();
        assertThat(lines.toString(StandardCharsets.UTF_8)).isEmpty();
        assertThat(root).isEmptyDirectory();
        Address port = Address.parse(opened.join().addresses().getFirst());
        assertThatThrownBy(() -> new Socket(port.host(), port.port()).close()).isInstanceOf(IOException.class);
    }

    @Test
    void itAdmitsNoStrangerAndEndsWhenTheNodeGetsWork() {
        var work = new CompletableFuture<Void>();
        var outcome = rehearse(stage(), Integer.MAX_VALUE, work::isDone);

        ClientOptions stranger = opened.join().withCredentials(Credentials.NONE);
        assertThatThrownBy(() -> Tidetable.connect(stranger).close())
                .isInstanceOf(TidetableException.class)
                .hasMessageContaining("credentials");
        work.complete(null);

        assertThat(outcome.join().whole()).isFalse();
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aStageThatCannotOpenFailsOnlyTheRehearsal() throws IOException {
        Files.createDirectories(folder());
        Files.createFile(folder().resolve("scratch-2"));

        assertThatThrownBy(rehearse(stage(), 400, () -> false)::join).hasCauseInstanceOf(IOException.class);
        assertThat(root).isEmptyDirectory();
    }

    private Path folder() {
        return root.resolve("rehearsal");
    }

    private CompletableFuture<Rehearsal.Outcome> rehearse(Rehearsal.Stage stage, int steps, BooleanSupplier hasWork) {
        var node = new Rehearsal.Surroundings() {
            @Override
            public boolean needsItsResources() {
                return hasWork.getAsBoolean();
            }

            @Override
            public double freeShare() {
                return 1;
            }
        };
        return Rehearsal.start(folder(), stage, node, steps);
    }

    private Rehearsal.Stage stage() {
        var cluster = new ScratchCluster(realNode());
        return new Rehearsal.Stage() {
            @Override
            public ClientOptions open(Path folder) throws IOException {
                opened.complete(cluster.open(folder));
                return opened.join();
            }

            @Override
            public void crowd(boolean crowded) {
                cluster.crowd(crowded);
            }

            @Override
            public void abortEpoch() {
                cluster.abortEpoch();
            }

            @Override
            public void close() throws IOException {
                cluster.close();
            }
        };
    }

    private ServerConfig realNode() {
        return new ServerConfig(
                "n1",
                new DataFolder(root, true),
                DiskIo.BUFFERED,
                "127.0.0.1",
                new Address("127.0.0.1", 7400),
                new SecretsFolder(root.resolve("secrets")),
                false,
                new ServerConfig.Threads(1, 2, false, WorkerPriority.NORMAL, 1, Duration.ZERO),
                ClientLimits.DEFAULTS,
                new ServerConfig.Protocol(
                        List.of(),
                        1,
                        "n1",
                        new MemoryLimits(4L << 30, Long.MAX_VALUE),
                        new NodeConfig.Founding(4096, 500, EmptyJob.spec()),
                        Tuning.DEFAULTS));
    }
}
