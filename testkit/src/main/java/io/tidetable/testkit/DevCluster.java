package io.tidetable.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidetable.api.Job;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.cluster.DevServer;
import io.tidetable.tools.cluster.PortBlocks;
import io.tidetable.tools.settings.Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** What {@code tidetable dev} runs, within a test's JVM and on free loopback ports. Use it to test the services around a job. */
public final class DevCluster implements AutoCloseable {
    private final DevServer server;

    private DevCluster(DevServer server) {
        this.server = server;
    }

    public static DevCluster start(Path dir, Class<? extends Job> job) throws IOException {
        return start(dir, job, Map.of());
    }

    /**
     * Returns once it serves. A folder that it has used before keeps its rows.
     *
     * @param job a public class on the test's class path, with a public constructor that takes nothing
     */
    public static DevCluster start(Path dir, Class<? extends Job> job, Map<String, String> parameters)
            throws IOException {
        Path jar = Files.createTempFile("job", ".jar");
        try {
            try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
                out.putNextEntry(new JarEntry("META-INF/services/" + Job.class.getName()));
                out.write(job.getName().getBytes(UTF_8));
            }
            Settings settings = Settings.NONE.with("job", jar);
            for (var parameter : parameters.entrySet())
                settings = settings.with("param", parameter.getKey() + "=" + parameter.getValue());
            return new DevCluster(DevServer.start(dir, PortBlocks.findFree(1), settings));
        } finally {
            Files.delete(jar);
        }
    }

    /** A new client with every right, which the caller closes. */
    public Tidetable connect() throws IOException {
        return server.connect();
    }

    /** Of the port for Java clients, as {@code host:port}. */
    public String address() {
        return server.node().address().toString();
    }

    public URI http() {
        return URI.create("http://" + server.node().address().http());
    }

    public URI redis() {
        return URI.create("redis://" + server.node().address().resp());
    }

    @Override
    public void close() {
        server.close();
    }
}
