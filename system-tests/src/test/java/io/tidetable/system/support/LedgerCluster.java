package io.tidetable.system.support;

import static java.nio.charset.StandardCharsets.*;

import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Five node processes that run {@link LedgerJob}, for all tests of one class. Each test has users of its own. */
@Timeout(180)
public abstract class LedgerCluster {
    /** Tags a class whose cluster is to commit five times as often, since its commands wait for many epochs. */
    public static final String SHORT_EPOCHS = "short-epochs";

    @TempDir
    public static Path folder;

    public static LocalCluster cluster;
    public static Path jar;

    @BeforeAll
    static void start(TestInfo test) throws IOException {
        jar = LedgerJob.writeJar(folder.resolve("ledger.jar"));
        var options = LocalCluster.Options.DEFAULTS.with("partitions", 16).with("job", jar);
        if (test.getTags().contains(SHORT_EPOCHS)) options = options.with("interval", "100ms");
        cluster = LocalCluster.start(folder.resolve("first"), options);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    public static JsonNode row(String user) {
        return run("get", "totals", user, "--sync").json().at("/rows/0");
    }

    public static String payment(String user, int cents) {
        return "{\"user\": \"%s\", \"amount_cents\": %d}\n".formatted(user, cents);
    }

    public static Path file(String content) throws IOException {
        return file(content.getBytes(UTF_8));
    }

    public static Path file(byte[] content) throws IOException {
        return Files.write(Files.createTempFile(folder, "input", ""), content);
    }

    public static Run run(Object... arguments) {
        return Run.on(cluster, arguments);
    }
}
